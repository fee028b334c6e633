package figures_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/figures"
	"tieline.dev/tieline/internal/protocol/signed"
)

func reserving() *pooltest.Pool {
	p := pooltest.New(4, 3)
	p.AddReserves()
	p.Open().Save()
	return p
}

// Region 4 is no neighbour of region 2, but is below it in the tree.
func TestWitnessesAndAuditorsCheckTheReservesOfAnAbsentRegion(t *testing.T) {
	p := reserving()
	r, last, run := p.Pool.Current(), p.Latest().Head, p.Open(2).Finish()
	final, request := run.Final(), &dispatch.AuditRequest{Region: 2, Show: dispatch.Surroundings(r, 2)}
	holding, _ := dispatch.NewHolding(p.Pool, r, last, []int{2})
	_, answers := run.Inputs()
	for want, change := range map[string]func(*dispatch.Head, *model.Tally){
		"":                            func(*dispatch.Head, *model.Tally) {},
		"as they were cleared":        func(h *dispatch.Head, _ *model.Tally) { h.Requirements[0].Shadow = 7 },
		"not those that were counted": func(_ *dispatch.Head, t *model.Tally) { t.Own.HeldMW++ },
		"do not add up":               func(_ *dispatch.Head, t *model.Tally) { t.Below.MW++ },
	} {
		reply, opened, d := pooltest.Copy(run.AuditReply(final, request)), dispatch.Neighbourhood{}, pooltest.Copy(final.Draft)
		pooltest.Expect(t, "the audit reply", opened.Take(r, &d.Head, holding, reply, nil), "")
		change(&d.Head, &opened[2].Boundary.Tallies[0])
		pooltest.Expect(t, "the audit", opened.CheckHeld(r, &d.Head, holding, 2, reply.Held), want)
		change(&d.Head, &d.Boundaries[1].Tallies[0])
		pooltest.Expect(t, "the draft", figures.CheckDraft(d, p.Pool, r, last, []dispatch.Held{*reply.Held}, answers), want)
	}
}

func TestAReaderChecksAHeadsRequirements(t *testing.T) {
	p := reserving()
	r, o := p.Pool.Current(), p.Latest()
	for want, change := range map[string]func(*model.Cleared){
		"that the pool does not have": func(c *model.Cleared) { c.Zone = 1 },
		"not negative":                func(c *model.Cleared) { c.Shadow = -1 },
	} {
		head := pooltest.Copy(o.Head)
		change(&head.Requirements[0])
		pooltest.WantError(t, head.Check(r), want)
	}
	head := pooltest.Copy(o.Head)
	head.Requirements[0].MW++
	pooltest.WantError(t, head.CheckSums(r, o.Parts), "not the sum")
}

func TestARegionStatesOnlyTheRoomsOfItsOwnGenerators(t *testing.T) {
	p := reserving()
	run := p.Open()
	rep := run.Alter(0, func(rep *signed.Report) {
		rep.Values.Entries = append(rep.Values.Entries, model.Entry{EntryName: model.EntryName{Kind: model.RoomSum, ID: 2}})
	})
	pooltest.WantError(t, rep.Fits(p.Pool.Current(), run.Equivalents[0]), "not the region's")
}

func TestHeldReservesOutlastNoChangeOfWhatTheirNumbersMean(t *testing.T) {
	type R = *grid.ReserveRules
	for name, c := range map[string]struct {
		keeps  bool
		change func(R)
	}{
		"swapped zones":              {false, func(r R) { slices.Reverse(r.Zones) }},
		"a wider zone in front":      {false, func(r R) { r.Zones = [][]int{{1, 2}, {2}, {1}} }},
		"a zone that loses its unit": {false, func(r R) { r.Zones[0] = []int{99} }},
		"a dropped zone":             {false, func(r R) { r.Zones = r.Zones[:1] }},
		"swapped products":           {false, func(r R) { slices.Reverse(r.Products) }},
		"a dropped product":          {false, func(r R) { r.Products = r.Products[:1] }},
		"newly nested products":      {false, func(r R) { r.Products[1].CountsToward = []int{1} }},
		"another direction":          {false, func(r R) { r.Products[0].Direction = grid.Down }},
		"another time to deliver":    {false, func(r R) { r.Products[0].Minutes++ }},
		"a new zone at the end":      {true, func(r R) { r.Zones = append(r.Zones, []int{1, 2}) }},
		"a new product to serve": {true, func(r R) {
			r.Products = append(r.Products, grid.Product{Direction: grid.Up})
			r.Products[0].CountsToward = []int{3}
		}},
	} {
		p := reserving()
		amend := func(change func(R)) {
			m := p.Pool.Current().Settings.Market
			m.Products, m.Zones = []grid.Product{{Name: "spinning", Direction: grid.Up}, {Name: "standing", Direction: grid.Up}}, [][]int{{1}, {2}}
			change(&m.ReserveRules)
			p.SetMarket(m)
		}
		amend(func(R) {})
		last := p.Open().Save()
		amend(c.change)
		holding, err := dispatch.NewHolding(p.Pool, p.Pool.Current(), last.Head, []int{2})
		if err != nil || holding.Needs(2, last.Last()).Signed == c.keeps {
			t.Errorf("after %s, whether the region is held with no refit should be %v (%v)", name, c.keeps, err)
		}
	}
}
