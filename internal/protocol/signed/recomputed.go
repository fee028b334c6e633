package signed

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// This file has the proofs of Miscomputation whose verifier works out again what the leader has stated.

// ProveOutages is ProveMiscomputation for a round that is wrong about an outage of any kind. The reports must be whole.
func ProveOutages(r Round, m Objects) *Proof {
	r.Parent = nil
	p := &Proof{Offence: Miscomputation, Round: &r, Objects: m}
	for _, rep := range m.Reports {
		if rep.NeedsLines() {
			p.Sheets = append(p.Sheets, rep.topology.Lines)
		}
	}
	return p
}

// ProveFactors is ProveOutages for an update that misstates one pair. It has the lines of only the regions with a branch in that.
func ProveFactors(r Round, m Objects, roster *pool.Roster, pair contingency.Name) *Proof {
	branches, named := []int{pair.Line, pair.Outage}, roster.Settings.Market.Contingencies.Named
	if _, number := grid.SplitOutage(pair.Outage); number > 0 && number <= len(named) {
		branches = append(branches, named[number-1].Branches...)
	}
	p := ProveOutages(r, m)
	p.Sheets = slices.DeleteFunc(p.Sheets, func(l *Lines) bool {
		t := roster.Modelled(l.Region)
		return !slices.ContainsFunc(branches, func(id int) bool {
			return slices.Contains(t.Lines, id) || slices.ContainsFunc(t.Ties, func(tie pool.Tie) bool { return tie.Branch == id })
		})
	})
	return p
}

// outageFlaw relies only on what the header commits to: it names the reports, those their equivalents, and those the lines.
func (p *Proof) outageFlaw(r *pool.Roster, problem []model.Input) (*check.Flaw, error) {
	rules := r.Settings.Market
	reports, lacking, err := p.wholeReports(r)
	if err != nil {
		return nil, err
	}
	if !recomputesOutages(r) {
		return nil, errFollows
	}
	var flaw *check.Flaw
	disprove, innocent := examine.DisproveOutages, errFollows
	if lacking != 0 {
		disprove, innocent = examine.DisproveFactors, fmt.Errorf("without region %d's lines, %w", lacking, errFollows)
		if len(p.Sheets) == 0 {
			return nil, innocent
		}
	}
	if p.Round.Draft == nil {
		for _, rep := range reports {
			if i, _ := r.Index(rep.Region); rep.NeedsLines() {
				problem[i].Report = &rep.Values // with the flows of its note
				problem[i].Lines, problem[i].Wiring = rep.topology.Sheet(), rep.topology.Lines.Wiring
			}
		}
		flaw = disprove(problem, rules, p.Round.Update)
	} else if d, ok := p.dispatchOf(r, problem, reports); ok {
		flaw = examine.DisproveSecure(d, rules.Contingencies)
	}
	if flaw == nil {
		return nil, innocent
	}
	return flaw, nil
}

func recomputesOutages(r *pool.Roster) bool {
	return r.Settings.Market.Contingencies.On()
}

// wholeReports passes over those whose lines the proof lacks, and returns the region of one of them, or 0.
func (p *Proof) wholeReports(r *pool.Roster) (reports []*Report, lacking int, err error) {
	sheets := p.Sheets
	for k, rep := range p.Objects.Reports {
		t := Topology{Equivalent: p.Objects.Equivalents[k]}
		if rep.NeedsLines() {
			if len(sheets) == 0 || sheets[0].Region != rep.Region {
				lacking = rep.Region
				continue
			}
			t.Lines, sheets = sheets[0], sheets[1:]
		}
		whole, err := rep.Whole(r, t)
		if err != nil {
			return nil, 0, err
		}
		reports = append(reports, whole)
	}
	if len(sheets) > 0 {
		return nil, 0, fmt.Errorf("%w, or has its lines out of order", errSpare)
	}
	return reports, lacking, nil
}

// dispatchOf lays out a final round for its audit. It reports false if one of the reports has no result.
func (p *Proof) dispatchOf(r *pool.Roster, problem []model.Input, reports []*Report) (examine.Dispatch, bool) {
	draft := p.Round.Draft
	d := examine.Dispatch{Interval: draft.Head.Interval, Absent: draft.Head.Absent, Boundaries: draft.Boundaries}
	for _, in := range problem {
		d.StandIns = append(d.StandIns, in.StandIn)
	}
	for _, rep := range reports {
		if i, _ := r.Index(rep.Region); rep.Result != nil {
			d.StandIns[i] = &rep.Result.StandIn
		}
	}
	return d, !slices.Contains(d.StandIns, nil)
}

// draftFlaw is what a dispatch shows against its leader by itself. An honest leader takes the parts from their regions,
// and adds the exchanges and the requirements with Draft.Bind, which gives the same bits on every processor.
func draftFlaw(r *pool.Roster, d *dispatch.Draft) (*check.Flaw, error) {
	if err := d.CheckEndorsements(r); err != nil {
		return &check.Flaw{What: err.Error()}, nil
	}
	innocent := errors.New("every region signed its part of that dispatch")
	for i := range d.Boundaries {
		if err := d.Boundaries[i].Validate(); err != nil {
			return nil, err
		}
	}
	due := *d
	due.Parts = slices.Clone(d.Parts)
	due.Bind(r)
	switch {
	case due.Head.Parts != d.Head.Parts:
		return &check.Flaw{What: dispatch.ErrExchanges.Error()}, nil
	case !slices.Equal(due.Head.Requirements, d.Head.Requirements):
		return &check.Flaw{What: dispatch.ErrRequirements.Error()}, nil
	}
	return nil, innocent
}
