package dispatch_test

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

const (
	notAsSigned = "not held as it last signed"
	// allElseIsRight is what Open finds last, if it is given no boundary values.
	allElseIsRight = "the boundary values are not the stand-in's"
)

// open sends what shows a part through the wire, and has an auditor check it.
func open(g *dispatch.Holding, held dispatch.Held, part dispatch.Part) error {
	sent := pooltest.Copy(&dispatch.AuditReply{Held: &held}).Held
	return pooltest.ErrorOf(sent.Open(g, &dispatch.Inclusion{Leaf: part.Leaf()}))
}

// refitted returns region 2's part after an amendment, and what shows it.
func refitted(t *testing.T, p *pooltest.Pool, key pool.Hash) (*dispatch.Holding, dispatch.Held, dispatch.Part) {
	t.Helper()
	var head *dispatch.Head
	kept, held := dispatch.Part{Region: 2}, dispatch.Held{Basis: &dispatch.Basis{Key: key}}
	if last := p.Latest(); last != nil {
		head, kept, held.Basis.Signed = last.Head, last.Parts[1], p.StandIns(last)[1]
		held.Before, held.Path, held.Outputs = kept.Leaf(), dispatch.PartsTree(last.Parts).Path(1), kept.Outputs
	}
	g, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), head, []int{2})
	part, standIn, err := g.Refit(kept, held.Basis)
	if err != nil {
		t.Fatal(err)
	}
	held.StandIn = *standIn
	pooltest.WantError(t, open(g, held, part), allElseIsRight)
	return g, held, part
}

func TestALeaderHasNoSayInTheStandInOfALateFounder(t *testing.T) {
	p := pooltest.New(4, 3)
	key := p.EnrolStandIn(2)
	g, held, part := refitted(t, p, key)
	empty := dispatch.Held{StandIn: model.EmptyStandIn(2).Frozen}
	for _, basis := range []*dispatch.Basis{nil, {}, {Key: pool.Hash{1}}, {Key: key}} {
		empty.Basis = basis
		pooltest.WantError(t, open(g, empty, dispatch.Undispatched(2)), notAsSigned)
	}
	withPast := held
	withPast.Past = new(dispatch.Undispatched(2))
	pooltest.WantError(t, open(g, withPast, part), notAsSigned)
	part.Outputs.LoadMW++
	pooltest.WantError(t, open(g, held, part), notAsSigned)
}

func TestAnUndispatchedRegionImportsOnlyWhatItCannotMake(t *testing.T) {
	for _, c := range []struct {
		mostMW, importMW float64
		tied             bool
	}{{200, 0, true}, {12, 18, true}, {12, 0, false}} {
		p := pooltest.New(4, 3)
		own := p.Regions[1]
		own.Gens[0].MaxMW, own.Ties[0].InService, own.Ties[1].InService = c.mostMW, c.tied, c.tied
		_, _, part := refitted(t, p, p.EnrolStandIn(2))
		if part.Outputs.LoadMW != c.importMW {
			t.Errorf("in the case %+v it imports %g MW", c, part.Outputs.LoadMW)
		}
		o := p.NextDispatch(2)
		o.Parts[1] = part
		o.Head.Parts = dispatch.PartsTree(o.Parts).Root()
		pooltest.Expect(t, "a reader", o.Head.CheckParts(p.Pool.Current(), o.Parts), "")
	}
}

func TestALeaderHasNoSayInARefittedStandIn(t *testing.T) {
	p := pooltest.New(4, 3)
	p.Regions[1].Lines[0].EmergencyMW = 77
	key := p.EnrolStandIn(2)
	last := p.Open().Save()
	p.SetMarket(grid.Market{Contingencies: grid.Contingencies{All: true}})
	g, held, part := refitted(t, p, key)
	signed := held.Basis.Signed
	near := func(a, b float64) bool { return math.Abs(a-b) < 1e-9 }
	if s := held.StandIn; !s.Wiring.Screened || s.LineRatings[0].EmergencyMW != 77 || !slices.EqualFunc(s.InjectionsMW, signed.InjectionsMW, near) {
		t.Errorf("the stand-in has the ratings %v and the injections %v", s.LineRatings, s.InjectionsMW)
	}

	stale := held
	stale.StandIn, stale.Basis = *signed, nil
	pooltest.WantError(t, open(g, stale, last.Parts[1]), notAsSigned)
	for _, key := range []pool.Hash{{}, {1}} {
		stale.Basis = &dispatch.Basis{Signed: signed, Key: key}
		pooltest.WantError(t, open(g, stale, last.Parts[1]), notAsSigned)
		if _, _, err := g.Refit(part, stale.Basis); err == nil {
			t.Error("it is refitted without the ratings that it enrolled")
		}
	}

	held.Basis = &dispatch.Basis{Signed: pooltest.Copy(signed), Key: key}
	held.Basis.Signed.LineRatings[0].LimitMW = 1
	forged, standIn, _ := g.Refit(last.Parts[1], held.Basis)
	held.StandIn = *standIn
	pooltest.WantError(t, open(g, held, forged), notAsSigned)
}

func TestAHeldRegionKeepsOnlyTheReservesWhoseNumbersKeepTheirMeaning(t *testing.T) {
	for _, sameProduct := range []bool{true, false} {
		p := pooltest.New(4, 3)
		p.AddReserves()
		m := p.Pool.Current().Settings.Market
		m.Zones = [][]int{{1, 2}}
		p.SetMarket(m)
		own := p.Regions[1]
		own.Obligations = []grid.Obligation{{Requirement: grid.Requirement{Product: 1}, MW: 2}, {Requirement: grid.Requirement{Zone: 1, Product: 1}, MW: 1}}
		own.Reserves[0].Price = 0
		had := p.Open().Save().Parts[1].Outputs
		m.Products, m.Zones = slices.Clone(m.Products), nil
		if !sameProduct {
			m.Products[0].Minutes++
			had.Awards, had.Obligations = nil, nil
		}
		p.SetMarket(m)
		_, held, part := refitted(t, p, pool.Hash{})
		owed := had.Obligations[:min(len(had.Obligations), 1)]
		if has := part.Outputs; !slices.Equal(has.Awards, had.Awards) || !slices.Equal(has.Obligations, owed) || (len(has.Awards) > 0) != sameProduct {
			t.Errorf("with the same product %v, it has the awards %v and the obligations %v", sameProduct, has.Awards, has.Obligations)
		}
		if s := held.StandIn; !slices.Equal(s.Awards, had.Awards) || !slices.Equal(s.Ratings.Obligations, owed) {
			t.Errorf("with the same product %v, its stand-in differs from its part", sameProduct)
		}
	}
}

func TestNobodyEnrolsAStandInThatCouldNotBeHeld(t *testing.T) {
	p := pooltest.New(4, 3)
	p.Regions[1].Lines[0].MWPerRad = 1e-4
	key := p.EnrolStandIn(2)
	pooltest.WantError(t, pooltest.ErrorOf(dispatch.CheckEnrolled(p.Pool.Current(), 2, key)), "far too much reactance")
	pooltest.WantError(t, interior.CheckHoldable(&model.Frozen{BusMW: []float64{1}}), "must be empty")
}

func TestATieToARegionWithNoStandInMustBeDeclaredOpen(t *testing.T) {
	for _, c := range []struct {
		founded int
		closed  bool
		want    string
	}{{3, true, "region 1 has tie"}, {3, false, ""}, {pool.NewestFormat, true, ""}} {
		p := pooltest.New(4, 2).InFormat(c.founded)
		last := p.Save(2)
		ties := p.Regions[0].Ties
		ties[slices.IndexFunc(ties, func(t grid.Tie) bool { return t.Neighbour == 2 })].InService = c.closed
		near := dispatch.Neighbourhood{1: {}, 2: {}, 4: {}}
		near[1].Boundary.Ties, near[4].Boundary.Ties = ties, p.Regions[3].Ties
		if p.Pool.Current().IsPast() {
			p.Upgrade()
		}
		d := dispatch.Draft{Head: *last.Head, Parts: last.Parts, Boundaries: []model.Boundary{{Ties: ties}, {}, {}, {}}}
		kept := slices.IndexFunc(p.Regions[1].Ties, func(t grid.Tie) bool { return t.Neighbour == 3 })
		d.Boundaries[1].Ties, d.Boundaries[2].Ties = p.Regions[1].Ties[kept:kept+1], p.Regions[2].Ties // as at a gateway
		pooltest.Expect(t, "an agent", near.CheckTies(p.Pool.Current(), 1), c.want)
		pooltest.Expect(t, "a witness", d.CheckTies(p.Pool.Current()), c.want)
	}
}

func TestARegionIsNotHeldAtAViolationThatHasNoPrice(t *testing.T) {
	p, some := pooltest.New(4, 2), []model.Unbalance{{Bus: 1, MW: 1}}
	short, spare := dispatch.Part{Outputs: model.Outputs{Shortages: some}}, dispatch.Part{Outputs: model.Outputs{Surpluses: some}}
	p.SetMarket(grid.Market{Penalties: grid.Penalties{ShortagePrice: 100}})
	pooltest.Expect(t, "a shortage", short.CheckHeldViolations(p.Pool.Current()), "")
	pooltest.WantError(t, spare.CheckHeldViolations(p.Pool.Current()), "no price")
	p.SetMarket(grid.Market{Penalties: grid.Penalties{SurplusPrice: 100}})
	pooltest.Expect(t, "a surplus", spare.CheckHeldViolations(p.Pool.Current()), "")
	pooltest.WantError(t, short.CheckHeldViolations(p.Pool.Current()), "no price")
}

func TestAnAuditorThatHasKeptAStandInIsStillSentWhatRestsOnAnAmendment(t *testing.T) {
	p := pooltest.New(4, 2)
	p.Open().Save()
	r, d := p.Pool.Current(), p.Open(3).Finish().Final().Draft
	held := dispatch.Held{Basis: &dispatch.Basis{}, Sources: []dispatch.Source{{}}}
	held.StandIn.BusMW = []float64{1}
	e := (&dispatch.AuditRequest{Region: 3, Kept: d.Parts[2].StandIn}).Answer(r, 2, held, d.Inclusions())
	if e.Held.StandIn.BusMW != nil || e.Held.Basis == nil || len(e.Held.Sources) != 1 {
		t.Errorf("it is sent %+v", e.Held)
	}
}

func TestThePartOfARegionThatHasLeftShowsNothingOfAnother(t *testing.T) {
	p := pooltest.New(7, 2)
	last := p.Save()
	p.Remove(5)
	g, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last.Head, []int{2})
	held := dispatch.Held{Before: last.Parts[4].Leaf(), Path: dispatch.PartsTree(last.Parts).Path(4), Outputs: last.Parts[4].Outputs}
	pooltest.WantError(t, open(g, held, last.Parts[1]), notAsSigned)
}
