package signed

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// This file has the proofs of Miscomputation that format 4 adds. Their verifier works out again what the leader has stated.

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

// outageFlaw relies only on what the header commits to: it names the reports, those their equivalents, and those the lines.
func (p *Proof) outageFlaw(r *pool.Roster, problem []model.Input) (*check.Flaw, error) {
	rules := r.Settings.Market
	reports, err := p.wholeReports(r)
	if err != nil {
		return nil, err
	}
	if !recomputesOutages(r) {
		return nil, errFollows
	}
	var flaw *check.Flaw
	if p.Round.Draft == nil {
		for _, rep := range reports {
			if i, _ := r.Index(rep.Region); rep.NeedsLines() {
				problem[i].Lines, problem[i].Wiring = rep.topology.Sheet(), rep.topology.Lines.Wiring
			}
		}
		flaw = examine.DisproveOutages(problem, rules, p.Round.Update)
	} else if d, ok := p.dispatchOf(r, problem, reports); ok {
		flaw = examine.DisproveSecure(d, rules.Contingencies)
	}
	if flaw == nil {
		return nil, errFollows
	}
	return flaw, nil
}

func recomputesOutages(r *pool.Roster) bool {
	return r.Format >= 4 && r.Settings.Market.Contingencies.On()
}

func (p *Proof) wholeReports(r *pool.Roster) (reports []*Report, err error) {
	sheets := p.Sheets
	for k, rep := range p.Objects.Reports {
		t := Topology{Equivalent: p.Objects.Equivalents[k]}
		if rep.NeedsLines() {
			if len(sheets) == 0 {
				return nil, fmt.Errorf("without region %d's lines, %w", rep.Region, errFollows)
			}
			t.Lines, sheets = sheets[0], sheets[1:]
		}
		whole, err := rep.Whole(r, t)
		if err != nil {
			return nil, err
		}
		reports = append(reports, whole)
	}
	if len(sheets) > 0 {
		return nil, errSpare
	}
	return reports, nil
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
	if r.Format < 4 {
		return nil, innocent
	}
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
