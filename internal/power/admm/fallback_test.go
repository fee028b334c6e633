package admm

import (
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
)

// A meddler alters its reports for as long as they have bids.
type meddler struct {
	*Region
	alter func(*Report)
}

func (m meddler) Open(data *grid.Region) (*Equivalent, *Report, error) {
	e, report, err := m.Region.Open(data)
	return e, m.altered(report), err
}

func (m meddler) Step(round, basedOn uint64, slice *Slice) (*Report, error) {
	report, err := m.Region.Step(round, basedOn, slice)
	return m.altered(report), err
}

func (m meddler) altered(report *Report) *Report {
	if report == nil || report.Bids == nil {
		return report
	}
	altered := *report
	m.alter(&altered)
	return &altered
}

func TestBidsThatNeverSettleGiveWayToACentralSolve(t *testing.T) {
	p, w := biddingPool(t), synthetic(t, 500, 10, 2)
	p.solve(t, w.Regions(1))
	p.hostile = map[int]Optimiser{3: meddler{p.regions[3], func(r *Report) {
		if r.Residuals != nil {
			r.Residuals = unmeasured()
		}
	}}}
	iv := p.solve(t, w.Regions(2))
	if !iv.disclosed() || iv.round != centralStep-bidStep+1 || len(iv.leftOut) > 0 {
		t.Errorf("it took %d rounds", iv.round)
	}
	p.hostile = nil
	if iv := p.solve(t, w.Regions(2)); !iv.allBid() {
		t.Error("the next interval did not open with bids")
	}
}

func TestBidsThatCannotBeClearedGiveWayToACentralSolve(t *testing.T) {
	gaveWay := 0
	for seed := range 40 {
		p, data, random := biddingPool(t), awkward(5*seed+3), rand.New(rand.NewPCG(uint64(seed), 0))
		p.solve(t, data)
		id := data[0].ID
		wild := Bid{LowMW: -1e7, HighMW: 1e7, Price: gridtest.Wildly(random, 9), Rise: tieRise / neutralMW}
		for range maxWatched {
			wild.Footprint = append(wild.Footprint, gridtest.Wildly(random, 7))
		}
		p.hostile = map[int]Optimiser{id: meddler{p.regions[id], func(r *Report) {
			if r.Bids = resend(t, r.Bids); len(r.Bids.Blocks) > 0 {
				r.Bids.Blocks[0] = wild
				r.Bids.Blocks[0].Footprint = wild.Footprint[:len(r.BaseMW)]
			}
		}}}
		if iv := p.solve(t, data); iv.disclosed() && iv.round <= centralStep-bidStep {
			gaveWay++
		}
	}
	if gaveWay == 0 {
		t.Error("every market cleared, so nothing was tested")
	}
}

func TestPlainRoundsThatDoNotSettleGiveWayToBids(t *testing.T) {
	p, w := biddingPool(t), synthetic(t, 500, 10, 2)
	p.method = Method{}
	p.solve(t, w.Regions(1))
	p.before = func(iv *interval) {
		if r := iv.in[0].Report; r.Bids == nil && r.Residuals != nil {
			r.Residuals = unmeasured()
			r.Residuals.Energy = 1e50
		}
	}
	if iv := p.solve(t, w.Regions(2)); iv.round <= bidStep || iv.disclosed() {
		t.Errorf("it took %d rounds; disclosed: %t", iv.round, iv.disclosed())
	}
}

// Rounds that only repeat a settled one do not count on the clock.
func TestAPoolCanBeHeldTo200PlainRounds(t *testing.T) {
	p, w := biddingPool(t), synthetic(t, 500, 10, 2)
	p.method, p.minRounds = Method{}, 200
	for n := 1; n <= 2; n++ {
		iv := p.solve(t, w.Regions(n))
		if last := iv.inputs[iv.final-1][0].Report; iv.round != 200 || last.Bids != nil || last.Disclosure != nil {
			t.Errorf("interval %d took %d rounds, and ended at step %d", n, iv.round, last.Steps)
		}
	}
}

func TestAnAuctionStopsAtItsBudget(t *testing.T) {
	p, w := biddingPool(t), synthetic(t, 1000, 20, 2)
	p.solve(t, w.Regions(1))
	s := NewSolver(hard)
	m, _ := s.market(p.solve(t, w.Regions(2)).inputs[0])
	m.auctionBudget = 400_000
	if _, err := s.clear(m); err == nil || m.work > 2*m.auctionBudget {
		t.Errorf("it did %d multiplications, and ended with %v", m.work, err)
	}
}

// A leader's first try starts from the last multipliers, and may use up its budget. Its second,
// or a new leader's only one, starts from nothing. A witness agrees if either is too hard.
func TestAWitnessLetsALeaderGiveWayIfEitherTryFails(t *testing.T) {
	p, w := biddingPool(t), synthetic(t, 2000, 40, 1)
	in := p.warmed(t, w.Regions(1)).inputs[0]
	work := func(warm map[rowKey]float64) int64 {
		s := NewSolver(hard)
		m, _ := s.market(in)
		if err := m.factorise(); err != nil {
			t.Fatal(err)
		}
		m.solve(warm, s.factors)
		return m.work
	}
	good, bad := p.leader.last, map[rowKey]float64{}
	m, _ := NewSolver(hard).market(in)
	for _, r := range m.rows[:100] {
		bad[r.key] = 1e4
	}
	for _, c := range []struct {
		last   map[rowKey]float64
		budget int64 // of which a witness allows itself half
		want   Verdict
	}{{good, 2 * work(nil), Doubtful}, {good, work(nil) + work(good), Follows}, {bad, 2 * work(nil), Follows}} {
		s := NewSolver(hard)
		m, _ := s.market(in)
		s.last, m.auctionBudget = c.last, c.budget
		if got := s.checkRequest(m); got != c.want {
			t.Errorf("with a budget of %d the request %v", c.budget, got)
		}
	}
}
