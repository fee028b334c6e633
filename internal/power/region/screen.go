package region

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file is a region's side of N-1 security: see package contingency. Before each report the region
// screens its lines against the loss of its own lines, and it monitors the lines of every pair that it
// or the leader holds. None of this runs in a pool without contingencies.

const (
	// wildSteps are the first of a cold start, whose flows are too far off to be worth screening.
	wildSteps = 2
	// The leader may ask for so many more lines to be monitored in a round, and for one in so many
	// of the region's. A report grows with them, so a leader that could ask for all could make a region late.
	askedAtLeast = 40
	linesPerAsk  = 8
)

// A screening is what a region holds for that.
type screening struct {
	of       *interior.Network
	inside   *contingency.Inside // nil without contingencies
	ratesMW  []float64           // by line
	skeleton *contingency.Skeleton
	survey   *contingency.Survey // the newest
}

// A carried is what screening takes from one interval to the next.
type carried struct {
	pairs     []contingency.Name
	asked     []int           // lines that the leader's pairs needed
	angles    map[int]float64 // at the boundary, by bus ID; none after a restart
	elsewhere bool
}

// Survey gives the region the pool's network, as the next update was solved on it. In a pool with
// contingencies, Step needs that.
func (r *Region) Survey(s *contingency.Skeleton) { r.screening.skeleton = s }

// Patch returns the region's sheet as it was measured for a round, or nil.
func (r *Region) Patch(round uint64) *contingency.Patch {
	if s := r.state(round); s != nil && s.survey != nil {
		return s.survey.Patch
	}
	return nil
}

// study is part of opening an interval. It works only if the region's own network has changed.
func (r *Region) study() {
	n, c, sc := r.Network, r.Data.Contingencies, &r.screening
	if !c.On() {
		*sc = screening{}
		return
	}
	if sc.of != n || !sc.inside.Under(c) {
		sc.of, sc.inside, sc.survey = n, contingency.NewInside(n.Equivalent.ForScreening(), n.Lines, c, n.Terms, n.Along), nil
	}
	sc.ratesMW = make([]float64, len(n.Lines))
	for l, line := range n.Lines {
		sc.ratesMW[l] = line.EmergencyMW
	}
}

// resurvey works only if the skeleton or the region's own network has changed.
func (sc *screening) resurvey() (err error) {
	switch {
	case sc.inside == nil || sc.survey.Of(sc.inside, sc.skeleton):
	case sc.skeleton == nil:
		err = errors.New("the update came without the pool's network")
	default:
		sc.survey, err = sc.inside.Survey(sc.skeleton)
	}
	return err
}

// flows are the region's at some angles, under a slice.
func (r *Region) flows(angles sparse.Vector, slice *model.Slice) contingency.Flows {
	return contingency.Flows{MW: r.Network.FlowsMW(angles), RatesMW: r.screening.ratesMW, Give: slice.Give(slice.RelaxationMW), Elsewhere: slice.Elsewhere}
}

// note describes the region's lines and some of its pairs. It gives no flows if flowsMW is nil.
func (r *Region) note(flowsMW []float64, boundary sparse.Vector, pairs map[contingency.Name]float64) *contingency.Note {
	sc := &r.screening
	note := &contingency.Note{Pairs: sc.inside.Pairs(pairs, sc.ratesMW)}
	for i, l := range sc.inside.Exposed {
		if note.RatesMW = append(note.RatesMW, sc.ratesMW[l]); flowsMW != nil {
			note.LocalMW = append(note.LocalMW, flowsMW[l]-contingency.FlowAt(sc.inside.Sheet[i].Terms, boundary))
		}
	}
	return note
}

// screenOpening gives an opening state the pairs of the last interval, and those that a trial finds:
// the new loads, at the outputs and the boundary's angles last saved. That often spares a round.
func (r *Region) screenOpening(s *state, warm bool) {
	sc := &r.screening
	if sc.inside == nil {
		return
	}
	if !warm {
		s.note = r.note(nil, sparse.Vector{}, nil)
		return
	}
	last, pairs := &r.kept.carried, map[contingency.Name]float64{}
	for _, n := range last.pairs {
		pairs[r.ownName(n)] = math.Inf(1)
	}
	trial := &model.Slice{Elsewhere: last.elsewhere}
	for _, id := range r.Network.Equivalent.Buses {
		trial.Angles = append(trial.Angles, last.angles[id])
	}
	angles := r.injections(s, func(_ *interior.Unit, s supply) float64 { return s.mw })
	r.Network.Spread(angles, trial.WideAngles())
	f := r.flows(angles, trial)
	if sc.survey != nil && last.angles != nil {
		for _, found := range sc.survey.Screen(f) {
			pairs[found.Name] = max(pairs[found.Name], 1)
		}
	}
	s.note = r.note(f.MW, trial.WideAngles(), pairs)
	s.monitored = r.alsoMonitor(r.monitorPairs(s.monitored, s.note), last.asked, model.MaxMonitored)
}

// ownName is a pair's name in the region's notes, which do not say which outage elsewhere a pair is for.
func (r *Region) ownName(n contingency.Name) contingency.Name {
	if _, own := r.Network.Line(n.Outage); !own {
		n.Outage = 0
	}
	return n
}

// pricedPairs ranks a slice's priced pairs on the region's lines above any other, if the region is to list them.
func (r *Region) pricedPairs(slice *model.Slice) map[contingency.Name]float64 {
	pairs := map[contingency.Name]float64{}
	for _, s := range slice.Sums {
		if p, ok := s.Pair(); ok && p.Regions[0] == r.Data.ID && (p.Factor == 0 || r.ownName(p.Name) == p.Name) {
			pairs[r.ownName(p.Name)] = math.Inf(1)
		}
	}
	return pairs
}

// screen gives a new state its note, at the angles that its slice scheduled on an earlier one. It
// returns the lines to monitor, and by how much the region's own pairs keep it from converging.
func (r *Region) screen(from, next *state, monitored []*monitoredLine, angles sparse.Vector) (_ []*monitoredLine, breachMW float64) {
	sc, slice := &r.screening, next.slice
	if sc.inside == nil {
		return monitored, 0
	}
	f, pairs := r.flows(angles, slice), r.pricedPairs(slice)
	hold := func(n contingency.Name) { pairs[n] = max(pairs[n], sc.survey.Loading(f, n)) }
	for _, s := range []*state{from, r.states[len(r.states)-1]} { // the newest may know more than the state answered
		for i := 0; s.note != nil && i < len(s.note.Pairs); i++ {
			hold(s.note.Pairs[i].Name)
		}
	}
	wild := len(from.note.LocalMW) < len(from.note.RatesMW) && !slice.Closing
	if wild && next.steps < wildSteps {
		f.MW = nil
	}
	if !wild {
		for _, found := range sc.survey.Screen(f) {
			hold(found.Name)
			breachMW = max(breachMW, found.BreachMW)
			// A pair that the market did not know is held far more tightly, or a leader could choose among twins.
			if found.BreachMW > contingency.MissedMW && !from.offered(found.Name) {
				breachMW = max(breachMW, 2*model.ConvergedOverloadMW)
			}
		}
	}
	next.note, next.survey = r.note(f.MW, slice.WideAngles(), pairs), sc.survey
	return r.alsoMonitor(r.monitorPairs(monitored, next.note), slice.Monitor, max(askedAtLeast, len(r.Network.Lines)/linesPerAsk)), breachMW
}

// offered reports whether a state's report put one of the region's own pairs into the market.
func (s *state) offered(n contingency.Name) bool {
	monitors := func(id int) bool {
		return id == 0 || slices.ContainsFunc(s.monitored, func(w *monitoredLine) bool { return w.limit.Branch == id })
	}
	return slices.ContainsFunc(s.note.Pairs, func(p contingency.OwnPair) bool { return p.Name == n }) && monitors(n.Line) && monitors(n.Outage)
}

func (r *Region) monitorPairs(monitored []*monitoredLine, note *contingency.Note) []*monitoredLine {
	var lines []int
	for _, p := range note.Pairs {
		lines = append(lines, p.Line, p.Outage)
	}
	return r.alsoMonitor(monitored, lines, model.MaxMonitored)
}

// alsoMonitor adds at most so many of some lines.
func (r *Region) alsoMonitor(monitored []*monitoredLine, branches []int, most int) []*monitoredLine {
	known := make([]bool, len(r.Network.Lines))
	for _, w := range monitored {
		known[w.line] = true
	}
	most = min(len(monitored)+most, model.MaxMonitored)
	for _, id := range branches {
		if l, ok := r.Network.Line(id); ok && !known[l] && len(monitored) < most {
			known[l], monitored = true, append(monitored, r.newMonitoredLine(l))
		}
	}
	return monitored
}

// screenSchedule gives the state of a central solve its note, which has the pairs that are priced.
func (r *Region) screenSchedule(s *state) {
	if sc := &r.screening; sc.inside != nil {
		s.note, s.survey = r.note(nil, sparse.Vector{}, r.pricedPairs(s.slice)), sc.survey
	}
}

// carry returns what the next interval should start from, if a state's round is saved.
func (r *Region) carry(s *state, angles sparse.Vector) (c carried) {
	if s.survey == nil {
		return c
	}
	f := r.flows(angles, s.slice)
	for _, p := range s.note.Pairs {
		if s.survey.NearlyFull(f, p.Name) {
			c.pairs = append(c.pairs, p.Name)
		}
	}
	for _, w := range s.monitored {
		if _, asked := slices.BinarySearch(s.slice.Monitor, w.limit.Branch); asked || s.slice.Meter(w.limit.Branch) != nil {
			c.asked = append(c.asked, w.limit.Branch)
		}
	}
	c.angles, c.elsewhere = map[int]float64{}, s.slice.Elsewhere
	for i, id := range r.Network.Equivalent.Buses {
		c.angles[id] = s.slice.Angles[i]
	}
	return c
}

// ResumePairs follows Resume, with the sums that the same part of the dispatch lists.
func (r *Region) ResumePairs(sums []model.BindingSum) {
	if c := &r.kept.carried; c.angles == nil && c.pairs == nil {
		for _, s := range sums {
			if s.Interface == 0 {
				c.pairs, c.asked = append(c.pairs, contingency.Name{Line: s.Branch, Outage: s.Contingency, Reverse: s.Shadow < 0}), append(c.asked, s.Branch)
			}
		}
	}
}

// checkOwnPairs sees that, at a result's published outputs, each of the region's lines holds after the
// loss of any other.
func (r *Region) checkOwnPairs(own *model.Result, k check.ToleranceFactor) error {
	if r.screening.inside == nil {
		return nil
	}
	b := &own.Boundary
	angles, listed := r.Network.Vector(r.Network.Withdrawals(r.Data)), interior.InjectedMW(&own.Outputs)
	for _, pieces := range interior.BySource(r.Units) {
		angles.Coarse[pieces[0].BusIndex] += listed[pieces[0].Source]
	}
	r.Network.Spread(angles, b.WideAngles())
	return r.screening.survey.Check(r.flows(angles, &model.Slice{Pricing: b.Pricing, Elsewhere: b.Elsewhere, Signals: model.Signals{RelaxationMW: b.RelaxationMW}}), k)
}

// leaveScreened returns what the pairs need of a state while the region is absent. It has each of their lines
// limited, since a line limit gives its line's flow.
func (r *Region) leaveScreened(s *state, addLimit func(l int, terms []model.Term)) *model.Screened {
	inside := r.screening.inside
	for i, l := range inside.Exposed {
		addLimit(l, inside.Sheet[i].Terms)
	}
	for _, p := range s.note.Pairs {
		for _, id := range []int{p.Line, p.Outage} {
			if l, own := r.Network.Line(id); own {
				addLimit(l, nil)
			}
		}
	}
	return &model.Screened{Sheet: inside.Sheet, RatesMW: s.note.RatesMW, Pairs: s.note.Pairs, Count: s.survey.Count, Kept: r.keptLines(s)}
}

// keptLines chooses those of Screened.Kept. The lines of its own pairs and those that it monitors are the likeliest to bind.
func (r *Region) keptLines(s *state) []int {
	kept := s.slice.PricedLines(r.Network.Equivalent)
	most := len(kept) + model.MoreKept
	keep := func(id int) {
		l, _ := r.Network.Line(id)
		if at, found := slices.BinarySearch(kept, id); !found && len(kept) < most && r.screening.ratesMW[l] > 0 {
			kept = slices.Insert(kept, at, id)
		}
	}
	for _, p := range s.note.Pairs {
		keep(p.Line)
	}
	for _, w := range s.monitored {
		keep(w.limit.Branch)
	}
	for _, line := range r.screening.inside.Sheet {
		keep(line.Branch)
	}
	return kept
}
