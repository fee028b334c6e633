package rerun

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/publish/document"
)

// An undispatched region lists no link. The test pool has none such, and ramps no link, so both are imitated.
func TestALinkThatTheDispatchBeforeDidNotListIsRerunFromZero(t *testing.T) {
	regions := twoRings()
	link := &regions[1].Links[0]
	link.MaxMW = 5
	p := pooltest.NewOn(regions, grid.DefaultMarket())
	previous := p.Open().Save()
	saved := p.Open().Save()
	previous.Parts[1].Listing.HVDC = nil
	link.MaxMW, link.Ramp = 30, 1

	var bids []*document.Bid
	for _, r := range regions {
		bids = append(bids, &document.Bid{Region: r.ID, Interval: saved.Last(), Data: r})
	}
	c, err := NewCase(p.Pool, saved, previous, bids, nil)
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
