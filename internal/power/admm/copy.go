package admm

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/secure"
	"tieline.dev/tieline/internal/power/sparse"
)

// A Copy is a region as its disclosure describes it. A replica plays the rounds with copies in a
// central solve, and checks a region's answer to that solve against its copy.
type Copy struct{ *Region }

// open starts a copy of the region, with the boundary of its equivalent. Its
// links are worked out afresh, and may differ from the equivalent's by rounding.
func (d *Disclosure) open(e *Equivalent, m grid.Market, method Method) (*Copy, error) {
	r, data := NewRegion(), d.Region
	r.method, data.Penalties, data.Contingencies = method, m.Penalties, m.Contingencies
	own, _, err := r.open(&data, e.Buses)
	if err != nil {
		return nil, fmt.Errorf("the disclosed data is not valid: %w", err)
	}
	if own.Region != e.Region || !slices.Equal(own.Buses, e.Buses) || !slices.Equal(own.Ties, e.Ties) {
		return nil, errors.New("the disclosed data has other boundary buses or ties than the equivalent")
	}
	return &Copy{r}, nil
}

// Validate checks a report from a sender who may be hostile, against that sender's equivalent,
// which must be valid. If the report discloses its region's data, a copy can be opened from that.
func (r *Report) Validate(e *Equivalent) error {
	if err := r.validateShape(e); err != nil {
		return err
	}
	if r.Disclosure != nil {
		return r.validateDisclosure(e)
	}
	return nil
}

func (r *Report) validateDisclosure(e *Equivalent) error {
	disclosed, err := r.Disclosure.open(e, grid.Market{}, Method{})
	if err == nil && !disclosed.ratings.Equal(&r.Ratings) {
		return errors.New("the disclosed data has other ratings or interfaces than the report")
	}
	return err
}

// schedule restates a round in which the copy converged, for the real region.
func (r Copy) schedule(round uint64) *Schedule {
	s := r.state(round)
	plan := &Schedule{Binding: r.result(s).Boundary.Binding, InjectionsMW: own(r.scheduledMW(round))}
	for _, supply := range s.supplies {
		plan.OutputMW = append(plan.OutputMW, supply.mw)
	}
	return plan
}

// scheduledMW returns the injections at the boundary that a round scheduled.
func (r Copy) scheduledMW(round uint64) []float64 {
	s := r.state(round)
	return s.promisedMW[:len(s.slice.Prices)]
}

// restarted reports whether the copy's answer to a round outgrew the limits, so that it started afresh.
func (r Copy) restarted(round uint64) bool { return r.state(round).slice == nil }

// claimOn returns the claim with which the real region must answer a slice that has its schedule.
func (r Copy) claimOn(slice *Slice) (Claim, error) {
	s, err := r.adopt(slice)
	if err != nil {
		return Claim{}, err
	}
	s.report = &Report{Ratings: r.ratings, Residuals: &Residuals{}, Exports: r.statedExports()}
	return r.claim(s), nil
}

// resurvey measures the copy's lines against the pool's network, as Step would.
func (r Copy) resurvey(s *secure.Skeleton) error {
	r.Survey(s)
	return r.screening.resurvey()
}

// reopen returns the copy's opening report, once it also watches some lines.
func (r Copy) reopen(branches []int) *Report {
	s, watching := r.states[0], map[int]bool{}
	for _, w := range s.watch {
		watching[w.line] = true
	}
	for _, id := range branches {
		if l, ok := r.interior.line(id); ok && !watching[l] {
			watching[l], s.watch = true, append(s.watch, r.newWatched(l))
		}
	}
	return r.report(s, coldEps)
}

// reachAt returns the copy's part of a proof of infeasibility, at some boundary prices and at
// the shadow prices of the lines that its opening report watches.
func (r Copy) reachAt(prices, shadows []float64) (*Reach, []Span) {
	s := r.states[0]
	s.slice, s.shadows = &Slice{Prices: prices}, shadows
	return r.reach(s, r.prices(s, prices, shadows)), r.exports
}

// noteOf returns a note that has those of some pairs which are on the region's lines.
func (r Copy) noteOf(names []secure.Name) *secure.Note {
	pairs := map[secure.Name]float64{}
	for _, n := range names {
		pairs[r.ownName(n)] = 1
	}
	return r.note(nil, sparse.Vector{}, pairs)
}

// checkDisclosedSheet sees that a region's answer to a central solve shows the other regions the very network,
// flows and ratings that it disclosed. r is the copy of that region, in the state that runs to the schedule. Other
// agents check their pairs against the answer, so a region could otherwise make them decline the schedule.
func (r Copy) checkDisclosedSheet(s *state, signed *StandIn, k leeway) error {
	if r.screening.inside == nil {
		return nil
	}
	const share, flowMW = 1e-11, 1e-6
	near := func(a, b, size float64) bool { return within(k*share*size, a-b) }
	n, sc, sheet := r.interior, signed.Screened, r.screening.inside.Sheet
	stiffness := stiffnessOf(n.equivalent.Links, len(n.equivalent.Buses))
	weights := map[[2]int]float64{}
	for _, l := range n.equivalent.Links {
		weights[[2]int{l.From, l.To}] = l.Weight
	}
	for _, l := range signed.Equivalent.Links {
		weights[[2]int{l.From, l.To}] -= l.Weight
	}
	ok := slices.Equal(sc.RatesMW, s.note.RatesMW) && slices.EqualFunc(sc.Pairs, s.note.Pairs, func(a, b secure.OwnPair) bool {
		size := 1.0
		if at, exposed := slices.BinarySearchFunc(sheet, b.Outage, func(l Line, id int) int { return l.Branch - id }); exposed {
			size = sheet[at].Scale()
		}
		return a.Name == b.Name && a.RateMW == b.RateMW && near(a.Coupling, b.Coupling, size) && near(a.Self, b.Self, size)
	}) && slices.EqualFunc(sc.Sheet, sheet, func(a, b Line) bool {
		gaps := make([]float64, len(n.equivalent.Buses))
		for _, t := range a.Terms {
			gaps[t.Bus] += t.MWPerRad
		}
		for _, t := range b.Terms {
			gaps[t.Bus] -= t.MWPerRad
		}
		return a.Branch == b.Branch && a.MWPerRad == b.MWPerRad && near(a.Self, b.Self, b.Scale()) && near(largest(gaps), 0, roundedWeight(b.MWPerRad))
	})
	for ends, gap := range weights {
		ok = ok && near(gap, 0, min(stiffness[ends[0]], stiffness[ends[1]]))
	}
	angles, _ := r.powerFlow(s)
	for _, g := range signed.Guards {
		l, inService := n.line(g.Branch)
		ok = ok && inService && within(k*(flowMW+share*math.Abs(g.heldMW())), flowOf(g.Terms, s.slice.angles())+g.heldMW()-n.flowMW(l, angles))
	}
	if !ok {
		return errors.New("its sheet, its pairs or its lines' flows are not those of the data that it disclosed")
	}
	return nil
}
