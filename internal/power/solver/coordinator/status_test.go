package coordinator

import (
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// withDeadBuses is the congested ring, in which region 2 has switched off these buses:
//
//	20 and 21, which are joined to each other by a phase shifter, and by open lines to buses 4 and 7 in turn
//	22, between buses 7 and 4
//	23, with a load
//	24, with a generator that offers
//	25, with one that is out of service
//	26, to which no line leads
//
// Bus 27 is cut off too, but its own generator serves its load.
func withDeadBuses() []*grid.Region {
	data := congested()
	r := data[1]
	for bus := 20; bus <= 27; bus++ {
		r.Buses = append(r.Buses, grid.Bus{ID: bus, LoadMW: map[int]float64{23: 0.2, 27: 3}[bus]})
	}
	r.Gens = append(r.Gens, grid.Gen{ID: 24, Bus: 24, InService: true, MaxMW: 50, C1: 5}, grid.Gen{ID: 25, Bus: 25, MaxMW: 50},
		grid.Gen{ID: 27, Bus: 27, InService: true, MaxMW: 50, C1: 7})
	r.Lines = append(r.Lines, grid.Branch{ID: 20, From: 20, To: 21, InService: true, MWPerRad: 100, ShiftMW: 4})
	for i, ends := range [][2]int{{4, 20}, {21, 7}, {7, 22}, {22, 4}, {3, 23}, {3, 24}, {3, 25}, {3, 27}} {
		r.Lines = append(r.Lines, grid.Branch{ID: 21 + i, From: ends[0], To: ends[1], MWPerRad: 100, EmergencyMW: 900})
	}
	for _, r := range data {
		r.Penalties = grid.Penalties{ShortagePrice: 5000, SurplusPrice: 1000, LinePriceCap: 7000, ContingencyPriceCap: 2000}
	}
	return data
}

func TestAClaimMarksItsDeadBusesAndPricesThemAsTheNearestLiveOne(t *testing.T) {
	for name, p := range map[string]*testPool{"in rounds": newTestPool(), "centrally": newTestPool().centrally()} {
		_, fresh := p.close(t, withDeadBuses(), 1)
		c := fresh()
		out := &c.Result.Outputs
		want := []model.DeadBus{{Bus: 20, PricedAs: 4}, {Bus: 21, PricedAs: 7}, {Bus: 22, PricedAs: 4},
			{Bus: 23}, {Bus: 24}, {Bus: 25, PricedAs: 3}, {Bus: 26}}
		if err := c.Consistent(&c.outline); !slices.Equal(out.Dead, want) || err != nil {
			t.Fatalf("%s, the dead buses are %v: %v", name, out.Dead, err)
		}
		price := func(bus int) float64 {
			lmp, _ := out.Price(bus)
			return lmp
		}
		if price(20) != price(4) || price(21) != price(7) || price(4) == price(7) || price(4) == 0 {
			t.Errorf("%s, the prices are %v", name, out.Prices)
		}
		wantNear(t, "the price of the load that is cut off", price(23), 5000, 0.01)
		wantNear(t, "the price in the island that serves itself", price(27), 7, 0.01)

		busOf := func(gen int) int { return map[int]int{9: 7, 24: 24, 25: 25, 27: 27}[gen] }
		held, err := interior.Priced(c.StandIn, *out, &c.Result.Boundary, busOf)
		want[4].PricedAs = 3 // a held generator offers nothing
		if !slices.Equal(held.Dead, want) || err != nil {
			t.Errorf("%s, the dead buses of the held region are %v: %v", name, held.Dead, err)
		}
	}
}

// withDeadTies is the ring, and a row of buses 31 to 33, one in each region. Ties join the three, and each region has switched its own off.
func withDeadTies() []*grid.Region {
	data := ring()
	for i, r := range data {
		r.Penalties = grid.Penalties{ShortagePrice: 5000, SurplusPrice: 1000, LinePriceCap: 7000}
		r.Buses = append(r.Buses, grid.Bus{ID: 31 + i})
		r.Lines = append(r.Lines, grid.Branch{ID: 31 + i, From: r.Buses[0].ID, To: 31 + i, MWPerRad: 100})
	}
	for i := range 2 {
		tie := grid.Branch{ID: 41 + i, From: 31 + i, To: 32 + i, InService: true, MWPerRad: 100}
		data[i].Ties = append(data[i].Ties, grid.Tie{Branch: tie, Neighbour: i + 2})
		data[i+1].Ties = append(data[i+1].Ties, grid.Tie{Branch: tie, Neighbour: i + 1})
	}
	return data
}

func TestAnIslandThatSpansRegionsIsDeadUnlessOneOfThemFeedsIt(t *testing.T) {
	for name, c := range map[string]struct {
		change func(far *grid.Region)
		want   []model.DeadBus
	}{
		"nothing": {func(*grid.Region) {}, []model.DeadBus{{Bus: 31, PricedAs: 1}}},
		"a load":  {func(far *grid.Region) { far.Buses[2].LoadMW = 2 }, []model.DeadBus{{Bus: 31}}},
		"a generator": {func(far *grid.Region) {
			far.Gens = append(far.Gens, grid.Gen{ID: 33, Bus: 33, InService: true, MaxMW: 5, C1: 3})
		}, nil},
	} {
		for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
			data := withDeadTies()
			c.change(data[2])
			_, fresh := p.close(t, data, 0)
			if got := fresh().Result.Outputs.Dead; !slices.Equal(got, c.want) {
				t.Errorf("with %s two regions away, the dead buses are %v", name, got)
			}
		}
	}
}

func TestALeaderCannotMisstateAnIslandsSupply(t *testing.T) {
	_, root := newTestPool().close(t, withDeadTies(), 0)
	_, middle := newTestPool().close(t, withDeadTies(), 1)
	for name, lie := range map[string]struct {
		told func() *closed
		tell func(model.IslandTies)
	}{
		"a dead island is fed":         {root, func(ties model.IslandTies) { ties[2].Supply = model.Fed }},
		"a live island is idle":        {root, func(ties model.IslandTies) { ties[0].Supply, ties[1].Supply = model.Idle, model.Idle }},
		"it is fed beyond one region":  {middle, func(ties model.IslandTies) { ties[3].Supply = model.Fed }},
		"a source appears on the way":  {middle, func(ties model.IslandTies) { ties[2].SupplyBelow = model.Fed }},
		"a source vanishes on the way": {middle, func(ties model.IslandTies) { ties[3].SupplyBelow = model.Fed }},
	} {
		c := lie.told()
		lie.tell(c.Result.Boundary.Islands)
		if err := c.Consistent(&c.outline); err == nil || !strings.Contains(err.Error(), "island's supply") {
			t.Errorf("%s: %v", name, err)
		}
	}
	c := root()
	c.Result.Boundary.Ratings.Supplies[0] = model.Idle
	c.Report.Ratings, c.StandIn.Ratings = c.Result.Boundary.Ratings, c.Result.Boundary.Ratings
	if err := c.Consistent(&c.outline); err == nil || !strings.Contains(err.Error(), "has no source") {
		t.Errorf("a region hides its generator: %v", err)
	}
}

func TestAClaimCountsTheBranchesThatWereWatched(t *testing.T) {
	data := withDeadBuses()
	r := data[1]
	r.Lines[1].EmergencyMW, r.Ties[0].EmergencyMW, r.Ties[1].EmergencyMW = 900, 900, 900
	watched := func() int {
		_, fresh := newTestPool().close(t, data, 1)
		return fresh().Result.Outputs.Watched
	}
	if n := watched(); n != 0 {
		t.Errorf("without contingencies, %d branches are watched", n)
	}
	for _, r := range data {
		r.Contingencies.All = true
	}
	if n := watched(); n != 2 {
		t.Errorf("%d branches are watched, and not line 7 and tie 12", n)
	}
	r.Ties[1].InService, data[2].Ties[0].InService = false, false
	if n := watched(); n != 1 {
		t.Errorf("with tie 12 open, %d branches are watched", n)
	}
}

func TestEachFalseStatusOfAClaimIsCaught(t *testing.T) {
	_, fresh := newTestPool().close(t, withDeadBuses(), 1)
	lend := func(out *model.Outputs, entry, lender int) {
		out.Dead[entry].PricedAs = lender
		at := slices.IndexFunc(out.Prices, func(p model.Price) bool { return p.Bus == out.Dead[entry].Bus })
		out.Prices[at].LMP, _ = out.Price(lender)
	}
	for i, lie := range []struct {
		want string
		tell func(*model.Outputs)
	}{
		{"N-1 watched", func(out *model.Outputs) { out.Watched++ }},
		{"do not follow", func(out *model.Outputs) { out.Dead = out.Dead[:6] }},
		{"do not follow", func(out *model.Outputs) { out.Dead[6].Bus = 27 }},
		{"do not follow", func(out *model.Outputs) { out.Dead = append(out.Dead, model.DeadBus{Bus: 27}) }},
		{"do not follow", func(out *model.Outputs) { lend(out, 0, 3) }},
		{"do not follow", func(out *model.Outputs) { lend(out, 2, 0) }},
		{"do not follow", func(out *model.Outputs) { lend(out, 6, 3) }},
		{"in order", func(out *model.Outputs) { out.Dead[1] = out.Dead[0] }},
		{"not among", func(out *model.Outputs) { out.Dead[6].Bus = 99 }},
		{"that it names", func(out *model.Outputs) { out.Dead[0].PricedAs = 7 }},
		{"that it names", func(out *model.Outputs) { lend(out, 0, 22) }},
		{"that it names", func(out *model.Outputs) { lend(out, 0, 99) }},
	} {
		c := fresh()
		lie.tell(&c.Result.Outputs)
		err := c.Result.Validate()
		if err == nil {
			err = c.Consistent(&c.outline)
		}
		if err == nil || !strings.Contains(err.Error(), lie.want) {
			t.Errorf("lie %d: want an error about %q, got %v", i, lie.want, err)
		}
	}
}
