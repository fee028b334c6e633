package dispatch_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

func TestNoStandInOpensWithInsaneInputsOrCosts(t *testing.T) {
	signed := signThenLeave(t, firstFile(withSpares), grid.Inputs{}, false).standIn
	type G = *model.Given
	for _, c := range []struct {
		want  string
		alter func(G)
	}{
		{"", func(g G) { g.Closed, g.RateA, g.RateC = []byte{255}, []byte{255}, []byte{255} }},
		{"more lines", func(g G) { g.Closed = []byte{0, 1} }},
		{"more lines", func(g G) { g.RateA = []byte{0, 1} }},
		{"more lines", func(g G) { g.RateC = []byte{0, 1} }},
		{"ascending", func(g G) { g.Rest.Outages = []grid.Outage{{Branch: 6}, {Branch: 6}} }},
		{"ascending", func(g G) { g.Rest.Ratings = []grid.Rating{{Branch: 6}, {Branch: 2}} }},
		{"ascending", func(g G) { g.Rest.Interfaces = []grid.InterfaceLimit{{Interface: 1}, {Interface: 1}} }},
		{"rate_a", func(g G) { g.Rest.Ratings = rateA(6, -1).Ratings }},
		{"rate_c", func(g G) { g.Rest.Ratings = []grid.Rating{{Branch: 6, RateC: new(1e30)}} }},
		{"above max_mw", func(g G) { g.Rest.Interfaces = bounded(1, 5, 4).Interfaces }},
	} {
		f := pooltest.Copy(signed)
		c.alter(&f.Given)
		pooltest.Expect(t, "opening", pooltest.ErrorOf(interior.Open(pooltest.Copy(f))), c.want)
		pooltest.Expect(t, "thawing", pooltest.ErrorOf(interior.Thaw(pooltest.Copy(f))), c.want)
	}
	for _, costs := range [][]float64{{1e90}, make([]float64, grid.MaxProducts+1)} {
		f := pooltest.Copy(signed)
		f.AwardsPerH = costs
		pooltest.WantError(t, pooltest.ErrorOf(interior.Open(f)), "sane cost")
	}
}

func TestAStandInListsInputsOnlyForItsRegionsBranches(t *testing.T) {
	territory := pool.TerritoryOf(firstFile(nil))
	for branch, own := range map[int]bool{6: true, 12: true, 1: false, 999: false} {
		for _, g := range []grid.Given{{Outages: status(branch, false).Outages}, {Ratings: rateA(branch, 5).Ratings}} {
			if dispatch.OwnInputs(&territory, &model.Given{Rest: g}) != own {
				t.Errorf("%+v is misjudged", g)
			}
		}
	}
}

func TestAFeedThatStatesEveryLineAddsThreeBitsForEach(t *testing.T) {
	const lines = 4000
	f, in := &model.Frozen{Wiring: new(model.Wiring)}, grid.Inputs{}
	for id := 1; id <= lines; id++ {
		mw := 100 + float64(id)/7
		f.Wiring.Lines = append(f.Wiring.Lines, grid.Branch{ID: id, InService: true})
		f.LineRatings = append(f.LineRatings, model.Rating{LimitMW: mw, EmergencyMW: mw + 1})
		in.Outages = append(in.Outages, grid.Outage{Branch: id, InService: true})
		in.Ratings = append(in.Ratings, grid.Rating{Branch: id, RateA: &mw, RateC: new(mw + 1)})
	}
	f.SetGiven(grid.Given{}.With(in))
	if size := len(wire.Encode(&f.Given)); size > 3*lines/8+16 {
		t.Errorf("they take %d bytes", size)
	}
	sameRating := func(a, b grid.Rating) bool {
		return a.Branch == b.Branch && *a.RateA == *b.RateA && *a.RateC == *b.RateC
	}
	if all := f.AllGiven(); !slices.Equal(all.Outages, in.Outages) || !slices.EqualFunc(all.Ratings, in.Ratings, sameRating) {
		t.Error("other inputs come back")
	}
}

// The new file can be held by itself. With the signed outage, its weak line would be all that joins two boundary buses.
func TestARegionWhoseInputsCannotBeHeldOnItsNewFileIsUndispatchedAndKeepsItsStarts(t *testing.T) {
	p := pooltest.NewOn(pooltest.Regions(4, 4), grid.Market{Penalties: grid.DefaultMarket().Penalties, RampMinutes: 5})
	file := edited(p.Regions[1], newLine(6, 10))
	p.Regions[1] = file
	p.EnrolStandIn(2)
	p.Regions[1], _ = file.With(status(200, false))
	was := p.Open().Save().Parts[1]
	p.Regions[1] = edited(file, func(r *grid.Region) { r.Branch(6).MWPerRad = 1e-4 })
	key := p.EnrolStandIn(2)
	pooltest.Expect(t, "the file", pooltest.ErrorOf(dispatch.CheckEnrolled(p.Pool.Current(), 2, key)), "")
	g, held, part := refitted(t, p, key)
	if part.Covered != 0 || len(part.Outputs.Gens) > 0 || !slices.Equal(part.Starts, model.Starts(was.Outputs.Gens)) {
		t.Errorf("its part is %+v", part)
	}
	part.Covered = was.Covered
	pooltest.WantError(t, open(g, held, part), notAsSigned)

	part, standIn, _ := g.RefitUnchecked(was, held.Basis)
	held.StandIn = *standIn
	pooltest.WantError(t, open(g, held, part), "far too much reactance")
}

func TestAStandInFromBeforeFormat5IsHeldAsSignedWhateverItsNewFileSays(t *testing.T) {
	file := firstFile(withSpares)
	a := signThenLeave(t, file, grid.Inputs{Outages: status(200, false).Outages, Ratings: rateA(6, 20).Ratings,
		Interfaces: bounded(1, -700, 800).Interfaces}, false)
	a.standIn.Given, a.standIn.Unmarked = model.Given{}, true
	for _, mw := range []float64{500, 600} {
		a.enrol(edited(file, all(rated(2, mw), sum(-5, 5, 6))))
		held := a.refit(t)
		if held.Branch(200) != nil || held.Branch(6).LimitMW != 20 || held.Branch(2).LimitMW != 900 || held.Interfaces[0].MaxMW != 800 {
			t.Errorf("it is held on %+v", held)
		}
	}
}
