package coordinator

import (
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/solver/clearing"
)

// A meddler alters its reports for as long as they have bids.
type meddler struct {
	*region.Region
	alter func(*model.Report)
}

func (m meddler) Open(data *grid.Region) (*model.Equivalent, *model.Report, error) {
	e, report, err := m.Region.Open(data)
	return e, m.altered(report), err
}

func (m meddler) Step(round, basedOn uint64, slice *model.Slice) (*model.Report, error) {
	report, err := m.Region.Step(round, basedOn, slice)
	return m.altered(report), err
}

func (m meddler) altered(report *model.Report) *model.Report {
	if report == nil || report.Bids == nil {
		return report
	}
	altered := *report
	m.alter(&altered)
	return &altered
}

func TestBidsThatNeverConvergeGiveWayToACentralSolve(t *testing.T) {
	p, w := biddingPool(t), synthetic(t, 500, 10, 2)
	p.solve(t, w.Regions(1))
	p.hostile = map[int]Optimiser{3: meddler{p.regions[3], func(r *model.Report) {
		if r.Residuals != nil {
			r.Residuals = model.Unmeasured()
		}
	}}}
	iv := p.solve(t, w.Regions(2))
	if !iv.disclosed() || iv.round != model.CentralStep-model.BidStep+1 || len(iv.leftOut) > 0 {
		t.Errorf("it took %d rounds", iv.round)
	}
	p.hostile = nil
	if iv := p.solve(t, w.Regions(2)); !iv.allBid() {
		t.Error("the next interval did not open with bids")
	}
}

func TestBidsThatCannotBeClearedGiveWayToACentralSolve(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	gaveWay := 0
	for seed := range 40 {
		p, data, random := biddingPool(t), awkward(5*seed+3), rand.New(rand.NewPCG(uint64(seed), 0))
		p.solve(t, data)
		id := data[0].ID
		wild := model.Bid{LowMW: -1e7, HighMW: 1e7, Price: gridtest.Wildly(random, 9), Rise: model.TieRise / model.NeutralMW}
		for range model.MaxMonitored {
			wild.ShiftFactors = append(wild.ShiftFactors, gridtest.Wildly(random, 7))
		}
		p.hostile = map[int]Optimiser{id: meddler{p.regions[id], func(r *model.Report) {
			if r.Bids = resend(t, r.Bids); len(r.Bids.Aggregates) > 0 {
				r.Bids.Aggregates[0] = wild
				r.Bids.Aggregates[0].ShiftFactors = wild.ShiftFactors[:len(r.BaseMW)]
			}
		}}}
		if iv := p.solve(t, data); iv.disclosed() && iv.round <= model.CentralStep-model.BidStep {
			gaveWay++
		}
	}
	if gaveWay == 0 {
		t.Error("every market cleared, so nothing was tested")
	}
}

func TestADMMRoundsThatDoNotConvergeGiveWayToBids(t *testing.T) {
	p, w := biddingPool(t), synthetic(t, 500, 10, 2)
	p.method = admm
	p.solve(t, w.Regions(1))
	p.before = func(iv *interval) {
		if r := iv.in[0].Report; r.Bids == nil && r.Residuals != nil {
			r.Residuals = model.Unmeasured()
			r.Residuals.Weighted = 1e50
		}
	}
	if iv := p.solve(t, w.Regions(2)); iv.round <= model.BidStep || iv.disclosed() {
		t.Errorf("it took %d rounds; disclosed: %t", iv.round, iv.disclosed())
	}
}

// Rounds that only repeat a converged one do not count on the clock.
// A pool of ADMM rounds starts with those, and ends with bids.
func TestAPoolOfADMMRoundsCanBeHeldTo200Rounds(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	p, w := biddingPool(t), synthetic(t, 500, 10, 2)
	p.method, p.minRounds = admm, 200
	for n := 1; n <= 2; n++ {
		iv := p.solve(t, w.Regions(n))
		first, last := iv.inputs[0][0].Report, iv.inputs[iv.final-1][0].Report
		if iv.round != 200 || first.Bids != nil || last.Bids == nil || last.Disclosure != nil {
			t.Errorf("interval %d took %d rounds, and ended at step %d", n, iv.round, last.Steps)
		}
	}
}

func TestAnAuctionStopsAtItsBudget(t *testing.T) {
	p, w := biddingPool(t), synthetic(t, 1000, 20, 2)
	p.solve(t, w.Regions(1))
	s := NewSolver(hard)
	m, _ := s.market(p.solve(t, w.Regions(2)).inputs[0])
	m.AuctionBudget = 400_000
	if _, err := s.clear(m); err == nil || m.Work > 2*m.AuctionBudget {
		t.Errorf("it did %d multiplications, and ended with %v", m.Work, err)
	}
}

// A leader's first try starts from the last multipliers, and may use up its budget. Its second,
// or a new leader's only one, starts from nothing. A witness agrees if either is too hard.
func TestAWitnessLetsALeaderGiveWayIfEitherTryFails(t *testing.T) {
	p, w := biddingPool(t), synthetic(t, 2000, 40, 1)
	in := p.warmed(t, w.Regions(1)).inputs[0]
	work := func(warm map[market.RowKey]float64) int64 {
		s := NewSolver(hard)
		m, _ := s.market(in)
		if err := m.Factorise(); err != nil {
			t.Fatal(err)
		}
		clearing.Solve(m, warm, s.factors)
		return m.Work
	}
	good, bad := p.leader.last, map[market.RowKey]float64{}
	m, _ := NewSolver(hard).market(in)
	for _, r := range m.Rows[:100] {
		bad[r.Key] = 1e4
	}
	for _, c := range []struct {
		last   map[market.RowKey]float64
		budget int64 // of which a witness allows itself half
		want   check.Verdict
	}{{good, 2 * work(nil), check.Doubtful}, {good, work(nil) + work(good), check.Follows}, {bad, 2 * work(nil), check.Follows}} {
		s := NewSolver(hard)
		m, _ := s.market(in)
		s.last, m.AuctionBudget = c.last, c.budget
		if got := s.checkRequest(m); got != c.want {
			t.Errorf("with a budget of %d the request %v", c.budget, got)
		}
	}
}
