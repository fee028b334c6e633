package solve

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
)

// judgeReserves checks the optimality conditions of an outcome, and that its settlements add up to zero.
func judgeReserves(own []*grid.Region, m grid.Market, inForceMW map[int]float64, out Outcome) (gridtest.Dispatch, gridtest.Reserves, error) {
	d, x := gridtest.NewDispatch(), gridtest.NewReserves(m)
	if out.Refusal != nil {
		return d, x, out.Refusal
	}
	requirements, owedPerH, sizePerH := out.Results[0].Boundary.Requirements(), 0.0, 1.0
	for _, c := range requirements {
		x.Shadow[c.Requirement], sizePerH = c.Shadow, sizePerH+c.Shadow
	}
	for i, res := range out.Results {
		o := &res.Outputs
		for _, g := range o.Gens {
			d.MW[g.Gen] = g.MW
		}
		for _, p := range o.Prices {
			d.LMP[p.Bus] = p.LMP
		}
		for _, c := range o.Constraints {
			d.Shadow[c.Branch] = c.Shadow
		}
		for _, v := range o.Shortages {
			d.Shortage[v.Bus] = v.MW
		}
		for _, v := range o.Surpluses {
			d.Surplus[v.Bus] = v.MW
		}
		for _, v := range res.Boundary.Overloads() {
			d.Overload[v.Branch] = v.MW
		}
		for _, a := range o.Awards {
			x.AwardMW[gridtest.Offer{Gen: a.Gen, Product: a.Product}] = a.MW
		}
		for _, obligation := range own[i].Obligations {
			x.RequiredMW[obligation.Requirement] += obligation.MW
		}
		owedPerH += requirements.SettlementPerH(m.ReserveRules, o)
	}
	if math.Abs(owedPerH) > 1e-3+1e-6*sizePerH {
		return d, x, fmt.Errorf("the settlements for reserve add up to %g $/h", owedPerH)
	}
	charged := make([]*grid.Region, len(own))
	for i, r := range own {
		charged[i] = gridtest.InMarket(r, m, inForceMW)
		if err := x.ChargeRooms(r, charged[i], d); err != nil {
			return d, x, err
		}
	}
	return d, x, cmp.Or(x.CheckRequirements(), lossesOf(m, out).Remove(charged, d), gridtest.CheckOptimal(charged, d))
}

func lossesOf(m grid.Market, out Outcome) gridtest.Losses {
	x := gridtest.Losses{Cap: m.LossPriceCap, Parts: map[int]float64{}}
	for _, res := range out.Results {
		for _, island := range res.Boundary.Lost() {
			x.Islands = append(x.Islands, gridtest.IslandLoss(island))
		}
		for _, p := range res.Outputs.Parts {
			x.Parts[p.Bus] = p.Loss
		}
	}
	return x
}

func farthestMW[K comparable](a, b map[K]float64) (mw float64) {
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b)) {
		mw = max(mw, math.Abs(a[key]-b[key]))
	}
	return mw
}

// Offers tie all over these markets, so agreement on the MW shows that no way of solving leaves the leader a choice.
func TestEveryWayOfSolvingGivesTheSameOptimalReserves(t *testing.T) { compareWays(t, false) }

func TestEveryWayOfSolvingGivesTheSameOptimalLosses(t *testing.T) { compareWays(t, true) }

func compareWays(t *testing.T, lossy bool) {
	t.Parallel()
	ways := []Options{{Method: model.Method{Bids: true, Window: 0.04, Relative: true}}, {}, {lead: func(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
		s.Overdue = true
		return s.Solve(in)
	}}}
	for seed := range uint64(longtest.Choose(12, 600)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pools, inForceMW := make([]Pool, len(ways)), map[int]float64(nil)
			for interval := range 3 {
				own := gridtest.RandomMarket(seed, interval)
				m := gridtest.RandomReserves(seed, interval, own)
				if lossy {
					gridtest.RandomPoints(seed, interval, own)
					m.LossPriceCap = own[0].LossPriceCap
				}
				var data []*grid.Region
				for _, r := range own {
					data = append(data, r.Under(m, inForceMW))
				}
				var outputsMW map[int]float64
				var awardsMW map[gridtest.Offer]float64
				for way, options := range ways {
					d, x, err := judgeReserves(own, m, inForceMW, pools[way].Interval(t.Context(), data, options))
					if err != nil {
						t.Fatalf("interval %d, way %d: %v", interval, way, err)
					}
					if way == 0 {
						outputsMW, awardsMW = d.MW, x.AwardMW
					}
					if mw := max(farthestMW(d.MW, outputsMW), farthestMW(x.AwardMW, awardsMW)); mw > gridtest.ToleranceMW {
						t.Errorf("interval %d, way %d is %g MW from the first", interval, way, mw)
					}
				}
				inForceMW = outputsMW
			}
		})
	}
}
