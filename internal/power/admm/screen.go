package admm

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/secure"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file is a region's side of N-1 security: see package secure. Before each report the region
// screens its lines against the loss of its own lines, and it watches the lines of every pair that it
// or the leader holds. None of this runs in a pool without contingencies.

const (
	// wildSteps are the first of a cold start, whose flows are too far off to be worth screening.
	wildSteps = 2
	// The leader may ask for so many more lines to be watched in a round, and for one in so many
	// of the region's. A report grows with them, so a leader that could ask for all could make a region late.
	askedAtLeast = 40
	linesPerAsk  = 8
)

// A screening is what a region holds for that.
type screening struct {
	of       *interior
	inside   *secure.Inside // nil without contingencies
	ratesMW  []float64      // by line
	skeleton *secure.Skeleton
	survey   *secure.Survey // the newest
}

// A carried is what screening takes from one interval to the next.
type carried struct {
	pairs     []secure.Name
	asked     []int           // lines that the leader's pairs needed
	angles    map[int]float64 // at the boundary, by bus ID; none after a restart
	elsewhere bool
}

// NewSkeleton joins valid equivalents, which are ascending by region.
func NewSkeleton(equivalents []*Equivalent) (*secure.Skeleton, error) {
	return secure.NewSkeleton(secureEquivalents(equivalents))
}

func (e *Equivalent) secure() secure.Equivalent {
	return secure.Equivalent{Region: e.Region, Buses: e.Buses, Links: e.Links, Ties: e.Ties}
}

func secureEquivalents(equivalents []*Equivalent) []secure.Equivalent {
	list := make([]secure.Equivalent, len(equivalents))
	for i, e := range equivalents {
		list[i] = e.secure()
	}
	return list
}

// Survey gives the region the pool's network, as the next update was solved on it. In a pool with
// contingencies, Step needs that.
func (r *Region) Survey(s *secure.Skeleton) { r.screening.skeleton = s }

// Patch returns the region's sheet as it was measured for a round, or nil.
func (r *Region) Patch(round uint64) *secure.Patch {
	if s := r.state(round); s != nil && s.survey != nil {
		return s.survey.Patch
	}
	return nil
}

// study is part of opening an interval. It works only if the region's own network has changed.
func (r *Region) study() {
	n, c, sc := r.interior, r.data.Contingencies, &r.screening
	if !c.On() {
		*sc = screening{}
		return
	}
	if sc.of != n || !sc.inside.Under(c) {
		sc.of, sc.inside, sc.survey = n, secure.NewInside(n.equivalent.secure(), n.lines, c, n.terms, n.along), nil
	}
	sc.ratesMW = make([]float64, len(n.lines))
	for l, line := range n.lines {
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

// along returns each line's flow for 1 MW sent between line k's ends, while the boundary's angles are held.
func (n *interior) along(k int) []float64 {
	x := n.vector(make([]float64, len(n.buses)))
	x.Move(n.edges[k].From, n.edges[k].To, 1, -1)
	n.spread(x, sparse.Vector{})
	mw := make([]float64, len(n.lines))
	for l, e := range n.edges {
		mw[l] = e.Weight * x.Between(e.From, e.To)
	}
	return mw
}

func (n *interior) flowsMW(angles sparse.Vector) []float64 {
	mw := make([]float64, len(n.lines))
	for l := range mw {
		mw[l] = n.flowMW(l, angles)
	}
	return mw
}

// give says how far pairs give way under these prices, in a round whose limits all give way by slack.
func (p *Pricing) give(slack float64) secure.Give {
	overMW := map[int]float64{}
	for _, s := range p.Sums {
		if s.Kind == PairSum {
			overMW[s.Group] = s.OverMW
		}
	}
	return secure.Give{
		OverMW: func(line int) float64 { return overMW[line] },
		SlackMW: func(line, outage int, factor float64) float64 {
			s := pairSum(secure.Pair{Name: secure.Name{Line: line, Outage: outage}, Factor: factor}, 0)
			return s.SlackMW(slack)
		},
	}
}

// flows are the region's at some angles, under a slice.
func (r *Region) flows(angles sparse.Vector, slice *Slice) secure.Flows {
	return secure.Flows{MW: r.interior.flowsMW(angles), RatesMW: r.screening.ratesMW, Give: slice.give(slice.SlackMW), Elsewhere: slice.Elsewhere}
}

// note describes the region's lines and some of its pairs. It gives no flows if flowsMW is nil.
func (r *Region) note(flowsMW []float64, boundary sparse.Vector, pairs map[secure.Name]float64) *secure.Note {
	sc := &r.screening
	note := &secure.Note{Pairs: sc.inside.Pairs(pairs, sc.ratesMW)}
	for i, l := range sc.inside.Exposed {
		if note.RatesMW = append(note.RatesMW, sc.ratesMW[l]); flowsMW != nil {
			note.LocalMW = append(note.LocalMW, flowsMW[l]-flowOf(sc.inside.Sheet[i].Terms, boundary))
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
	last, pairs := &r.kept.carried, map[secure.Name]float64{}
	for _, n := range last.pairs {
		pairs[r.ownName(n)] = math.Inf(1)
	}
	trial := &Slice{Elsewhere: last.elsewhere}
	for _, id := range r.interior.equivalent.Buses {
		trial.Angles = append(trial.Angles, last.angles[id])
	}
	angles := r.injections(s, func(_ *unit, s supply) float64 { return s.mw })
	r.interior.spread(angles, trial.angles())
	f := r.flows(angles, trial)
	if sc.survey != nil && last.angles != nil {
		for _, found := range sc.survey.Screen(f) {
			pairs[found.Name] = max(pairs[found.Name], 1)
		}
	}
	s.note = r.note(f.MW, trial.angles(), pairs)
	s.watch = r.alsoWatch(r.watchPairs(s.watch, s.note), last.asked, maxWatched)
}

// ownName is a pair's name in the region's notes, which do not say which outage elsewhere a pair is for.
func (r *Region) ownName(n secure.Name) secure.Name {
	if _, own := r.interior.line(n.Outage); !own {
		n.Outage = 0
	}
	return n
}

// pricedPairs ranks a slice's priced pairs on the region's lines above any other, if the region is to list them.
func (r *Region) pricedPairs(slice *Slice) map[secure.Name]float64 {
	pairs := map[secure.Name]float64{}
	for _, s := range slice.Sums {
		if p, ok := s.pair(); ok && p.Regions[0] == r.data.ID && (p.Factor == 0 || r.ownName(p.Name) == p.Name) {
			pairs[r.ownName(p.Name)] = math.Inf(1)
		}
	}
	return pairs
}

// screen gives a new state its note, at the angles that its slice scheduled on an earlier one. It
// returns the lines to watch, and by how much the region's own pairs keep it from settling.
func (r *Region) screen(from, next *state, watch []*watched, angles sparse.Vector) (_ []*watched, breachMW float64) {
	sc, slice := &r.screening, next.slice
	if sc.inside == nil {
		return watch, 0
	}
	f, pairs := r.flows(angles, slice), r.pricedPairs(slice)
	hold := func(n secure.Name) { pairs[n] = max(pairs[n], sc.survey.Loading(f, n)) }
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
			if found.BreachMW > secure.MissedMW && !from.offered(found.Name) {
				breachMW = max(breachMW, 2*settledOverloadMW)
			}
		}
	}
	next.note, next.survey = r.note(f.MW, slice.angles(), pairs), sc.survey
	return r.alsoWatch(r.watchPairs(watch, next.note), slice.Watch, max(askedAtLeast, len(r.interior.lines)/linesPerAsk)), breachMW
}

// offered reports whether a state's report put one of the region's own pairs into the market.
func (s *state) offered(n secure.Name) bool {
	watches := func(id int) bool {
		return id == 0 || slices.ContainsFunc(s.watch, func(w *watched) bool { return w.limit.Branch == id })
	}
	return slices.ContainsFunc(s.note.Pairs, func(p secure.OwnPair) bool { return p.Name == n }) && watches(n.Line) && watches(n.Outage)
}

func (r *Region) watchPairs(watch []*watched, note *secure.Note) []*watched {
	var lines []int
	for _, p := range note.Pairs {
		lines = append(lines, p.Line, p.Outage)
	}
	return r.alsoWatch(watch, lines, maxWatched)
}

// alsoWatch adds at most so many of some lines.
func (r *Region) alsoWatch(watch []*watched, branches []int, most int) []*watched {
	known := make([]bool, len(r.interior.lines))
	for _, w := range watch {
		known[w.line] = true
	}
	most = min(len(watch)+most, maxWatched)
	for _, id := range branches {
		if l, ok := r.interior.line(id); ok && !known[l] && len(watch) < most {
			known[l], watch = true, append(watch, r.newWatched(l))
		}
	}
	return watch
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
	for _, w := range s.watch {
		if _, asked := slices.BinarySearch(s.slice.Watch, w.limit.Branch); asked || s.slice.Meter(w.limit.Branch) != nil {
			c.asked = append(c.asked, w.limit.Branch)
		}
	}
	c.angles, c.elsewhere = map[int]float64{}, s.slice.Elsewhere
	for i, id := range r.interior.equivalent.Buses {
		c.angles[id] = s.slice.Angles[i]
	}
	return c
}

// ResumePairs follows Resume, with the sums that the same part of the dispatch lists.
func (r *Region) ResumePairs(sums []BindingSum) {
	if c := &r.kept.carried; c.angles == nil && c.pairs == nil {
		for _, s := range sums {
			if s.Interface == 0 {
				c.pairs, c.asked = append(c.pairs, secure.Name{Line: s.Branch, Outage: s.Contingency, Reverse: s.Shadow < 0}), append(c.asked, s.Branch)
			}
		}
	}
}

// checkOwnPairs sees that, at a result's published outputs, each of the region's lines holds after the
// loss of any other.
func (r *Region) checkOwnPairs(own *Result, k leeway) error {
	if r.screening.inside == nil {
		return nil
	}
	b := &own.Boundary
	angles, listed := r.interior.vector(r.interior.withdrawals(r.data)), own.Outputs.injectedMW()
	for _, pieces := range bySource(r.units) {
		angles.Coarse[pieces[0].bus] += listed[pieces[0].source]
	}
	r.interior.spread(angles, b.angles())
	return r.screening.survey.Check(r.flows(angles, &Slice{Pricing: b.Pricing, Elsewhere: b.Elsewhere, Signals: Signals{SlackMW: b.SlackMW}}), k)
}

// leaveScreened returns what the pairs need of a state while the region is absent. It has each of their lines
// guarded, since a guard gives its line's flow.
func (r *Region) leaveScreened(s *state, guard func(l int, terms []Term)) *Screened {
	inside := r.screening.inside
	for i, l := range inside.Exposed {
		guard(l, inside.Sheet[i].Terms)
	}
	for _, p := range s.note.Pairs {
		for _, id := range []int{p.Line, p.Outage} {
			if l, own := r.interior.line(id); own {
				guard(l, nil)
			}
		}
	}
	return &Screened{Sheet: inside.Sheet, RatesMW: s.note.RatesMW, Pairs: s.note.Pairs, Count: s.survey.Count, Kept: r.keptLines(s)}
}

// keptLines chooses those of Screened.Kept. The lines of its own pairs and those that it watches are the likeliest to bind.
func (r *Region) keptLines(s *state) []int {
	kept := s.slice.pricedLines(r.interior.equivalent)
	most := len(kept) + moreKept
	keep := func(id int) {
		l, _ := r.interior.line(id)
		if at, found := slices.BinarySearch(kept, id); !found && len(kept) < most && r.screening.ratesMW[l] > 0 {
			kept = slices.Insert(kept, at, id)
		}
	}
	for _, p := range s.note.Pairs {
		keep(p.Line)
	}
	for _, w := range s.watch {
		keep(w.limit.Branch)
	}
	for _, line := range r.screening.inside.Sheet {
		keep(line.Branch)
	}
	return kept
}
