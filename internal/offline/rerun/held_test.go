package rerun

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// twoRings are islands that a link joins. Region 2 has a line and two ties in each, whose points are far from their flows.
func twoRings() []*grid.Region {
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	for ring := range 2 {
		for k, region := range []int{1, 2, 2, 3, 4} {
			bus := 5*ring + k + 1
			c.Buses, regionOf[bus] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus, LoadMW: 100}}), region
			c.Gens = append(c.Gens, grid.Gen{ID: bus, Bus: bus, InService: true, MaxMW: 600, C1: float64(20 + 2*bus), C2: 0.01})
			c.Branches = append(c.Branches, grid.CaseBranch{ID: bus, From: bus, To: 5*ring + (k+1)%5 + 1, InService: true, ReactancePU: 0.05, ResistancePU: 0.01})
		}
	}
	c.Links = []grid.CaseLink{{ID: 1, From: 2, To: 8, InService: true, MaxMW: 30, Loss0MW: 1, Loss1: 0.02}}
	regions := c.Split(regionOf)
	for _, r := range regions {
		for id := range c.Branches {
			if b := r.Branch(id + 1); b != nil {
				b.PointMW = float64(200 - 15*id)
			}
		}
	}
	return regions
}

func TestARegionThatIsHeldInSeveralLossyIslandsIsRerunExactly(t *testing.T) {
	for _, openedAtFirst := range []bool{false, true} {
		regions, market := twoRings(), grid.Market{Penalties: grid.DefaultMarket().Penalties}
		market.LossPriceCap = 10000
		p := pooltest.NewOn(regions, market)
		regions[2].Branch(3).InService = !openedAtFirst
		p.Open().Save()
		regions[2].Branch(3).InService = true
		previous := p.Open(2).Save()
		saved := p.Open(2).Save()
		checkRerun(t, p, saved, previous)
	}
}

func TestARegionThatIsHeldAcrossAChangeOfMarketIsRerunExactly(t *testing.T) {
	regions, lossless := twoRings(), grid.Market{Penalties: grid.DefaultMarket().Penalties}
	lossy := lossless
	lossy.LossPriceCap = 10000
	p := pooltest.NewOn(regions, lossy)
	previous := p.Open().Save()
	p.SetMarket(lossless)
	saved := p.Open(2).Save()

	var bids []*document.Bid
	for i, r := range regions {
		bids = append(bids, &document.Bid{Region: r.ID, Interval: saved.Parts[i].Covered, Data: r})
	}
	c, err := NewCase(p.Pool, saved, previous, bids, func(n uint64) (*signed.Outcome, error) { return &p.Record(n).Outcome, nil })
	if err != nil {
		t.Fatal(err)
	}
	s, err := c.Solve(t.Context(), func(int, model.Residuals) {})
	if err != nil {
		t.Fatal(err)
	}
	if d := s.FromSaved(); !d.Same {
		t.Errorf("the rerun differs by %+v", d)
	}
}

func TestAHolderThatIsHeldOnAnotherScheduleThanItBidIsRerunExactly(t *testing.T) {
	regions, market := pooltest.AlongAnOutside(3, 30, 30), grid.Market{Penalties: grid.DefaultMarket().Penalties}
	market.LossPriceCap = 10000
	for _, r := range regions {
		r.Lines[0].Resistance, r.Lines[0].PointMW = 0.001, 20
	}
	p := pooltest.NewOn(regions, market)
	previous := p.Open().Save()
	checkRerun(t, p, p.Open(1).Save(), previous)
}

func checkRerun(t *testing.T, p *pooltest.Pool, saved, previous *signed.Outcome) {
	t.Helper()
	var bids []*document.Bid
	for i, r := range p.Regions {
		bids = append(bids, &document.Bid{Region: r.ID, Interval: saved.Parts[i].Covered, Data: r})
	}
	c, err := NewCase(p.Pool, saved, previous, bids, func(n uint64) (*signed.Outcome, error) { return &p.Record(n).Outcome, nil })
	if err != nil {
		t.Fatal(err)
	}
	s, err := c.Solve(t.Context(), func(int, model.Residuals) {})
	if err != nil {
		t.Fatal(err)
	}
	if d := s.FromSaved(); !d.Same {
		t.Errorf("the rerun differs by %+v", d)
	}
}
