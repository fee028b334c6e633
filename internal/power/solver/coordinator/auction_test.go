package coordinator

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/clearing"
	"tieline.dev/tieline/internal/wire"
)

// crowdedRounds plays a market through its tight hour, with more bids than a shortlist holds.
// Smaller markets list every offer, so their sprints never guess. It returns the last interval's inputs.
func crowdedRounds(t *testing.T) (*testPool, [][]model.Input) {
	p := biddingPool(t)
	p.method.Window = 20
	w, err := synth.Generate(synth.Options{Buses: 6000, Regions: 120, Intervals: 4, Seed: 1, Market: true})
	if err != nil {
		t.Fatal(err)
	}
	w.Market.Contingencies = grid.Contingencies{}
	var iv *interval
	for n := 1; n <= 4; n++ {
		data := w.Regions(n)
		for i, r := range data {
			data[i] = r.Under(w.Market, nil)
		}
		if iv = p.solve(t, data); iv.disclosed() {
			t.Fatalf("interval %d gave up its bids", n)
		}
	}
	if m, _ := p.leader.market(iv.inputs[0]); m.FirstBid[len(m.In)] < clearing.WatchedColumns {
		t.Fatalf("%d bids are too few for this test", m.FirstBid[len(m.In)])
	}
	return p, iv.inputs
}

func TestACrowdedAuctionGivesTheSameBytesOnAnyNumberOfCores(t *testing.T) {
	longtest.Medium(t)
	p, rounds := crowdedRounds(t)
	solve := func(cores int) []byte {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		u, err := NewSolver(p.leader.Penalties).Solve(rounds[0])
		if err != nil || u.Slices[0].Disclose {
			t.Fatalf("a new leader could not clear the bids: %v", err)
		}
		return wire.Encode(u)
	}
	if !bytes.Equal(solve(1), solve(8)) {
		t.Error("the update depends on the number of cores")
	}
}

// The work may run out in an easier market, or while a sprint has not looked at most offers.
func TestACrowdedAuctionStopsAtItsBudgetAndIssuesNothingWrong(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	p, rounds := crowdedRounds(t)
	for budget, cleared := int64(1e6), false; !cleared; budget += budget / 4 {
		leader := NewSolver(p.leader.Penalties)
		m, _ := leader.market(rounds[0])
		if budget > m.AuctionBudget {
			t.Fatal("the usual budget is not enough")
		}
		m.AuctionBudget = budget
		u, err := leader.clear(m)
		if cleared = err == nil; cleared && p.witness.Check(rounds[0], u) != check.Follows {
			t.Errorf("with a budget of %d, the update does not follow", budget)
		}
		if m.Work > budget+2e7 {
			t.Errorf("a budget of %d allowed work of %d", budget, m.Work)
		}
	}
}

// Small markets end long before the stages begin, so here they begin at once. A cap of $30 overloads
// many pairs, which the stages park.
func TestEasierMarketsLeadToTheSameAnswer(t *testing.T) {
	t.Parallel()
	overloaded := 0
	for seed := range uint64(40) {
		iv := biddingPool(t).solve(t, secured(gridtest.RandomMarket(seed, 0), seed, 0, 30))
		in, direct := iv.inputs[iv.final-1], iv.updates[iv.final-1]
		if iv.disclosed() {
			continue
		}
		leader := NewSolver(iv.leader.Penalties)
		for _, start := range []string{"cold", "warm"} {
			m, _ := leader.market(in)
			m.AddSums(model.SumsOfPairs(direct.Pairs, 30))
			m.DirectWork = 0
			staged, err := leader.clear(m)
			if err != nil || !slices.EqualFunc(staged.Slices, direct.Slices, sameSchedule) || apartMW(staged, direct) > mostApartMW {
				t.Errorf("seed %d, from a %s start: %v, or other prices", seed, start, err)
			}
		}
		for _, b := range iv.boundaries {
			overloaded += len(slices.DeleteFunc(b.Listing().Sums, func(s model.BindingSum) bool { return s.OverMW == 0 }))
		}
	}
	if overloaded < 40 {
		t.Errorf("only %d pairs were overloaded", overloaded)
	}
}

func TestAPointThatHasFailedGetsNoTakeBack(t *testing.T) {
	iv := biddingPool(t).solve(t, congested())
	leader := NewSolver(iv.leader.Penalties)
	m, err := leader.market(iv.inputs[iv.final-1])
	if err != nil || m.Factorise() != nil {
		t.Fatal("the last round has no market")
	}
	p := m.NewPoint()
	m.Flow(p)
	before := leader.Worked()
	if u := leader.updateIfSound(m, p); u != nil || !m.BidsMayClose(p) || leader.Worked() != before {
		t.Errorf("a point with no prices took %v, and issued is %v", leader.Worked()-before, u != nil)
	}
}
