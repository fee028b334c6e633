package dispatch_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestLeaderCannotDisconnectARegionThatHasAStandIn(t *testing.T) {
	p := pooltest.New(7, 2)
	last := p.Save(3).Head
	parts := p.Latest().Parts
	opens := func(last *dispatch.Head, region int, shown bool) error {
		holding, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last, []int{region})
		held := dispatch.Held{StandIn: model.EmptyStandIn(region).Frozen}
		if shown {
			held.Before, held.Path = parts[region-1].Leaf(), dispatch.PartsTree(parts).Path(region-1)
		}
		return pooltest.ErrorOf(held.Open(holding, &dispatch.Inclusion{Leaf: new(dispatch.Undispatched(region)).Leaf()}))
	}
	for range 2 {
		pooltest.WantError(t, opens(last, 2, false), "not held as it last signed")
		pooltest.WantError(t, opens(last, 2, true), "not held as it last signed")
		if err := opens(last, 3, true); err != nil {
			t.Error("a region cannot stay undispatched:", err)
		}
		p.Rotate(pool.Agent(2)) // new keys are no reason either
	}
	if err := opens(nil, 2, false); err != nil {
		t.Error("the first dispatch cannot leave a region out:", err)
	}
}

func TestStandInLapsesWithWhatItRestsOn(t *testing.T) {
	edit := func(region int, change func(*pool.Territory)) func(*pooltest.Pool, *pool.Amendment) {
		return func(p *pooltest.Pool, a *pool.Amendment) {
			m := *p.Pool.Current().Member(pool.Agent(region))
			m.Territory = pool.TerritoryOf(p.Regions[region-1])
			change(&m.Territory)
			a.Enrol = append(a.Enrol, pool.Enrol("Example", m, p.Secret(m.Party)))
		}
	}
	remove := func(region int) func(*pooltest.Pool, *pool.Amendment) {
		return func(_ *pooltest.Pool, a *pool.Amendment) { a.Remove = []int{region} }
	}
	market := func(change func(*grid.Market)) func(*pooltest.Pool, *pool.Amendment) {
		return func(p *pooltest.Pool, a *pool.Amendment) {
			a.Settings = new(p.Pool.Current().Settings)
			change(&a.Settings.Market)
		}
	}
	// In a ring of ten, region 1 is not in the pool. Regions 2, 4, 5 and 7 are absent.
	absent := []int{2, 4, 5, 7}
	for name, c := range map[string]struct {
		amend  func(*pooltest.Pool, *pool.Amendment)
		lapsed []int
	}{
		"a new bus":              {edit(4, func(t *pool.Territory) { t.Buses = append(t.Buses, 99) }), nil},
		"a retired generator":    {edit(7, func(t *pool.Territory) { t.Gens, t.GenBuses = nil, nil }), []int{7}},
		"a moved generator":      {edit(7, func(t *pool.Territory) { t.Buses, t.GenBuses[0] = append(t.Buses, 99), 99 }), []int{7}},
		"a lost bus":             {edit(5, func(t *pool.Territory) { t.Buses = slices.Delete(t.Buses, 1, 2) }), []int{5}},
		"a lost line":            {edit(7, func(t *pool.Territory) { t.Lines = t.Lines[1:] }), nil},
		"other prices":           {market(func(m *grid.Market) { m.ShortagePrice, m.LinePriceCap, m.RampMinutes = 1, 2, 0 }), nil},
		"no more shortages":      {market(func(m *grid.Market) { m.ShortagePrice = 0 }), nil},
		"no more overloads":      {market(func(m *grid.Market) { m.LinePriceCap = 0 }), nil},
		"a first surplus price":  {market(func(m *grid.Market) { m.SurplusPrice = 1 }), nil},
		"a neighbour leaves":     {remove(3), nil},
		"another region leaves":  {remove(9), nil},
		"a tie to a non-member":  {edit(2, func(t *pool.Territory) { t.Ties[0].MWPerRad *= 2 }), nil},
		"a present region's own": {edit(3, func(t *pool.Territory) { t.Gens, t.GenBuses = nil, nil }), nil},
		"first contingencies":    {market(func(m *grid.Market) { m.Contingencies.All = true }), absent}, // it has enrolled no stand-in
	} {
		p := pooltest.New(10, 3)
		amend := func(fill func(*pooltest.Pool, *pool.Amendment)) {
			r := p.Pool.Current()
			a := &pool.Amendment{Version: r.Version + 1, Parent: r.Hash}
			fill(p, a)
			for _, m := range r.Agents {
				a.Add(pool.Consent{Region: m.Party.ID, Signature: p.Secret(m.Party).Sign(a.Digest())})
			}
			var err error
			if p.Pool, err = p.Pool.Amend(a); err != nil {
				t.Fatal(name, err)
			}
		}
		amend(remove(1))
		amend(market(func(m *grid.Market) { m.RampMinutes, m.ShortagePrice, m.LinePriceCap = 5, 5000, 7000 }))
		last := p.Save().Head
		amend(c.amend)
		holding, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last, absent)
		if lapsed := slices.DeleteFunc(slices.Clone(absent), holding.Keeps); !slices.Equal(lapsed, c.lapsed) {
			t.Errorf("%s: the set points of %v lapse, and those of %v should", name, lapsed, c.lapsed)
		}
	}
}

func TestUndispatchedRegionHasNoFigures(t *testing.T) {
	p := pooltest.New(4, 2)
	p.Save()
	o := p.SaveAltered(func(parts []dispatch.Part) { parts[2].Covered, parts[2].Inputs = 0, 0 }, 3)
	pooltest.WantError(t, o.Verify(p.Pool), "undispatched")
	o = p.SaveAltered(func(parts []dispatch.Part) {
		parts[2] = dispatch.Undispatched(3)
		parts[2].Overloads = model.Overloads{{Branch: 3, MW: 1}}
	}, 3)
	pooltest.WantError(t, o.Verify(p.Pool), "undispatched")
}

func TestAStandInIsRefittedForTheInterfacesThatItCouldLimit(t *testing.T) {
	p := pooltest.New(7, 3)
	amend := func(a *pool.Amendment) {
		r := p.Pool.Current()
		a.Version, a.Parent = r.Version+1, r.Hash
		for _, m := range r.Agents {
			a.Add(pool.Consent{Region: m.Party.ID, Signature: p.Secret(m.Party).Sign(a.Digest())})
		}
		var err error
		if p.Pool, err = p.Pool.Amend(a); err != nil {
			t.Fatal(err)
		}
	}
	draw := func(interfaces ...grid.Interface) {
		settings := p.Pool.Current().Settings
		settings.Market = grid.Market{Penalties: grid.DefaultMarket().Penalties, Interfaces: interfaces}
		amend(&pool.Amendment{Settings: &settings})
	}
	over := func(id, region int) grid.Interface {
		return grid.Interface{ID: id, Branches: p.Pool.Current().Member(pool.Agent(region)).Territory.Lines[:1]}
	}
	unshared, own, anothers := over(1, 1), over(2, 4), over(3, 6)
	amend(&pool.Amendment{Remove: []int{1}})
	draw(unshared, own, anothers)
	last := p.Save()
	for name, c := range map[string]struct {
		left   []grid.Interface
		refits bool
	}{
		"another's":            {[]grid.Interface{unshared, own}, false},
		"its own":              {[]grid.Interface{unshared, anothers}, true},
		"one that is nobody's": {[]grid.Interface{own, anothers}, true},
	} {
		draw(c.left...)
		holding, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last.Head, []int{4})
		if holding.Needs(4, last.Last()).Signed != c.refits {
			t.Errorf("once %s is gone, it is refitted: %v", name, !c.refits)
		}
	}
}
