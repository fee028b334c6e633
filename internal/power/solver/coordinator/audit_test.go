package coordinator

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
)

// One region's report or equivalent is hostile, but valid. Whatever an honest
// leader then issues, a new witness must find that it follows.
func TestAuditHostileReportNeverFramesTheLeader(t *testing.T) {
	var rounds [][]model.Input
	for i := range 4 {
		p := newTestPool()
		p.before = func(iv *interval) { rounds = append(rounds, slices.Clone(iv.in)) }
		p.solve(t, synthetic(t, 100+40*i, 4+i, 1).Regions(1))
	}
	rng, leader := rand.New(rand.NewPCG(1, 1)), NewSolver(hard)
	wild := func(digits float64) float64 {
		return float64(1-2*rng.IntN(2)) * math.Pow(10, digits*(2*rng.Float64()-1))
	}
	counts := map[string]int{}
	for start := time.Now(); time.Since(start) < longtest.Choose(4*time.Second, 40*time.Second); {
		in := slices.Clone(rounds[rng.IntN(len(rounds))])
		x := &in[rng.IntN(len(in))]
		r, e := resend(t, x.Report), resend(t, x.Equivalent)
		for range 1 + rng.IntN(5) {
			switch k := rng.IntN(9); {
			case k == 0:
				r.BaseMW[rng.IntN(len(r.BaseMW))] = wild(18)
			case k == 1 && len(r.Slopes) > 0:
				row := r.Slopes[rng.IntN(len(r.Slopes))]
				row[rng.IntN(len(row))] = wild(9)
			case k == 2 && len(e.Links) > 0:
				e.Links[rng.IntN(len(e.Links))].Weight = wild(12)
			case k == 3:
				r.Ratings.Ties[rng.IntN(len(e.Ties))].LimitMW = math.Abs(wild(12))
			case k == 4:
				e.Ties[rng.IntN(len(e.Ties))].InService = false
			case k == 5 && len(e.Buses) > 1:
				low, w := wild(12), wild(11)
				r.Monitored = append(r.Monitored, model.Limit{Branch: 1 + rng.IntN(3), LowMW: low, HighMW: low + math.Abs(wild(12)), Terms: []model.Term{{0, w}, {1, -w}}})
				r.BaseMW = append(r.BaseMW, wild(6))
			case k == 6:
				r.Slopes = nil
			case k == 7 && r.Residuals != nil:
				r.Residuals.Weighted, r.SlopeScale = math.Abs(wild(60)), math.Abs(wild(60))
			case k == 8: // as after some rounds of runaway prices
				peak := math.Abs(wild(11))
				for i := range in {
					in[i].Report = resend(t, in[i].Report)
					in[i].Report.LargestMultiplier = peak
				}
			}
		}
		if x.Report, x.Equivalent = r, e; e.Validate() != nil || region.ValidateReport(r, e) != nil {
			continue
		}
		u, err := leader.Solve(in)
		if err != nil {
			counts["no update"]++
			continue
		}
		counts[NewSolver(hard).Check(in, resend(t, u)).String()]++
	}
	if t.Log(counts); counts["contradicts"]+counts["doubtful"] > 0 {
		t.Error("an honest update does not follow")
	}
}

// How far can every price be raised, with outputs unchanged, before some region
// will not sign? That is what the tolerance leaves to compromised replicas.
func TestAuditWhatTheToleranceIsWorth(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	data := synthetic(t, 9000, 40, 1).Regions(1)
	iv := newTestPool().solve(t, data)
	signed := func(shift float64) bool {
		results, boundaries := map[int]*model.Result{}, map[int]*model.Boundary{}
		for _, d := range data {
			n, res := iv.regions[d.ID].Network, resend(t, iv.results[d.ID])
			for i := range res.Boundary.Prices {
				res.Boundary.Prices[i] += shift
			}
			var lines []int
			var shadows []float64
			for _, c := range res.Boundary.Binding {
				l, _ := n.Line(c.Branch)
				lines, shadows = append(lines, l), append(shadows, c.Shadow)
			}
			res.Outputs = interior.Publish(d, n, interior.InjectedMW(&res.Outputs), n.Prices(res.Boundary.Prices, lines, shadows), &res.Boundary)
			results[d.ID], boundaries[d.ID] = res, &res.Boundary
		}
		for _, d := range data {
			if check.Result(d, results[d.ID], boundaries) != nil {
				return false
			}
		}
		return true
	}
	low, high, loadMW := 0.0, 0.01, 0.0
	for range 14 {
		if middle := (low + high) / 2; signed(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	for _, res := range iv.results {
		loadMW += res.Outputs.LoadMW
	}
	if t.Logf("%.2g $/MWh on %.0f MW: %.2f $/h", low, loadMW, low*loadMW); low > 1e-4 {
		t.Error("a region signs prices that are over 0.0001 $/MWh off")
	}
}
