package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signer"
)

// Four regions are in a ring of equal ties, and the last, which has neither load nor output, is late for the founding.
// A quarter of what region 1 sells to region 2 flows through it all the same, and over the weak tie from 3 to 2.
func TestADispatchWithoutALateFounderOverloadsNoTieOfTheEnrolledGrid(t *testing.T) {
	t.Parallel()
	const weakMW = 10
	s := audited(3, 1, in(0, 4, Cut(Both)))
	s.Regions, s.Settings.Market = 4, grid.DefaultMarket()
	s.Data = func(uint64) []*grid.Region {
		c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
		for i := 1; i <= 4; i++ {
			c.Buses, regionOf[i] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: i}}), i
			c.Branches = append(c.Branches, grid.CaseBranch{ID: i, From: i, To: i%4 + 1, InService: true, ReactancePU: 0.1})
		}
		c.Gens = []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 300, C1: 10}, {ID: 2, Bus: 2, InService: true, MaxMW: 300, C1: 50}}
		c.Buses[1].LoadMW, c.Branches[1].LimitMW = 200, weakMW
		return c.Split(regionOf)
	}
	o := play(t, s, onlyAbsent(1, 3)).Intervals[1].Outcome
	if mw := o.Parts[0].Outputs.Gens[0].MW / 4; mw > weakMW+0.01 {
		t.Errorf("the tie of %d MW carries %.1f", weakMW, mw)
	}
}

func TestAPoolGoesOnWithoutAGatewaysHolderThatEnrolledUnderFormat2(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `interval 1 is refused: .*region 4`) {
		return
	}
	s := besideAnOutside(in(0, 4, Cut(Both)))
	s.Settings.Market = grid.DefaultMarket()
	if err := onlyAbsent(1, 3)(s, Run(s)); err != nil {
		t.Error(err)
	}
}

func TestAnAmendmentStrandsNoGatewaysHolderThatEnrolledUnderFormat2(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := besideAnOutside(in(2, 4, Cut(Both)), in(3, 1, NewMarket(grid.DefaultMarket())))
	s.FromFormat3, s.Intervals = true, 4
	play(t, s, covered(4, 1, 1, 1))
}

func TestANewcomerThatDraftsItsOwnAdmissionStopsNothing(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `is not encrypted for this replica`) {
		return
	}
	garbles := Harm{"joins with a stand-in that nobody can read", func(w *world, n *node) func() {
		a := &pool.Amendment{Reason: "a region joins", Enrol: []*pool.Member{w.enrolment(n, 1)}}
		must(w.review(a))
		clear(a.StandIns[0].Keys)
		draft := must(signer.Review(w.pool, a))
		for _, m := range w.pool.Current().Agents {
			a.Add(must(draft.Consent(m.Party.ID, w.byParty[m.Party].keys)))
		}
		w.trouble(n)
		w.pool = must(w.pool.Amend(a))
		w.announce(w.pool)
		return func() {}
	}}
	s := chorded(grid.DefaultMarket(), nil, in(2, 2, garbles))
	s.Joiners, s.Intervals = []int{2}, 2
	play(t, s, onlyAbsent(2, 1))
}

// The two false loads add up to zero, which is all that is checked of the enrolment.
func TestAnUndispatchedHoldersFalseLoopFlowOverloadsNoMembersTie(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, falseMW := range []float64{0, 50000} {
		s := aroundAnOutside(grid.DefaultMarket())
		honest := s.Data
		s.Data = func(interval uint64) []*grid.Region {
			regions := honest(interval)
			gateways := regions[3].Buses[1:]
			gateways[0].LoadMW += falseMW
			gateways[1].LoadMW -= falseMW
			return regions
		}
		s.Settings.PeriodMs = s.Settings.DeadlineMs
		p := handPool{newWorld(traced(s)), t}
		p.unjudged = true // the referee would stop at the prices that the false flow brings
		for _, n := range p.nodes {
			if n != p.agents[3] {
				p.start(n)
			}
		}
		p.reach(1, p.replicas...)
		o := p.outcomeAt(p.replicas[0], 1)
		if !o.Saved() {
			t.Fatal("the interval is refused:", o.Refusal.Reason)
		}
		for _, part := range o.Parts {
			for _, c := range part.Outputs.Constraints {
				if part.Region != 4 && c.Shadow >= s.Settings.Market.LinePriceCap {
					t.Fatalf("with a false loop flow of %g MW, branch %d of region %d is overloaded", falseMW, c.Branch, part.Region)
				}
			}
		}
	}
}
