package coordinator

import (
	"cmp"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// Region 2 lists two pairs for line 20, which no outage moves, and gives it a different rating in each. Both are against the
// line's flow, so they do nothing while the region is present. Once it is held they count both ways, and only the second is over.
func TestAStandInThatGivesALineTwoRatingsStopsNoInterval(t *testing.T) {
	data := underPenalties(twinsInARing(1))
	data[1].Buses = append(data[1].Buses, grid.Bus{ID: 20, LoadMW: 50})
	for id := 20; id <= 22; id++ {
		data[1].Lines = append(data[1].Lines, grid.Branch{ID: id, From: 4, To: 20, InService: true, MWPerRad: 1000})
	}
	for _, r := range data {
		r.Contingencies, r.ContingencyPriceCap = grid.Contingencies{All: true}, 2000
	}
	for _, central := range []bool{true, false} {
		p := newTestPool()
		iv := p.solve(t, data)

		claim, outline := *iv.regions[2].Claim(iv.final), data[1].Outline()
		claim.StandIn, claim.Report = resend(t, claim.StandIn), resend(t, claim.Report)
		s := claim.StandIn
		for i, rateMW := range []float64{0, 100, 10} {
			if s.LineLimit(20+i) == nil {
				s.LineLimits = append(s.LineLimits, model.Limit{Branch: 20 + i, LowMW: -1016, HighMW: 984})
			}
			if rateMW > 0 {
				name := contingency.Name{Line: 20, Outage: 20 + i, Reverse: true}
				s.Screened.Pairs = append(s.Screened.Pairs, contingency.OwnPair{Name: name, RateMW: rateMW, Self: 0.5})
			}
		}
		s.Screened.Kept = append(s.Screened.Kept, 20)
		if claim.Report.Note != nil {
			claim.Report.Note.Pairs = s.Screened.Pairs
		}
		basedOn, slice := iv.inputs[iv.final-1][1].Report, &iv.updates[iv.final-1].Slices[1]
		p.standIns[2] = s
		if err := cmp.Or(s.Validate(), claim.Consistent(&outline), region.CheckFollows(claim, basedOn, slice), iv.checkOutages(p.standIns)); err != nil {
			t.Fatal("the region could not leave this stand-in:", err)
		}

		p.absent, p.leader.Overdue, p.witness.Overdue = map[int]bool{2: true}, central, central
		iv, err := p.play(data)
		if err := iv.declined(0, err); err != nil { // the independent check knows nothing of these pairs
			t.Fatalf("in a central solve (%t): %v", central, err)
		}
		if !slices.ContainsFunc(iv.boundaries[2].Listing().Sums, func(s model.BindingSum) bool { return s.Branch == 20 && s.OverMW > 5.9 }) {
			t.Errorf("the overload is not listed: %+v", iv.boundaries[2].Listing())
		}
	}
}

// The search for a region that stands in the way of a central solve may come to hold them all. That market has no fine parts.
func TestPricesCanBeTetheredWhileEveryRegionIsHeld(t *testing.T) {
	p := newTestPool()
	in := p.solve(t, twinsInARing(1)).in
	for i := range in {
		in[i] = model.Input{Region: in[i].Region, StandIn: p.standIns[in[i].Region]}
	}
	m, err := p.leader.market(in)
	if err != nil {
		t.Fatal(err)
	}
	c, err := openCopiesUnder(m, grid.Contingencies{})
	if err != nil {
		t.Fatal(err)
	}
	w := c.whole(m, 1)
	if err := cmp.Or(w.solve(), w.tetherPrices(m, m.NewPoint())); err != nil {
		t.Fatal(err)
	}
}
