package admm

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/sparse"
)

// The range of figures that real grids have. A region may go beyond it, and
// nothing comes of that unless a central solve fails or takes too long.
const (
	ordinaryMW       = 1e5
	ordinaryLineMW   = 1e4
	ordinaryOffer    = 1e5 // $/MWh, anywhere in a generator's range
	ordinaryOutbidMW = 1e4 // see outbidMW
	leastMWPerRad    = 1e-1
	mostNegative     = 1e8 // MW a radian; a closed breaker is far stiffer, but positive
	ordinaryLoopGain = 100 // MW of flow for each MW injected; over 1 only near series capacitors

	// These are of a region in a round of the central solve: see burdens.
	ordinaryExchangeMW = 1e4
	ordinaryFullLimits = 400
	ordinaryOverloads  = 40
	// A large pool may go beyond those honestly, so its solve still gets three times the usual work for each bus.
	ordinaryBusTime = 400 * time.Microsecond
)

// Unfit says that the disclosed data could not be solved, and that one region's
// figures are further than any other's from what a real grid has. That region is
// to be left out. Its text completes the sentence "Region N is left out because".
type Unfit struct {
	Region int
	Figure string // the kind, and never its value, which is private
}

func (u *Unfit) Error() string {
	return fmt.Sprintf("the central solve failed or took too long, and its %s is the most unusual figure in the pool", u.Figure)
}

// CheckUnfit reports whether the witness's own central solve also fails, and
// points at that region. It takes as long as the leader's did.
func (s *Solver) CheckUnfit(in []Input, region int) bool {
	_, err := (&Solver{TimeLeft: s.TimeLeft, Penalties: s.Penalties, Contingencies: s.Contingencies}).Solve(in)
	unfit, ok := errors.AsType[*Unfit](err)
	return ok && unfit.Region == region
}

// A culprit is the region to leave out should the central solve fail. A region
// whose figures are all ordinary is never one, whatever the others disclose.
type culprit struct {
	unfit  *Unfit // nil if there is none
	excess float64
}

func (c *culprit) consider(region int, o oddity) {
	if o.excess > max(1, c.excess) {
		*c = culprit{&Unfit{region, o.figure}, o.excess}
	}
}

// strangest finds the culprit by the disclosed figures.
func (c *copies) strangest(m *market) *culprit {
	worst := new(culprit)
	for i, r := range c.regions {
		if r != nil {
			worst.consider(r.data.ID, r.strangest(m.in[i].Saved))
		}
	}
	return worst
}

// burdens looks for a worse one by what the copies do in a round. Figures that are each ordinary can together
// fill a thousand lines, and the work of a clearing grows with the cube of their number. A region can do that in
// two ways. It can fill its own lines, and must then watch them. Or it can fill the others', but only by what it puts
// in and takes out at its boundary, and that is then further from the ordinary than their count of lines is.
//
// An absent region cannot be left out. But if it is the worst, its victims are not either.
func (c *copies) burdens(worst *culprit, round uint64, u *Update) {
	var exchanges, limits, overloads []burden
	for i, in := range c.in {
		var injectionsMW []float64
		var lines, full int
		if r := c.regions[i]; r != nil {
			if r.restarted(round) {
				continue
			}
			injectionsMW, lines, full = r.scheduledMW(round), len(r.data.Lines), r.fullLimits(round)
		} else {
			injectionsMW, lines = in.StandIn.InjectionsMW, len(in.StandIn.Guards)
		}
		exchangeMW, paid, ties := 0.0, 0, len(in.equivalent().Ties)
		for _, mw := range injectionsMW {
			exchangeMW += math.Abs(mw)
		}
		for _, sum := range u.Slices[i].Sums {
			if sum.OverMW > 0 && (sum.Kind == RatingSum || sum.Lister == in.Region) { // a tie's rating counts for both its ends
				paid++
			}
		}
		exchanges = append(exchanges, burden{in.Region, exchangeMW, ties})
		limits = append(limits, burden{in.Region, float64(full), lines})
		overloads = append(overloads, burden{in.Region, float64(paid), lines + ties})
	}
	worst.consider(heaviest(exchanges, ordinaryExchangeMW, "exchange, over %d ties,"))
	worst.consider(heaviest(limits, ordinaryFullLimits, "number of limits that are nearly full, on %d lines,"))
	worst.consider(heaviest(overloads, ordinaryOverloads, "number of overloads, on %d branches,"))
	if worst.unfit != nil && slices.Contains(absentOf(c.in), worst.unfit.Region) {
		worst.unfit = nil
	}
}

// fullLimits counts the lines that the copy watches in a round, or has yet to, and its pairs.
func (r Copy) fullLimits(round uint64) int {
	s := r.state(round)
	angles, _ := r.powerFlow(s)
	over := 0
	for l, line := range r.interior.lines {
		if math.Abs(r.interior.flowMW(l, angles)) > boundMW(line.LimitMW, 0) {
			over++
		}
	}
	full := max(len(s.watch)-len(r.pinned), over)
	if s.note != nil {
		full += len(s.note.Pairs)
	}
	return full
}

// A burden is what one region adds to a clearing, over so many branches.
type burden struct {
	region   int
	amount   float64
	branches int
}

// heaviest measures the greatest of some burdens. Where the whole grid is congested, or one region is far
// larger than the rest, no one party is to blame. So twice the next greatest is always ordinary, and so is twice
// what the other regions have on as many branches.
func heaviest(list []burden, ordinary float64, figure string) (region int, o oddity) {
	slices.SortStableFunc(list, func(a, b burden) int { return cmp.Compare(b.amount, a.amount) })
	if len(list) < 2 {
		return 0, o
	}
	top, amount, branches := list[0], 0.0, 1
	for _, b := range list[1:] {
		amount, branches = amount+b.amount, branches+b.branches
	}
	o.note(top.amount, max(ordinary, 2*list[1].amount, 2*amount*float64(top.branches)/float64(branches)), figure, top.branches)
	return top.region, o
}

// Outlier names the figure for which the region could be left out of the interval that is
// open, if it came to a central solve and that failed or took too long. It is empty if all
// the region's loads and offers are ordinary. It is for the region's own operator.
func (r *Region) Outlier() string {
	if o := r.strangestAmount(); o.excess > 1 {
		return o.figure
	}
	return ""
}

// outbidMW measures the offers that the penalty prices do not bound: supply that would pay more
// to run than it costs to overload a line and dump another's output, and demand that would pay more
// than it costs to overload a line and leave another's load unserved. Such an offer buys its way
// through line after line, so each MW counts as many times as its price is beyond that bound.
// It also returns the generator that adds most.
func (r *Region) outbidMW() (totalMW float64, gen int) {
	p, mostMW := r.data.Penalties, 0.0
	for _, u := range r.units {
		if u.kind != generator || p.LinePriceCap == 0 {
			continue
		}
		mw := 0.0
		if times := -u.offer(u.clip(0)) / (p.LinePriceCap + p.SurplusPrice); times > 1 {
			mw += times * (u.MaxMW - u.clip(0))
		}
		if times := u.offer(u.clip(0)) / (p.LinePriceCap + p.ShortagePrice); times > 1 {
			mw += times * (u.clip(0) - u.MinMW)
		}
		if totalMW += mw; mw > mostMW {
			mostMW, gen = mw, u.ID
		}
	}
	return totalMW, gen
}

// An oddity keeps the figure that is the largest multiple of the ordinary.
type oddity struct {
	excess float64
	figure string
}

func (o *oddity) note(value, ordinary float64, format string, id int) {
	if e := math.Abs(value) / ordinary; e > o.excess {
		*o = oddity{e, fmt.Sprintf(format, id)}
	}
}

// strangestAmount looks at the region's loads and offers.
func (r *Region) strangestAmount() (o oddity) {
	note := o.note
	totalMW := 0.0
	for _, b := range r.data.Buses {
		totalMW += math.Abs(b.LoadMW + b.ShuntMW)
		note(b.LoadMW+b.ShuntMW, ordinaryMW, "load at bus %d", b.ID)
	}
	note(totalMW, 10*ordinaryMW, "total load, over %d buses,", len(r.data.Buses))
	for _, u := range r.units {
		if u.kind != generator {
			continue
		}
		note(largest([]float64{u.MinMW, u.MaxMW}), ordinaryMW, "limit on generator %d", u.ID)
		note(largest([]float64{u.offer(u.MinMW), u.offer(u.MaxMW)}), ordinaryOffer, "offer for generator %d", u.ID)
	}
	outbidMW, gen := r.outbidMW()
	note(outbidMW, ordinaryOutbidMW, "offer for generator %d, which outbids the penalty prices,", gen)
	return o
}

// strangest looks at the region's network too.
func (r Copy) strangest(saved *StandIn) oddity {
	o := r.strangestAmount()
	note := o.note
	// An outage that would throw more onto the other regions than any real line carries can overload
	// every branch in the pool at once, and no solve gets through that many pairs.
	if inside := r.screening.inside; inside != nil {
		angles := r.injections(r.states[0], func(u *unit, _ supply) float64 { return u.clip(0) })
		r.interior.spread(angles, sparse.Vector{})
		for i, l := range inside.Exposed {
			if line := inside.Sheet[i]; len(line.Terms) > 0 {
				note(r.interior.flowMW(l, angles), ordinaryLineMW, "flow on branch %d", line.Branch)
			}
		}
	}
	// A negative reactance can also cancel lines outside the region, which nothing
	// here would show. But it did not in the last saved dispatch, so it is suspect
	// only if the region's network has changed since.
	rewired := saved != nil && !slices.EqualFunc(r.interior.equivalent.Links, saved.Equivalent.Links, func(a, b sparse.Edge) bool {
		return a.From == b.From && a.To == b.To && within(1e-9*math.Abs(b.Weight), a.Weight-b.Weight)
	})
	for i, l := range r.interior.lines {
		if l.MWPerRad < 0 {
			note(largest(r.interior.sensitivity(i)), ordinaryLoopGain, "series compensation on branch %d", l.ID)
			if rewired {
				note(2, 1, "series compensation on branch %d", l.ID)
			}
		}
		note(l.ShiftMW, ordinaryMW, "phase shift on branch %d", l.ID)
		note(min(l.MWPerRad, 0), mostNegative, "reactance of branch %d", l.ID)
		note(1/l.MWPerRad, 1/leastMWPerRad, "reactance of branch %d", l.ID)
	}
	for bus, id := range r.interior.buses {
		for _, share := range r.interior.sharesOf(bus) {
			note(share.MWPerRad, ordinaryLoopGain, "series compensation around bus %d", id)
		}
	}
	return o
}
