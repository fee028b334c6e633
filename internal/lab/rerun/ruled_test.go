package rerun

import (
	"slices"
	"strings"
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
// It returns each interval's exports, and what reruns the second.
func outvoted(t *testing.T, give secondFigure, laterMW float64) (first, second []*document.Bid, rerun func(...[]*document.Bid) error) {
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
	first = bid(1, 3, 30, 30)
	p := pooltest.NewOn(regions, grid.Market{Penalties: grid.DefaultMarket().Penalties})
	previous := p.Open().Save()
	second = slices.Concat(first[:1], bid(2, 3, laterMW, laterMW)[1:])
	saved := p.Open(1).Save()
	return first, second, func(bids ...[]*document.Bid) error {
		earlier := func(n uint64) (*signed.Outcome, error) { return &p.Record(n).Outcome, nil }
		c, err := NewCase(p.Pool, saved, previous, slices.Concat(bids...), earlier)
		if err != nil {
			return err
		}
		s, err := c.Solve(t.Context(), func(int, model.Residuals) {})
		if err == nil && !s.FromSaved().Same {
			t.Errorf("the rerun differs by %+v", s.FromSaved())
		}
		return err
	}
}

func TestAHolderThatWasOutvotedOnOneOfSeveralSchedulesIsRerunExactly(t *testing.T) {
	for _, figure := range []secondFigure{secondNetwork, linkInTheOutside} {
		_, second, rerun := outvoted(t, figure, 30)
		if err := rerun(second); err != nil {
			t.Error(err)
		}
	}
}

func TestARulingThatHasChangedSinceIsTakenFromTheExportsOfItsInterval(t *testing.T) {
	for _, figure := range []secondFigure{secondNetwork, linkInTheOutside} {
		first, second, rerun := outvoted(t, figure, 45)
		if err := rerun(second); err == nil || !strings.Contains(err.Error(), "give the export of interval 1") {
			t.Errorf("without those exports: %v", err)
		}
		if err := rerun(second, first[1:3]); err != nil {
			t.Error(err)
		}
		first[1].Commitment[0]++
		if err := rerun(second, first[1:3]); err == nil || !strings.Contains(err.Error(), "region 2's export") {
			t.Errorf("with one that was not signed: %v", err)
		}
	}
}
