package coordinator

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// A drawn day is six intervals of an honest pool. Regions come and go, some with their ties tripped, while the others switch, rerate and
// change their interfaces' limits. The judge is gridtest, which shares no mathematics with the optimiser.

var (
	firstDrawnDay = flag.Uint64("first-day", 0, "the seed of the first drawn day")
	drawnDays     = flag.Uint64("days", 60, "how many days are drawn")
)

// From this day on, some branches have the least and the most reactance that real cases have: 0.00001 to 20 per unit.
const firstSpreadDay = 1_000_000

func spreadReactances(data []*grid.Region, seed uint64) {
	compensated := map[[2]int]bool{}
	each := func(do func(b *grid.Branch, ends [2]int)) {
		for _, r := range data {
			for i, l := range r.Lines {
				do(&r.Lines[i], [2]int{min(l.From, l.To), max(l.From, l.To)})
			}
			for i, t := range r.Ties {
				do(&r.Ties[i].Branch, [2]int{min(t.From, t.To), max(t.From, t.To)})
			}
		}
	}
	each(func(b *grid.Branch, ends [2]int) { compensated[ends] = compensated[ends] || b.MWPerRad < 0 })
	each(func(b *grid.Branch, ends [2]int) {
		if own := rand.New(rand.NewPCG(seed, 1<<50+uint64(b.ID))); !compensated[ends] && b.ShiftMW == 0 && own.IntN(2) == 0 {
			b.MWPerRad = 5 * math.Pow(2e6, own.Float64())
		}
	})
}

// bothEnds makes each tie what its two ends together say, since gridtest asks only one.
func bothEnds(judged []*grid.Region) {
	ties := map[int]grid.Branch{}
	lower := func(a, b float64) float64 {
		if a == 0 || b == 0 {
			return a + b
		}
		return min(a, b)
	}
	for _, r := range judged {
		for _, t := range r.Ties {
			if far, seen := ties[t.ID]; seen {
				t.InService, t.LimitMW, t.EmergencyMW = t.InService && far.InService, lower(t.LimitMW, far.LimitMW), lower(t.EmergencyMW, far.EmergencyMW)
			}
			ties[t.ID] = t.Branch
		}
	}
	for i, r := range judged {
		judged[i] = r.Clone()
		for k, t := range r.Ties {
			judged[i].Ties[k].Branch = ties[t.ID]
		}
	}
}

// drawnInterval has every penalty price but those that missing names, by their bits.
func drawnInterval(seed uint64, interval int, missing int) []*grid.Region {
	data := gridtest.RandomMarket(seed, interval)
	if seed >= firstSpreadDay {
		spreadReactances(data, seed)
	}
	if seed%5 != 0 {
		data = secured(data, seed, interval, data[0].ContingencyPriceCap)
	}
	if seed%3 == 0 {
		gridtest.AddRandomInterfaces(data, seed, interval)
	}
	for _, r := range data {
		for bit, price := range []*float64{&r.ShortagePrice, &r.SurplusPrice, &r.LinePriceCap, &r.ContingencyPriceCap} {
			if missing>>bit&1 == 1 {
				*price = 0
			}
		}
	}
	return data
}

// playDrawnDay returns the first thing that goes wrong.
func playDrawnDay(seed uint64, missing int, tally map[string]int) error {
	random, p := rand.New(rand.NewPCG(seed, 77)), newTestPool()
	p.judge = bothEnds
	for interval := range 6 {
		data, absent := drawnInterval(seed, interval, missing), map[int]bool{}
		for _, r := range data {
			if stays := p.absent[r.ID] && random.IntN(2) == 0; p.standIns[r.ID] != nil && len(absent)+1 < len(data) && (stays || random.IntN(4) == 0) {
				absent[r.ID] = true
			}
		}
		for _, r := range data {
			dark := absent[r.ID] && random.IntN(4) == 0
			for _, neighbour := range data {
				for i, t := range neighbour.Ties {
					if dark && t.Neighbour == r.ID {
						neighbour.Ties[i].InService = false
					}
				}
			}
		}
		central, straggler := random.IntN(5) == 0, data[random.IntN(len(data))].ID*(random.IntN(3)/2)
		p.absent, p.leader.Overdue, p.witness.Overdue = absent, central, central
		p.lateness = func(region int, _ uint64) int {
			if region == straggler {
				return 2
			}
			return 0
		}
		iv, err := p.play(data)
		about := fmt.Sprintf("interval %d (central %v, %d of %d absent, round %d)", interval, iv.disclosed(), len(absent), len(data), iv.round)
		proof, refused := errors.AsType[*model.Infeasible](err)
		switch {
		case err == nil:
			tally["saved"]++
			for id, s := range p.standIns {
				if err := s.Equivalent.Gains(p.regions[id].Lines()).CheckStandIn(s); err != nil && !absent[id] {
					tally["no stand-in"]++
					if !slices.ContainsFunc(s.InjectionsMW, func(mw float64) bool { return mw > 1e5 || mw < -1e5 }) && !slices.ContainsFunc(s.LineLimits, func(l model.Limit) bool { return l.HeldMW() > 1e5 || l.HeldMW() < -1e5 }) {
						return fmt.Errorf("%s: honest region %d may leave no stand-in: %w", about, id, err)
					}
					return nil
				}
			}
		case iv.results != nil && iv.final < iv.round && iv.disclosed(): // the test pool, unlike a replica, went back to a round whose screening had failed
			tally["given up"]++
			return nil
		case !refused:
			return fmt.Errorf("%s: %w", about, err)
		case missing == 0:
			return fmt.Errorf("%s: refused with every penalty price: %w", about, err)
		case !SolverUnder(grid.Market{Penalties: data[0].Penalties, Contingencies: data[0].Contingencies}).CheckInfeasible(iv.in, proof):
			return fmt.Errorf("%s: a witness rejects the proof: %w", about, err)
		default:
			tally["refused"]++
			judged := slices.Clone(data)
			for i, r := range data {
				if absent[r.ID] {
					judged[i] = p.saved.Hold(p.covered[r.ID])
				}
			}
			if bothEnds(judged); gridtest.Feasible(judged) {
				return fmt.Errorf("%s: feasible, but refused: %w", about, err)
			}
		}
	}
	return nil
}

func TestNoDrawnDayIsRefusedWithEveryPenaltyPrice(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	tally := map[string]int{}
	for seed := *firstDrawnDay; seed < *firstDrawnDay+*drawnDays; seed++ {
		if err := playDrawnDay(seed, 0, tally); err != nil {
			t.Errorf("day %d, bids %v, %v", seed, usualMethod.Bids, err)
		}
	}
	t.Log(tally)
}

func TestADrawnDayWithHardLimitsIsRefusedOnlyIfInfeasible(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	tally := map[string]int{}
	for seed := *firstDrawnDay; seed < *firstDrawnDay+*drawnDays; seed++ {
		missing := []int{8, 8, 4, 12, 1, 2, 3, 15}[seed/30%8]
		if err := playDrawnDay(seed, missing, tally); err != nil {
			t.Errorf("day %d, bids %v, without prices %04b, %v", seed, usualMethod.Bids, missing, err)
		}
	}
	t.Log(tally)
}
