package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// An outside audit found the attacks in this file and the next. Each takes one
// faulty party, and each once worked.

// framer's results name another equivalent than the one that the round was solved
// with: its ties to the victims are open, so they must decline the dispatch. It
// lets some results pass first, so that no round is solved with the lie. After
// the fourth dispatch, declining once counted as silence, and the liar stops.
func framer(patience int, victims ...int) Harm {
	ready := 0
	return misreporting("another equivalent beside the result", func(im *impostor, rep *signed.Report, e *signed.Equivalent) {
		if rep.Result == nil || im.Dispatches() > limits.MaxFinalTries {
			ready = 0
			return
		}
		if ready++; ready <= patience {
			rep.Result = nil
			return
		}
		for i := range e.Network.Ties {
			if tie := &e.Network.Ties[i]; slices.Contains(victims, tie.Neighbour) {
				tie.InService = false
			}
		}
		rep.Result.Boundary.Ties, rep.Result.StandIn.Equivalent = e.Network.Ties, e.Network
	})
}

func from2(index int, harm Harm) Fault {
	return Fault{At: Moment{Interval: 2}, Whom: Agents(index), What: harm}
}

func neighboursOf(region int) (list []int) {
	for _, tie := range westmark().Base()[region-1].Ties {
		list = append(list, tie.Neighbour)
	}
	slices.Sort(list)
	return slices.Compact(list)
}

func TestAuditAgentCannotMakeItsNeighboursAbsent(t *testing.T) {
	longtest.Only(t)
	liar := 1 // the region with the most neighbours
	for _, region := range westmark().Base() {
		if len(neighboursOf(region.ID)) > len(neighboursOf(liar)) {
			liar = region.ID
		}
	}
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, patience := range []int{5, 0} { // with none, its first result is the lie
			t.Run(fmt.Sprint("patience ", patience), func(t *testing.T) {
				t.Parallel()
				play(t, onWestmark(audited(replicas, 2, from2(liar-1, framer(patience, neighboursOf(liar)...)))), carriesOn)
			})
		}
	})
}

// pointsAt demands that the log tell the operators which region is at fault, and why.
func pointsAt(index int) func(Scenario, *Result) error {
	return func(_ Scenario, r *Result) error {
		if liar := pool.Agent(r.Pool.Current().Region(index)); r.Reasons[liar] == "" {
			return fmt.Errorf("no replica says why %s is left out: %v", liar, r.Reasons)
		}
		return nil
	}
}

func TestAuditAgentCannotVetoByLeavingOutItsResult(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 7, from2(1, Shy))
		s.Regions = 4
		play(t, s, carriesOn, pointsAt(1))
	})
}

func TestAuditAbsurdAgentCostsOnlyItsOwnRegion(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, closing := range []bool{false, true} {
			struck := false
			absurd := misreporting("absurd values", func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
				if struck = rep.Round > 0 && struck || rep.Result != nil; struck || !closing {
					rep.Values.BaseMW[0], rep.Result = 1e15, nil
				}
			})
			s := audited(replicas, 4, from2(1, absurd))
			s.Regions = 4
			play(t, s, carriesOn, pointsAt(1))
		}
	})
}

// forger3 is the region that forges its figures on the Westmark grid. It does so
// in the results that the final round is made of.
const forger3 = 3

// leftOutAtOnce plays one interval with that forger, and demands a dispatch without it.
func leftOutAtOnce(t *testing.T, harm Harm) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		play(t, onWestmark(audited(replicas, 2, from2(forger3-1, harm))), onlyAbsent(2, forger3-1), pointsAt(forger3-1))
	})
}

func TestAuditAgentCannotPriceATie(t *testing.T) {
	longtest.Only(t)
	leftOutAtOnce(t, altering("a tie listed as a binding line", func(res *signed.Result) {
		b := &res.Boundary
		for i, tie := range b.Ties {
			if slices.Contains(b.Buses, tie.From) && b.TieShadows[i] == 0 {
				b.Binding = append(b.Binding, model.Constraint{Branch: tie.ID, Shadow: 5000})
			}
		}
		slices.SortFunc(b.Binding, func(a, b model.Constraint) int { return a.Branch - b.Branch })
		res.Outputs.Constraints = b.Constraints()
	}))
}

// The outputs no longer add up to the region's exports and load, and the prices
// lie far outside those of its boundary.
func TestAuditAgentCannotPublishAnyInterior(t *testing.T) {
	longtest.Only(t)
	leftOutAtOnce(t, altering("a false interior", func(res *signed.Result) {
		out, revenue := &res.Outputs, 0.0
		for i, price := range out.Prices {
			if !slices.Contains(res.Boundary.Buses, price.Bus) {
				out.Prices[i].LMP = 9000
			}
		}
		for i, g := range westmark().Base()[forger3-1].Gens {
			out.Gens[i].MW = math.Round(2 * out.Gens[i].MW)
			revenue += out.Gens[i].MW * out.Prices[slices.IndexFunc(out.Prices, func(p model.Price) bool { return p.Bus == g.Bus })].LMP
		}
		out.GenRevenuePerH = math.Round(revenue)
	}))
}

// A stand-in's injections must balance the boundary values that are signed beside
// it. The liar leaves a false one and goes away. The referee sees that what is
// then saved is in balance.
func TestAuditAgentCannotLeaveAFalseStandIn(t *testing.T) { leaveAFalseStandIn(t, 1) }

func TestAuditAgentCannotLeaveAFalseStandInOnceCovered(t *testing.T) { leaveAFalseStandIn(t, 2) }

// leaveAFalseStandIn has an agent lie from one interval, and vanish in the next.
func leaveAFalseStandIn(t *testing.T, from uint64) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, phantomMW := range []float64{20, -1e6} { // short of power, and infeasible
			poison := altering("a false stand-in", func(res *signed.Result) {
				for i := range res.StandIn.InjectionsMW {
					inject(&res.StandIn.Frozen, i, phantomMW)
				}
			})
			lie := Fault{At: Moment{Interval: from}, Whom: Agents(forger3 - 1), What: poison}
			if from == 1 {
				lie.At = Moment{} // from its very first message
			}
			away := Fault{At: Moment{Interval: from + 1}, Whom: Agents(forger3 - 1), What: Cut(Both)}
			t.Run(fmt.Sprint(phantomMW, " MW"), func(t *testing.T) {
				t.Parallel()
				play(t, onWestmark(audited(replicas, 3, lie, away)), carriesOn, balanced)
			})
		}
	})
}

// balanced demands that each dispatch meet its load by its own figures.
func balanced(s Scenario, r *Result) error {
	for n := uint64(1); n <= s.Intervals; n++ {
		shortMW := 0.0
		for _, part := range r.Intervals[n].Outcome.Parts {
			shortMW += part.Outputs.LoadMW
			for _, g := range part.Outputs.Gens {
				shortMW -= g.MW
			}
		}
		if math.Abs(shortMW) > 0.01 {
			return fmt.Errorf("by its own figures, the dispatch of interval %d is %.1f MW short", n, shortMW)
		}
	}
	return nil
}

// The control: an impostor that alters nothing changes nothing. So it is the lie
// that has the others left out, and not a silence.
func TestAuditControlHonestImpostor(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		honest := misreporting("nothing", func(*impostor, *signed.Report, *signed.Equivalent) {})
		play(t, audited(replicas, 3, from2(1, honest)), allSaved, namesNobody)
	})
}
