package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/spool"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// plans are all that relies on a region's equipment: its agent's inputs, in force or to come, and the pool's rules.
type plans struct {
	*inputs.Holdings        // nil if there is a problem
	problem          error  // why they could not be read
	next             uint64 // the first interval that has yet to open

	inputs map[number]map[string][]plan // by the name of their list, and then by interval
	rules  map[number][]string
}

// A plan is one input for one piece of equipment.
type plan struct {
	from    uint64
	figures string
}

func readPlans(party *folder.Party, in *pool.Pool, now time.Time) *plans {
	p := &plans{next: nextInterval(in, now), inputs: map[number]map[string][]plan{}, rules: map[number][]string{}}
	p.noteRules(in.Newest().Settings.Market)
	p.Holdings, p.problem = spool.ReadOffline(party, in)
	if p.problem != nil {
		return p
	}
	p.next = max(p.next, p.Next())
	rows, requests := p.Rows(), p.Requests()
	intervals := slices.AppendSeq(slices.Collect(maps.Keys(rows)), maps.Keys(requests))
	slices.Sort(intervals)
	for _, n := range slices.Compact(intervals) {
		p.noteInputs(uint64(n), rows[n])
		p.noteInputs(uint64(n), requests[n])
	}
	return p
}

// ranOn is the file that the agent last ran on, or nil.
func (p *plans) ranOn() *grid.Region {
	if p.problem != nil {
		return nil
	}
	return p.File()
}

// bid is a file with the inputs of an interval.
func (p *plans) bid(file *grid.Region, interval uint64) (*grid.Region, error) {
	if p.problem != nil {
		return file.Clone(), nil
	}
	return file.With(p.InForce(file, interval))
}

func (p *plans) noteRules(m grid.Market) {
	note := func(k grid.Kind, id int, format string, args ...any) {
		p.rules[number{k, id}] = append(p.rules[number{k, id}], fmt.Sprintf(format, args...))
	}
	for _, f := range m.Interfaces {
		for _, signed := range f.Branches {
			note(grid.BranchKind, max(signed, -signed), "a part in interface %d", f.ID)
		}
	}
	for _, branch := range m.Contingencies.Branches {
		note(grid.BranchKind, branch, "a place among the contingencies")
	}
	for _, named := range m.Contingencies.Named {
		for _, branch := range named.Branches {
			note(grid.BranchKind, branch, "a part in the contingency %q", named.Name)
		}
		for _, gen := range named.Gens {
			note(grid.GenKind, gen, "a part in the contingency %q", named.Name)
		}
	}
	for zone, gens := range m.Zones {
		for _, gen := range gens {
			note(grid.GenKind, gen, "a place in reserve zone %d", zone+1)
		}
	}
}

// noteInputs takes the intervals in order. Of those that have passed, it keeps the last input in each list.
func (p *plans) noteInputs(interval uint64, in grid.Inputs) {
	note := func(k grid.Kind, id int, list string, figures ...string) {
		lists := p.inputs[number{k, id}]
		if lists == nil {
			lists = map[string][]plan{}
			p.inputs[number{k, id}] = lists
		}
		if interval < p.next {
			lists[list] = nil
		}
		figures = slices.DeleteFunc(figures, func(s string) bool { return s == "" })
		lists[list] = append(lists[list], plan{interval, strings.Join(figures, ", ")})
	}
	for _, l := range in.Loads {
		note(grid.BusKind, l.Bus, "load", figure("%g MW", &l.MW))
	}
	for _, o := range in.Offers { // each part of an offer holds until that part is given again
		if o.Limits != nil {
			note(grid.GenKind, o.Gen, "offered limits", fmt.Sprintf("%g to %g MW", o.MinMW, o.MaxMW))
		}
		if o.Polynomial != nil {
			note(grid.GenKind, o.Gen, "offered cost", fmt.Sprintf("c2 %g, c1 %g", o.C2, o.C1))
		}
		if o.InService != nil {
			note(grid.GenKind, o.Gen, "status", status(o.InService))
		}
	}
	for _, c := range in.Curves {
		note(grid.GenKind, c.Gen, "offered cost", "a curve")
	}
	for _, r := range in.Ramps {
		note(grid.GenKind, r.Gen, "ramp rates", fmt.Sprintf("%g up, %g down", r.Up, r.Down))
	}
	for _, o := range in.Reserves {
		note(grid.GenKind, o.Gen, fmt.Sprint("reserve of product ", o.Product), figure("%g MW", o.MW), figure("$%g/MWh", o.Price))
	}
	for _, s := range in.Stores {
		note(grid.GenKind, s.Gen, "figures as a store", figure("min_mwh %g", s.MinMWh), figure("max_mwh %g", s.MaxMWh),
			figure("charge %g", s.Charge), figure("discharge %g", s.Discharge))
	}
	for _, w := range in.Worth {
		note(grid.GenKind, w.Gen, "worth", "a curve")
	}
	for _, o := range in.Outages {
		note(grid.BranchKind, o.Branch, "status", status(&o.InService))
	}
	for _, r := range in.Ratings {
		if r.RateA != nil {
			note(grid.BranchKind, r.Branch, "rate_a", figure("%g MW", r.RateA))
		}
		if r.RateC != nil {
			note(grid.BranchKind, r.Branch, "rate_c", figure("%g MW", r.RateC))
		}
	}
	for _, f := range in.Flows {
		note(grid.BranchKind, f.Branch, "loss point", figure("%g MW", &f.MW))
	}
	for _, l := range in.Links {
		note(grid.LinkKind, l.Link, "settings", status(l.InService),
			figure("min_mw %g", l.MinMW), figure("max_mw %g", l.MaxMW), figure("ramp %g", l.Ramp))
	}
}

func figure(format string, value *float64) string {
	if value == nil {
		return ""
	}
	return fmt.Sprintf(format, *value)
}

func status(inService *bool) string {
	switch {
	case inService == nil:
		return ""
	case *inService:
		return "in service"
	}
	return "out of service"
}

// uses describes what relies on a piece of equipment.
func (p *plans) uses(k grid.Kind, id int) (all []string) {
	const mostPlans = 6
	if p.problem != nil && id != 0 {
		all = append(all, "any inputs that the agent holds for it")
	}
	lists := p.inputs[number{k, id}]
	for _, list := range slices.Sorted(maps.Keys(lists)) {
		plans := slices.CompactFunc(slices.Clone(lists[list]), func(a, b plan) bool { return a.figures == b.figures })
		var texts []string
		for _, plan := range plans[:min(len(plans), mostPlans)] {
			if plan.from < p.next {
				texts = append(texts, plan.figures+" now")
			} else {
				texts = append(texts, fmt.Sprintf("%s from interval %d", plan.figures, plan.from))
			}
		}
		if len(plans) > mostPlans {
			texts = append(texts, fmt.Sprintf("%d more up to interval %d", len(plans)-mostPlans, plans[len(plans)-1].from))
		}
		all = append(all, list+": "+strings.Join(texts, ", then "))
	}
	return append(all, p.rules[number{k, id}]...)
}

// hasFrom reports whether a piece of equipment has an input for an interval, or for a later one.
func (p *plans) hasFrom(k grid.Kind, id int, interval uint64) bool {
	for _, list := range p.inputs[number{k, id}] {
		if list[len(list)-1].from >= interval {
			return true
		}
	}
	return false
}
