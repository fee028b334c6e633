package examine

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
)

// This file convicts a leader of a lie about an outage of any kind. It works every factor out again from the networks that
// the regions signed, with a new screener. Where that fails it finds no flaw, since the fault may be a region's.

// provenFactor is how far a stated factor must be out, as a share of 1 and its own size. Every processor works out the
// same bits, so this is only a margin for a compiler or a release that breaks that rule by mistake.
const provenFactor = 1e-9

// provenAudit makes the seal's milliwatt ten watts. The usual tenfold gap would be in the last digits of a
// flow, and each processor works out a central solve's flows for itself.
const provenAudit check.ToleranceFactor = 1e4

// DisproveOutages returns what an update says of the pool's outages that no honest leader would, or nil.
// Each input that has a note must have its lines and wiring.
func DisproveOutages(in []model.Input, rules grid.Market, u *model.Update) *check.Flaw {
	m, err := market.New(in, rules.Penalties)
	if err != nil || !check.Fits(m, u) {
		return nil
	}
	if m.Disclosed() {
		return insecureSchedule(m, rules, u)
	}
	if Update(m, u).Point == nil { // a request has no pairs
		return nil
	}
	screener := new(contingency.Screener)
	if _, err := Survey(screener, m.Network, in, rules.Contingencies); err != nil {
		return nil
	}
	return cmp.Or(misstatedPair(screener, u.Pairs), miscountedOutages(screener, in, u))
}

// DisproveFactors is DisproveOutages for inputs of which only some have their lines. It can tell only that a pair
// among those regions has false factors or a false rating.
func DisproveFactors(in []model.Input, rules grid.Market, u *model.Update) *check.Flaw {
	m, err := market.New(in, rules.Penalties)
	if err != nil || Update(m, u).Point == nil {
		return nil
	}
	in, shown := slices.Clone(in), map[int]bool{}
	for i := range in {
		shown[in[i].Region] = in[i].StandIn != nil || in[i].Wiring != nil
		if !shown[in[i].Region] {
			in[i].Report = new(*in[i].Report)
			in[i].Report.Note, in[i].Lines = new(contingency.Note), nil
		}
	}
	screener := new(contingency.Screener)
	if _, err := Survey(screener, m.Network, in, rules.Contingencies); err != nil {
		return nil
	}
	due := screener.Describe(namesOf(u.Pairs))
	for _, p := range u.Pairs {
		at, real := slices.BinarySearchFunc(due, p.Name, contingency.Pair.Compare)
		if !real || !shown[due[at].Regions[0]] || !shown[due[at].Regions[1]] || !screener.OnlyOpens(p.Outage) {
			continue
		}
		p.Regions = due[at].Regions // which outage stands for those elsewhere takes every region's lines to tell
		if !nearly(p, due[at]) {
			return misstated(p)
		}
	}
	return nil
}

func misstated(p contingency.Pair) *check.Flaw {
	return flaw("%s has other factors, or another rating, than its regions signed for", describe(p))
}

func namesOf(pairs []contingency.Pair) []contingency.Name {
	names := make([]contingency.Name, len(pairs))
	for i, p := range pairs {
		names[i] = p.Name
	}
	return names
}

func flaw(format string, args ...any) *check.Flaw {
	return &check.Flaw{What: fmt.Sprintf(format, args...)}
}

func describe(p contingency.Pair) string {
	return fmt.Sprintf("the limit on branch %d for %s", p.Line, grid.DescribeOutage(p.Outage))
}

func misstatedPair(screener *contingency.Screener, pairs []contingency.Pair) *check.Flaw {
	due := screener.Describe(namesOf(pairs))
	if len(due) == contingency.MaxPairs { // then either list may have been cut short
		return nil
	}
	for _, p := range pairs {
		at, real := slices.BinarySearchFunc(due, p.Name, contingency.Pair.Compare)
		if !real {
			return flaw("%s is not one that its regions signed for", describe(p))
		}
		if !nearly(p, due[at]) {
			return misstated(p)
		}
	}
	if len(due) > len(pairs) {
		return flaw("a limit is left out, though its region lists it")
	}
	return nil
}

func nearly(p, due contingency.Pair) bool {
	near := func(stated, due float64) bool { return math.Abs(stated-due) <= provenFactor*(1+math.Abs(due)) }
	sameShare := func(s, due contingency.Share) bool {
		return s.Region == due.Region && s.Branch == due.Branch && near(s.Factor, due.Factor)
	}
	if p.Regions != due.Regions || p.RateMW != due.RateMW {
		return false
	}
	return near(p.Factor, due.Factor) && slices.EqualFunc(p.Shares, due.Shares, sameShare)
}

func miscountedOutages(screener *contingency.Screener, in []model.Input, u *model.Update) *check.Flaw {
	for i := range u.Slices {
		if !ToldOfOutages(screener, i, &u.Slices[i]) {
			return flaw("region %d is told of other outages than the signed networks have", in[i].Region)
		}
	}
	return nil
}

// ToldOfOutages reports whether the slice at an index has what only the screener knows.
func ToldOfOutages(screener *contingency.Screener, index int, s *model.Slice) bool {
	return s.Elsewhere == (screener.Elsewhere(index) != 0) &&
		s.Named == screener.CountNamed(index) &&
		s.Held == screener.Patch(index).Count(s.Pairs())
}

// DisproveSecure returns how a dispatch breaks a pair, or prices one that is not real or not reached, by far more
// than its agents would allow. An honest leader has made the same audit with less tolerance. It returns nil if there is no such pair.
func DisproveSecure(d Dispatch, c grid.Contingencies) *check.Flaw {
	screener, views, err := surveyAfresh(d.Inputs(), c)
	if err != nil {
		return nil
	}
	_, briefs, err := d.Briefs(screener, views, nil)
	if err != nil {
		return nil
	}
	if wrong, ok := errors.AsType[contingency.WrongPair](d.Audit(screener, briefs, provenAudit)); ok {
		return flaw("%v", wrong)
	}
	return nil
}

func surveyAfresh(in []model.Input, c grid.Contingencies) (*contingency.Screener, []contingency.View, error) {
	n, err := market.NewNetwork(in)
	if err != nil {
		return nil, nil, err
	}
	screener := new(contingency.Screener)
	views, err := Survey(screener, n, in, c)
	return screener, views, err
}

// insecureSchedule judges the dispatch that the regions' answers to a central solve would make.
func insecureSchedule(m *market.Problem, rules grid.Market, u *model.Update) *check.Flaw {
	copies, err := surveyedCopies(m, rules)
	if err != nil {
		return nil
	}
	claims, boundaries, err := Schedule(m, copies, u, check.ProvenTolerance)
	if err != nil {
		return nil // that is for Disprove to judge
	}
	d := Dispatch{Interval: m.In[0].Interval, Absent: model.AbsentOf(m.In)}
	for i, in := range m.In {
		d.StandIns = append(d.StandIns, cmp.Or(in.StandIn, claims[i].StandIn))
		d.Boundaries = append(d.Boundaries, *boundaries[in.Region])
	}
	return DisproveSecure(d, rules.Contingencies)
}

// surveyedCopies opens a copy of each region that is present, and has it study the outages in the pool's network.
func surveyedCopies(disclosed *market.Problem, rules grid.Market) ([]*region.Copy, error) {
	in, copies := slices.Clone(disclosed.In), make([]*region.Copy, len(disclosed.In))
	for i := range in {
		if in[i].StandIn != nil {
			continue
		}
		var err error
		copies[i], err = ReplaceByCopy(&in[i], disclosed.Ruling(i), rules)
		if err != nil {
			return nil, err
		}
	}
	screener, _, err := surveyAfresh(in, rules.Contingencies)
	for _, c := range copies {
		if err == nil && c != nil {
			err = c.Resurvey(screener.Skeleton())
		}
	}
	return copies, err
}

// ReplaceByCopy opens a copy of a region that has disclosed its data, and gives the input that copy's opening report.
func ReplaceByCopy(in *model.Input, ruling grid.Ruling, rules grid.Market) (*region.Copy, error) {
	rules.ReserveRules = in.Reserves
	c, err := region.OpenCopy(in.Report.Disclosure.After(ruling), in.Equivalent, rules)
	if err != nil {
		return nil, err
	}
	in.Equivalent, in.Report, in.Answered = c.Region.Network.Equivalent, c.Region.Reported(0), nil
	if rules.Contingencies.On() {
		in.Lines, in.Wiring = c.Region.Lines(), c.Region.Wiring()
	}
	return c, nil
}
