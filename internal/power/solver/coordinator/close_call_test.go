package coordinator

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/clearing"
)

// hairMW is too little for a witness to measure.
const hairMW = 1e-12

// pairRelaxationMW is that of a pair in a test pool's interval.
func pairRelaxationMW(line, outage int, factor float64) float64 {
	return new(model.Pricing).Give(model.LeastRelaxationMW(0)).RelaxationMW(line, outage, factor)
}

// tiesInSeries has $20 at bus 1 and $90 at bus 3, and between them two ties whose emergency ratings fill together. The second has so much more room.
func tiesInSeries(roomMW float64) []*grid.Region {
	c := grid.Case{BaseMVA: 100, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 500, C1: 20}, {ID: 2, Bus: 3, InService: true, MaxMW: 500, C1: 90}}}
	c.Buses = []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2}}, {Bus: grid.Bus{ID: 3, LoadMW: 300}}, {Bus: grid.Bus{ID: 4}}}
	for id, ends := range [][2]int{{1, 2}, {2, 3}, {3, 4}, {3, 4}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: id + 1, From: ends[0], To: ends[1], InService: true, ReactancePU: 0.1})
	}
	c.Branches[0].EmergencyMW, c.Branches[1].EmergencyMW = 100-pairRelaxationMW(1, 0, 0), 100+roomMW-pairRelaxationMW(2, 0, 0)
	data := c.Split(map[int]int{1: 1, 2: 2, 3: 3, 4: 4})
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{3}}
	}
	return data
}

// twinOutages has a line of region 1 that is full after the loss of either of two others, which are in series. A load between
// those two evens out their relaxations but for so much, and its price says which pair binds.
func twinOutages(roomMW float64) []*grid.Region {
	c := grid.Case{BaseMVA: 100, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 500, C1: 20}, {ID: 2, Bus: 4, InService: true, MaxMW: 500, C1: 90}}}
	loadMW := pairRelaxationMW(1, 2, 1) - pairRelaxationMW(1, 3, 1) - roomMW
	c.Buses = []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2, LoadMW: loadMW}}, {Bus: grid.Bus{ID: 3}}, {Bus: grid.Bus{ID: 4, LoadMW: 300}}}
	for id, ends := range [][2]int{{1, 3}, {1, 2}, {2, 3}, {3, 4}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: id + 1, From: ends[0], To: ends[1], InService: true, ReactancePU: 0.1})
	}
	c.Branches[0].EmergencyMW = 100
	data := c.Split(map[int]int{1: 1, 2: 1, 3: 1, 4: 2})
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{2, 3}}
	}
	return data
}

// barelyRunning is inSeries with a unit at $50 between the two branches, which runs just so far as the tie has more room.
func barelyRunning(roomMW float64) []*grid.Region {
	data := inSeries(roomMW)
	data[0].Gens = append(data[0].Gens, grid.Gen{ID: 3, Bus: 2, InService: true, MaxMW: 50, C1: 50})
	return data
}

// backwards is inSeries with both branches numbered from their other ends.
func backwards(roomMW float64) []*grid.Region {
	data := inSeries(roomMW)
	for _, b := range []*grid.Branch{&data[0].Lines[0], &data[0].Ties[0].Branch, &data[1].Ties[0].Branch} {
		b.From, b.To = b.To, b.From
	}
	return data
}

func endsCentrally(iv *interval) bool { return iv.updates[iv.final-1].Slices[0].Disclose }

// bidsAllClosed reports whether an interval's newest reports are answers to a round of bids that could make a dispatch.
func bidsAllClosed(iv *interval) bool {
	return !slices.ContainsFunc(iv.in, func(in model.Input) bool { return in.Bids() == nil || !in.Report.Converged() || !in.Report.Closing })
}

// wantNoDispatchOfBids has a witness judge every dispatch that a leader could draft from bids. It returns how many there were.
func wantNoDispatchOfBids(t *testing.T, p *testPool) (drafts *int) {
	drafts = new(int)
	p.before = func(iv *interval) {
		if bidsAllClosed(iv) {
			if *drafts++; SolverUnder(iv.leader.rules()).CheckSecure(iv.in) == nil {
				t.Errorf("a witness would pass a dispatch of round %d", iv.round)
			}
		}
	}
	return drafts
}

func TestACloseCallEndsInTheCentralSolveAndNothingElseDoes(t *testing.T) {
	for name, c := range map[string]struct {
		data         func(roomMW float64) []*grid.Region
		below, above float64 // the price at bus 2, by the sign of the room
	}{
		"two ratings":             {inSeries, 20, 90},
		"two ratings, to→from":    {backwards, 20, 90},
		"two ties' pairs":         {tiesInSeries, 20, 90},
		"a region's own pairs":    {twinOutages, 90, 20},
		"a rating and a unit too": {barelyRunning, 20, 50},
	} {
		t.Run(name, func(t *testing.T) {
			for _, roomMW := range []float64{1e-8, -1e-8, 1e-9, -1e-9, 2e-11, -2e-11, 0} {
				p, isClose := newTestPool(), math.Abs(roomMW) < refusedCallMW
				if isClose {
					wantNoDispatchOfBids(t, p)
				}
				iv, price := p.solve(t, c.data(roomMW)), c.above
				if roomMW < 0 {
					price = c.below
				}
				// Any price between the two is as right, and the central solve gives one of those if the room is next to none.
				if endsCentrally(iv) != isClose || math.Abs(roomMW) >= 1e-9 && math.Abs(iv.dispatch.LMP[2]-price) > 0.01 {
					t.Errorf("with room of %g MW the price is $%.2f, for $%.0f; solved centrally: %t", roomMW, iv.dispatch.LMP[2], price, endsCentrally(iv))
				}
				if m, _ := iv.witness.market(iv.in); !isClose && iv.witness.Check(iv.in, m.Request()) == check.Follows {
					t.Errorf("with room of %g MW, a leader can have the regions' data for the asking", roomMW)
				}
			}
		})
	}
}

func TestAPricedPairWithALargeFactorIsACloseCall(t *testing.T) {
	for _, factor := range []float64{90, 110} {
		p, data := newTestPool(), magnifying(factor)
		data[1].Lines[0].EmergencyMW, data[1].Lines[1].EmergencyMW = 0, 5000
		isClose := factor > contingency.MostRoundedFactor
		if isClose {
			wantNoDispatchOfBids(t, p)
		}
		if iv := p.solve(t, data); endsCentrally(iv) != isClose {
			t.Errorf("with a factor of %g, solved centrally: %t", factor, endsCentrally(iv))
		}
	}
}

// A region's note has the pairs that are nearly full, too.
func TestAPairOfANoteThatHasRoomMakesNoCloseCall(t *testing.T) {
	data := twinOutages(0)
	data[0].Lines[0].EmergencyMW = 300.001
	iv := newTestPool().solve(t, data)
	if pairs := iv.standIns[1].Screened.Pairs; len(pairs) == 0 || endsCentrally(iv) {
		t.Errorf("the note has %v; solved centrally: %t", pairs, endsCentrally(iv))
	}
}

// lying has a pool's leader issue another round than it should, whenever a witness accepts that. It returns how many it issued.
func lying(p *testPool, lie func(iv *interval, truth *model.Update) *model.Update) (lies *int) {
	lies = new(int)
	p.observe = func(iv *interval, u *model.Update) {
		if u.Slices[0].Disclose {
			return
		}
		if other := lie(iv, u); other != nil && SolverUnder(iv.leader.rules()).Check(iv.in, other) == check.Follows {
			*u = *other
			*lies++
		}
	}
	return lies
}

func TestALeaderThatSharesAPriceBetweenTwinsHasNoDispatch(t *testing.T) {
	for _, share := range []float64{1e-12, 0.5, 1} { // that the tighter gives up
		p := biddingPool(t)
		lies := lying(p, func(iv *interval, truth *model.Update) *model.Update {
			m, _ := NewSolver(hard).market(iv.in)
			point, _ := check.Measure(m, truth)
			line, monitored := m.BranchRows()[1]
			if !monitored || !m.BidsMayClose(point) || m.Factorise() != nil {
				return nil
			}
			tie := m.BranchRows()[2]
			total := point.Multiplier(line).Plus(point.Multiplier(tie))
			point.SetMultiplier(0, point.Multiplier(0).Plus(point.Multiplier(line)).Minus(total.Times(share))) // bus 2 is the root
			point.SetMultiplier(line, total.Times(share))
			point.SetMultiplier(tie, total.Minus(total.Times(share)))
			m.Reprice(point)
			return clearing.Update(m, point)
		})
		drafts := wantNoDispatchOfBids(t, p)
		if iv := p.solve(t, inSeries(0)); *lies == 0 || *drafts == 0 || !endsCentrally(iv) {
			t.Errorf("with a share of %g, %d lies and %d drafts; solved centrally: %t", share, *lies, *drafts, endsCentrally(iv))
		}
	}
}

func TestALeaderThatLeavesTheTighterOfTwinsOutHasNoDispatch(t *testing.T) {
	ring := twinsInARing(1) // in which nothing then has the tighter line monitored
	ring[1].Lines[1].EmergencyMW += hairMW - 1e-8
	for looser, data := range map[contingency.Name][]*grid.Region{{Line: 2, Outage: 3}: tiesInSeries(hairMW), {Line: 5, Outage: 1}: ring} {
		p := biddingPool(t)
		lies := lying(p, func(iv *interval, truth *model.Update) *model.Update {
			s := SolverUnder(iv.leader.rules())
			pairs, _ := s.Pairs(iv.in, looser)
			u, _ := s.SolveWith(iv.in, pairs)
			return u
		})
		drafts := wantNoDispatchOfBids(t, p)
		if iv := p.solve(t, data); *lies == 0 || *drafts == 0 || !endsCentrally(iv) {
			t.Errorf("with only %+v, %d lies and %d drafts; solved centrally: %t", looser, *lies, *drafts, endsCentrally(iv))
		}
	}
}

// The rounds that a pool is held to are cheaper with bids than with the regions' data.
func TestTheCentralSolveOfACloseCallWaitsForTheRoundsThatAreOwed(t *testing.T) {
	p := biddingPool(t)
	p.minRounds = 20
	p.before = func(iv *interval) {
		for i := range iv.in {
			iv.in[i].Early = iv.round+1 < p.minRounds
		}
	}
	if iv := p.solve(t, inSeries(hairMW)); !endsCentrally(iv) || iv.updates[p.minRounds-2].Slices[0].Disclose {
		t.Errorf("it ended in round %d; solved centrally: %t", iv.final, endsCentrally(iv))
	}
}
