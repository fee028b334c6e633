package admm

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/grid"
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

func (iv *interval) requests() (plain, disclose int) {
	return slices.IndexFunc(iv.updates, func(u *Update) bool { return u.Slices[0].Plain }) + 1,
		slices.IndexFunc(iv.updates, func(u *Update) bool { return u.Slices[0].Disclose }) + 1
}

func TestBidsThatNeverSettleGiveWayToPlainRounds(t *testing.T) {
	p, w := biddingPool(t), synthetic(t, 500, 10, 2)
	p.solve(t, w.Regions(1))
	p.hostile = map[int]Optimiser{3: meddler{p.regions[3], func(r *Report) {
		if r.Residuals != nil {
			r.Residuals = unmeasured()
		}
	}}}
	iv := p.solve(t, w.Regions(2))
	if plain, disclose := iv.requests(); plain != biddingSteps+1 || disclose != 0 || len(iv.leftOut) > 0 {
		t.Errorf("plain rounds were asked for in round %d, and the data in round %d", plain, disclose)
	}
	p.hostile = nil
	if iv := p.solve(t, w.Regions(2)); !iv.allBid() {
		t.Error("the next interval did not open with bids")
	}
}

func TestBidsThatCannotBeClearedGiveWayToPlainRounds(t *testing.T) {
	fellBack := 0
	for seed := range 40 {
		p, data, random := biddingPool(t), awkward(5*seed+3), rand.New(rand.NewPCG(uint64(seed), 0))
		p.solve(t, data)
		id := data[0].ID
		wild := Bid{LowMW: -1e7, HighMW: 1e7, Price: wildly(random, 9), Rise: tieRise / neutralMW}
		for range maxWatched {
			wild.Footprint = append(wild.Footprint, wildly(random, 7))
		}
		p.hostile = map[int]Optimiser{id: meddler{p.regions[id], func(r *Report) {
			if r.Bids = resend(t, r.Bids); len(r.Bids.Blocks) > 0 {
				r.Bids.Blocks[0] = wild
				r.Bids.Blocks[0].Footprint = wild.Footprint[:len(r.BaseMW)]
			}
		}}}
		iv := p.solve(t, data)
		plain, disclose := iv.requests()
		if disclose != 0 {
			t.Errorf("seed %d: the data was asked for in round %d", seed, disclose)
		}
		if plain > 0 && plain <= biddingSteps {
			fellBack++
			if m, _ := NewSolver(hard).market(iv.inputs[plain-1]); NewSolver(hard).Check(m.in, m.request(true)) != Doubtful {
				t.Errorf("seed %d: the leader could have asked for the data without trying plain rounds", seed)
			}
		}
	}
	if fellBack == 0 {
		t.Error("every market cleared, so nothing was tested")
	}
}

func TestALeaderCannotEndTheBidsWithoutCause(t *testing.T) {
	iv := biddingPool(t).warmed(t, congested())
	bids, plain := iv.inputs[0], newTestPool().solve(t, congested()).inputs[0]
	disclosing := slices.Clone(bids)
	disclosing[0].Report = &Report{BaseMW: make([]float64, 2), Eps: coldEps, Disclosure: &Disclosure{*congested()[0]}}
	request := func(in []Input, disclose bool) *Update {
		m, _ := NewSolver(hard).market(in)
		return m.request(disclose)
	}
	priced := request(bids, false)
	priced.Slices[0].Prices[0] = 1
	for name, c := range map[string]struct {
		in      []Input
		u       *Update
		overdue bool
		want    Verdict
	}{
		"plain rounds":                 {bids, request(bids, false), false, Doubtful},
		"the data":                     {bids, request(bids, true), false, Doubtful},
		"plain rounds, when overdue":   {bids, request(bids, false), true, Follows},
		"the data, when overdue":       {bids, request(bids, true), true, Follows},
		"plain rounds, with a price":   {bids, priced, true, Contradicts},
		"plain rounds, in plain ones":  {plain, request(plain, false), true, Contradicts},
		"plain rounds, after the data": {disclosing, request(disclosing, false), true, Contradicts},
	} {
		if got := (&Solver{Overdue: c.overdue}).Check(c.in, c.u); got != c.want {
			t.Errorf("a request for %s %v", name, got)
		}
	}
	// Where only plain rounds are due, the regions' data stays their own.
	stuck := slices.Clone(bids)
	for i := range stuck {
		stuck[i].Report = resend(t, stuck[i].Report)
		stuck[i].Report.Steps = biddingSteps
	}
	if NewSolver(hard).Check(stuck, request(stuck, false)) != Follows || NewSolver(hard).Check(stuck, request(stuck, true)) != Doubtful {
		t.Error("after many steps with bids, plain rounds and only those are due")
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

// A wrong factor would only slow an auction down, so no other test would notice.
func TestAKeptFactorIsThatOfTheNextMarket(t *testing.T) {
	p, w := biddingPool(t), synthetic(t, 2000, 40, 6)
	p.observe = func(iv *interval, _ *Update) {
		kept := iv.leader.factors.kept
		if kept == nil {
			return
		}
		for i, row := range kept.factor {
			for j := range i + 1 {
				want, size := 0.0, 1.0
				for _, o := range kept.marginal {
					want, size = want+o.slope*o.column[i]*o.column[j], size+o.slope
				}
				wantNear(t, "the response", dot(kept.factor[j], row), want, 1e-3+1e-12*size)
			}
		}
	}
	for n := 1; n <= 6; n++ {
		p.solve(t, w.Regions(n))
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
		if got := s.checkRequest(m, m.request(false)); got != c.want {
			t.Errorf("with a budget of %d the request %v", c.budget, got)
		}
	}
}
