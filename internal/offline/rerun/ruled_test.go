package rerun

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// A secondFigure gives a holder of pooltest.AlongAnOutside one more thing that the pool rules on.
type secondFigure func(r *grid.Region, mw float64)

func secondNetwork(r *grid.Region, mw float64) {
	r.Outside = append(r.Outside[:1:1], grid.Outside{ID: 12, ExportMW: mw, Gateways: r.Outside[0].Gateways})
	r.Buses[len(r.Buses)-1].ShuntMW = -mw / 3
}

func linkInTheOutside(r *grid.Region, mw float64) {
	link := grid.CaseLink{ID: 1, From: 901, To: 902, InService: true, MaxMW: 100}
	l, share := grid.OutsideLink{Link: link.Between(11, 11), ScheduledMW: mw}, float64(r.ID-2)/2
	l.Ends[1].Shares = []grid.Gateway{{Bus: 100 + r.ID, Share: share}}
	r.OutsideLinks, r.Buses[len(r.Buses)-1].ShuntMW = []grid.OutsideLink{l}, -share*mw
}

// outvoted has region 1 dispatched on the others' 30 MW, and then held while they give laterMW.
// It reruns the second interval.
func outvoted(t *testing.T, give secondFigure, laterMW float64) {
	regions := pooltest.AlongAnOutside(0, 0, 0)
	bid := func(interval uint64, figuresMW ...float64) (bids []*document.Bid) {
		for i, mw := range figuresMW {
			give(regions[i], mw)
		}
		for _, r := range regions {
			bids = append(bids, &document.Bid{Region: r.ID, Interval: interval, Data: r.Clone()})
		}
		return bids
	}
	first := bid(1, 3, 30, 30)
	p := pooltest.NewOn(regions, grid.Market{Penalties: grid.DefaultMarket().Penalties})
	previous := p.Open().Save()
	second := slices.Concat(first[:1], bid(2, 3, laterMW, laterMW)[1:])
	saved := p.Open(1).Save()
	earlier := func(n uint64) (*signed.Outcome, error) { return &p.Record(n).Outcome, nil }
	c, err := NewCase(p.Pool, saved, previous, second, earlier)
	if err != nil {
		t.Fatal(err)
	}
	s, err := c.Solve(t.Context(), func(int, model.Residuals) {})
	if err != nil {
		t.Fatal(err)
	}
	if !s.FromSaved().Same {
		t.Errorf("the rerun differs by %+v", s.FromSaved())
	}
	for _, b := range second[:2] {
		b.Data.Buses[0].LoadMW++
		pooltest.WantError(t, b.Check(p.Pool, saved), "but signed for")
	}
}

func TestAHolderThatWasOutvotedOnOneOfSeveralSchedulesIsRerunExactly(t *testing.T) {
	outvoted(t, secondNetwork, 30)
	outvoted(t, linkInTheOutside, 30)
}

func TestARulingThatHasChangedSinceIsRerunWithNoOlderExports(t *testing.T) {
	outvoted(t, secondNetwork, 45)
	outvoted(t, linkInTheOutside, 45)
}

func TestAScheduleThatOutlastsAllItsHoldersIsRerunExactly(t *testing.T) {
	p := pooltest.NewOn(pooltest.AlongAnOutside(30, 30, 30), grid.DefaultMarket())
	bids := make([]*document.Bid, len(p.Regions))
	play := func(absent ...int) *signed.Outcome {
		saved := p.Open(absent...).Save()
		for i, r := range p.Regions {
			if saved.Head.Covers(r.ID) {
				bids[i] = &document.Bid{Region: r.ID, Interval: saved.Head.Interval, Data: r}
			}
		}
		return saved
	}
	play()
	p.Regions = pooltest.AlongAnOutside(0, 0, 0)
	previous := play(1, 2)
	c, err := NewCase(p.Pool, play(1, 2, 3), previous, bids, func(n uint64) (*signed.Outcome, error) { return &p.Record(n).Outcome, nil })
	if err != nil {
		t.Fatal(err)
	}
	s, err := c.Solve(t.Context(), func(int, model.Residuals) {})
	if err != nil {
		t.Fatal(err)
	}
	if !s.FromSaved().Same {
		t.Errorf("the rerun differs by %+v", s.FromSaved())
	}
}

func TestWhatAScheduleLeavesInAHeldIslandIsRerunExactly(t *testing.T) {
	p := pooltest.NewOn(pooltest.WithAnIslandedGateway(30), grid.Market{})
	previous, bids := p.Open().Save(), []*document.Bid{{Region: 1, Interval: 1, Data: p.Regions[0]}}
	p.Regions = pooltest.WithAnIslandedGateway(0)
	saved := p.Open(1).Save()
	for _, r := range p.Regions[1:] {
		bids = append(bids, &document.Bid{Region: r.ID, Interval: 2, Data: r})
	}
	c, err := NewCase(p.Pool, saved, previous, bids, func(n uint64) (*signed.Outcome, error) { return &p.Record(n).Outcome, nil })
	if err != nil {
		t.Fatal(err)
	}
	s, err := c.Solve(t.Context(), func(int, model.Residuals) {})
	if err != nil {
		t.Fatal(err)
	}
	if want := saved.Parts[0].Curtailed; !s.FromSaved().Same || len(want) == 0 || !slices.Equal(s.Parts[0].Curtailed, want) {
		t.Errorf("the rerun differs by %+v, and lists %v for %v", s.FromSaved(), s.Parts[0].Curtailed, want)
	}
}
