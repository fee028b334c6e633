package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
)

// Unfit says that the disclosed data could not be solved, and that one region
// stands in the way of that (see obstacle), or that its network makes the pool's resonate. That region is
// to be left out. Its text completes the sentence "Region N is left out because".
type Unfit struct {
	Region int
	Figure string // the kind, and never its value, which is private; empty if none is unusual
	Loop   string // in place of a figure: see resonance
}

func (u *Unfit) Error() string {
	if u.Loop != "" {
		return fmt.Sprintf("with the network that region %d now has, %s", u.Region, u.Loop)
	}
	if u.Figure == "" {
		return "the central solve fails with its data, and succeeds without it"
	}
	return fmt.Sprintf("the central solve failed or took too long, and its %s is its most unusual figure", u.Figure)
}

// A suspicion is a region that is present, with its most unusual figure.
type suspicion struct {
	input int
	region.Oddity
}

func (x suspicion) unfit(m *market.Problem) *Unfit {
	if x.Excess > 1 {
		return &Unfit{Region: m.In[x.input].Region, Figure: x.Figure}
	}
	return &Unfit{Region: m.In[x.input].Region}
}

// suspects lists the regions that are present, in the order in which a failed solve is tried without them. The order
// matters where the solve missed by a last digit, since holding almost any region then cures it by luck.
//
//  1. Those that the failure points at, and that have an unusual figure to explain it.
//  2. Others with an unusual figure, since vast figures can fail an ordinary neighbour's checks.
//  3. Others that the failure points at.
//  4. The rest, unless hard limits can barely be met. Holding almost any region nearby would then help,
//     so that interval is refused, as one that is infeasible would be.
func (c *copies) suspects(m *market.Problem, failure *model.Failure) []suspicion {
	var first, rest []suspicion
	p := m.Penalties
	anyHard := p.ShortagePrice == 0 || p.SurplusPrice == 0 || p.LinePriceCap == 0 || p.ContingencyPriceCap == 0 && c.solver.Contingencies.On()
	atTheEdge := anyHard && failure.Cause == barelyFeasible
	for i, r := range c.regions {
		if r == nil {
			continue
		}
		x := suspicion{i, r.Strangest(m.In[i].Saved)}
		pointedAt := slices.Contains(failure.Suspects, r.Region.Data.ID)
		if pointedAt {
			x.Excess = max(x.Excess, 1)
		}
		switch {
		case x.Excess > 1 && pointedAt:
			first = append(first, x)
		case x.Excess > 1 || !atTheEdge:
			rest = append(rest, x)
		}
	}
	byExcess := func(a, b suspicion) int { return cmp.Compare(b.Excess, a.Excess) }
	slices.SortStableFunc(first, byExcess)
	slices.SortStableFunc(rest, byExcess)
	return append(first, rest...)
}

// obstacle finds the region to leave out after a central solve has failed, or returns nil. It holds the first suspect, the first two, four
// and so on until the solve succeeds, and then halves back to a region with which it fails and without which it does not. So a region
// that has no part in the failure is not left out, however unusual it is. The tries get half the time that is left. If that is not
// enough, nobody is blamed.
func (s *Solver) obstacle(m *market.Problem, suspects []suspicion) *Unfit {
	meter := m.Meter
	defer func(limit time.Duration) { meter.Limit = limit }(meter.Limit)
	meter.Limit -= (meter.Limit - meter.Spent) / 2
	solvesWithout := func(count int) bool { return isAnswer(s.solveWithout(m, suspects[:count]...)) }
	fails, solves := 0, 1
	for !meter.Exhausted() && fails < len(suspects) && !solvesWithout(solves) {
		fails, solves = solves, min(2*solves, len(suspects))
	}
	for !meter.Exhausted() && solves-fails > 1 {
		if middle := (fails + solves) / 2; solvesWithout(middle) {
			solves = middle
		} else {
			fails = middle
		}
	}
	if meter.Exhausted() || fails >= len(suspects) {
		return nil
	}
	return suspects[fails].unfit(m)
}

// solveWithout is the experiment: a central solve while some regions are held.
func (s *Solver) solveWithout(m *market.Problem, held ...suspicion) error {
	in := slices.Clone(m.In)
	for _, x := range held {
		was := in[x.input]
		in[x.input] = model.Input{Region: was.Region, Interval: was.Interval, Reserves: was.Reserves,
			StandIn: cmp.Or(was.Saved, model.EmptyStandIn(was.Region))}
	}
	rest, err := market.New(in, m.Penalties)
	if err != nil {
		return err
	}
	rest.Meter = m.Meter
	_, _, err = s.tryWhole(rest, false)
	return err
}

// isAnswer reports whether a solve that ended so gave an answer. A proof of infeasibility is one, and holding others as well could hide it.
func isAnswer(err error) bool {
	_, infeasible := errors.AsType[*model.Infeasible](err)
	return err == nil || infeasible
}

// tangled finds a region whose own network takes far more work to factor than any real one of its size, or returns nil.
// A region enrols only its lines' numbers, and can say that they join its buses at random. Each step of the
// solve would then take the cube of their number.
func (c *copies) tangled() *Unfit {
	for _, r := range c.regions {
		if r == nil {
			continue
		}
		if lines := len(r.Region.Data.Lines); r.Region.Network.Work() > interior.OrdinaryWork(lines) {
			return &Unfit{Region: r.Region.Data.ID, Figure: fmt.Sprintf("degree of meshing, among %d lines,", lines)}
		}
	}
	return nil
}

// flooder finds a region that is present, and has most of a solve's pairs on its own branches, and several of its own outages for each.
// Pairs are the one thing that can make the work outgrow the network: a region of thousands of lines with next to no
// emergency ratings brings seven for each. A line that others overload brings about two. The region is left out
// only once the solve has used half the time, so that the pool can still go on without it.
func (w *whole) flooder() *Unfit {
	pairs, own, all := map[int]int{}, map[int]int{}, 0
	for i, s := range w.pairs {
		if w.cascade.foreseen[i] {
			continue
		}
		owner := s.Parts[0].Region
		all++
		pairs[owner]++
		if owner == s.Parts[len(s.Parts)-1].Region { // another's outages can bring a line any number
			own[owner]++
		}
	}
	for _, r := range w.regions {
		if r == nil {
			continue
		}
		data := r.Region.Data
		if branches := len(data.Lines) + len(data.Ties); 2*pairs[data.ID] > all && pairs[data.ID] > floodedPairs*branches && own[data.ID] > floodedOwnPairs*branches {
			return &Unfit{Region: data.ID, Figure: fmt.Sprintf("number of emergency ratings in play, on %d branches,", branches)}
		}
	}
	return nil
}
