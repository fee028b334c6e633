package model

import (
	"fmt"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
)

// Bids returns a region's bids, or nil if it has none or is absent.
func (in *Input) Bids() *Bids {
	if in.StandIn != nil {
		return nil
	}
	return in.Report.Bids
}

func (in *Input) Limits() []Limit {
	if in.StandIn != nil {
		return in.StandIn.LineLimits
	}
	return in.Report.Monitored
}

func (in *Input) Slopes() [][]float64 {
	if in.StandIn != nil {
		return nil
	}
	return in.Report.Slopes
}

func (in *Input) Ward() *Equivalent {
	if in.StandIn != nil {
		return &in.StandIn.Equivalent
	}
	return in.Equivalent
}

func AbsentOf(in []Input) (regions []int) {
	for _, x := range in {
		if x.StandIn != nil {
			regions = append(regions, x.Region)
		}
	}
	return regions
}

// View is what the screener takes of an input. It reports false if the input lacks that.
func (in *Input) View() (v contingency.View, ok bool) {
	switch {
	case in.StandIn != nil:
		return in.StandIn.View(!in.Present), true
	case in.Report.Note == nil:
		return v, false
	}
	return contingency.View{Sheet: in.Lines, Note: *in.Report.Note}, in.Report.Note.Fits(in.Lines)
}

func (in *Input) Ratings() *Ratings {
	if in.StandIn != nil {
		return &in.StandIn.Ratings
	}
	return &in.Report.Ratings
}

// A Failure says that some inputs could not be solved, and whose look wrong.
// That is a lead for an operator, not a proof.
type Failure struct {
	Cause    string
	Suspects []int // regions
}

func (f *Failure) Error() string { return fmt.Sprintf("%s (look at regions %v)", f.Cause, f.Suspects) }

func (in Input) Huge() bool {
	if in.StandIn != nil {
		return !dense.Within(HugeMW, in.StandIn.InjectionsMW...)
	}
	return in.Report.Huge
}
