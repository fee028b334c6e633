package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// chorded has five regions of three buses, on a ring with chords. Region 2 has generators 3 and 4 at one bus, generator 5, and
// lines 4, 5 and 17. The power that crosses it fills line 17, before and after a contingency. edit may change the case.
func chorded(market grid.Market, edit func(interval uint64, c *grid.Case, regionOf map[int]int), faults ...Fault) Scenario {
	s := audited(3, 4, faults...)
	s.Regions, s.Settings.Market = 5, market
	s.Data = func(interval uint64) []*grid.Region {
		c, regionOf := &grid.Case{BaseMVA: 100}, map[int]int{}
		for bus := 1; bus <= 15; bus++ {
			regionOf[bus] = (bus + 2) / 3
			c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus, LoadMW: float64(20 + 3*bus + int(interval))}})
			addBranch(c, bus, bus%15+1)
		}
		for i, bus := range []int{1, 3, 4, 4, 5, 7, 9, 11, 13, 15} {
			c.Gens = append(c.Gens, grid.Gen{ID: i + 1, Bus: bus, InService: true, MaxMW: float64(250 + 10*i), C2: 0.03, C1: float64(10 + 2*bus)})
		}
		for _, ends := range [][2]int{{1, 3}, {4, 6}, {2, 8}, {5, 11}} {
			addBranch(c, ends[0], ends[1])
		}
		c.Branches[16].LimitMW, c.Branches[16].EmergencyMW = 40, 80
		c.Interfaces = []grid.LimitedInterface{{Interface: acrossRegion2, MinMW: -100, MaxMW: 100}}
		if edit != nil {
			edit(interval, c, regionOf)
		}
		return c.Split(regionOf)
	}
	return s
}

var acrossRegion2 = grid.Interface{ID: 1, Branches: []int{4, 17}}

func addBranch(c *grid.Case, from, to int) {
	id := len(c.Branches) + 1
	c.Branches = append(c.Branches, grid.CaseBranch{ID: id, From: from, To: to, InService: true, ReactancePU: 0.05 + 0.01*float64(id%4)})
}

// chordedMarkets each need something else of a stand-in.
func chordedMarkets() map[string]grid.Market {
	with := func(change func(*grid.Market)) grid.Market {
		m := grid.DefaultMarket()
		change(&m)
		return m
	}
	losing := func(gens ...int) grid.Market {
		return with(func(m *grid.Market) {
			m.Contingencies.Named = []grid.NamedContingency{{Name: "a unit", Branches: []int{4}, Gens: gens}}
		})
	}
	return map[string]grid.Market{
		"hard limits":    {},
		"penalty prices": grid.DefaultMarket(),
		"N-1":            with(func(m *grid.Market) { m.Contingencies.All = true }),
		"an interface":   with(func(m *grid.Market) { m.Interfaces = []grid.Interface{acrossRegion2} }),
		"another's unit": losing(6),
		"its own unit":   losing(3),
	}
}

// limitsRegion2 demands that one of its own limits binds, so that the dispatch would be another without it.
func limitsRegion2(t *testing.T, r *Result, interval uint64) {
	t.Helper()
	if p := r.Intervals[interval].Outcome.Parts[1]; len(p.Outputs.Constraints)+len(p.Listing.Sums) == 0 {
		t.Errorf("no limit of region 2 binds in interval %d", interval)
	}
}

func TestALateFounderAndANewcomerAreHeldAsTheyEnrolled(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for name, market := range chordedMarkets() {
		t.Run(name, func(t *testing.T) {
			limitsRegion2(t, play(t, chorded(market, nil, in(0, 2, cutUntil(3))), covered(2, 0, 3)), 2)
			s := chorded(market, nil, in(2, 2, Join))
			s.Joiners, s.Intervals = []int{2}, 3
			limitsRegion2(t, play(t, s, covered(2, 0, 0)), 3)
		})
	}
}

func TestNoChangeOfMarketOpensAnAbsentRegionsTies(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	markets := chordedMarkets()
	for _, change := range [][2]string{
		{"hard limits", "penalty prices"}, {"penalty prices", "N-1"}, {"N-1", "hard limits"},
		{"penalty prices", "an interface"}, {"an interface", "its own unit"}, {"N-1", "another's unit"},
		{"another's unit", "its own unit"}, {"its own unit", "another's unit"}, {"its own unit", "penalty prices"},
	} {
		t.Run(change[0]+" to "+change[1], func(t *testing.T) {
			amends := in(3, 1, NewMarket(markets[change[1]]))
			limitsRegion2(t, play(t, chorded(markets[change[0]], nil, in(2, 2, Cut(Both)), amends), covered(2, 1, 1, 1)), 4)
			limitsRegion2(t, play(t, chorded(markets[change[0]], nil, in(0, 2, Cut(Both)), amends), covered(2, 0, 0, 0)), 4)
		})
	}
}

func TestAnAbsentRegionIsHeldOnTheEquipmentThatItEnrols(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for name, c := range map[string]struct {
		covered uint64
		change  func(c *grid.Case, regionOf map[int]int)
	}{
		"a new tie":       {1, func(c *grid.Case, _ map[int]int) { addBranch(c, 4, 9) }},
		"a new line":      {1, func(c *grid.Case, _ map[int]int) { addBranch(c, 5, 6) }},
		"a restrung tie":  {1, func(c *grid.Case, _ map[int]int) { c.Branches[5].ReactancePU /= 2 }},
		"a retired line":  {1, func(c *grid.Case, _ map[int]int) { c.Branches = slices.Delete(c.Branches, 4, 5) }},
		"a retired unit":  {0, func(c *grid.Case, _ map[int]int) { c.Gens = slices.Delete(c.Gens, 3, 4) }},
		"another's bus":   {0, func(_ *grid.Case, regionOf map[int]int) { regionOf[7] = 2 }},
		"a bus in a line": {1, cutInABus},
		"a moved unit":    {1, func(c *grid.Case, _ map[int]int) { c.Gens[2].Bus = 6 }},
		"a split bus":     {1, splitABus},
	} {
		t.Run(name, func(t *testing.T) {
			edit := func(interval uint64, whole *grid.Case, regionOf map[int]int) {
				if interval >= 3 {
					c.change(whole, regionOf)
				}
			}
			rebuilds := Harm{"rebuilds", func(w *world, _ *node) func() {
				w.amend(&pool.Amendment{Reason: name, Enrol: []*pool.Member{w.enrolment(w.agents[1], 3), w.enrolment(w.agents[2], 3)}})
				return func() {}
			}}
			play(t, chorded(chordedMarkets()["N-1"], edit, in(2, 2, Cut(Both)), in(3, 1, rebuilds)), covered(2, 1, c.covered, c.covered))
		})
	}
}

// Line 20 is a spare that the first file has open. Line 21 has an outage, which is in neither file.
func TestAnAbsentRegionIsHeldOnWhatItsNewFileChangesOfOldBranches(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for name, change := range map[string]func(c *grid.Case){
		"a rebuilt line":      func(c *grid.Case) { c.Branches[4].InService = false; addBranch(c, 5, 6) },
		"a closed spare":      func(c *grid.Case) { c.Branches[19].InService = true },
		"a restrung line":     func(c *grid.Case) { c.Branches[4].ReactancePU /= 2 },
		"a lower rating":      func(c *grid.Case) { c.Branches[16].LimitMW = 30 },
		"an emergency rating": func(c *grid.Case) { c.Branches[16].EmergencyMW = 45 },
		"an unrated tie":      func(c *grid.Case) { c.Branches[5].LimitMW = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			edit := func(interval uint64, c *grid.Case, _ map[int]int) {
				addBranch(c, 4, 5)
				addBranch(c, 4, 6)
				c.Branches[19].InService = false
				c.Branches[5].LimitMW = 10
				if interval >= 4 {
					change(c)
				}
			}
			rebuilds := Harm{"rebuilds", func(w *world, _ *node) func() {
				w.amend(&pool.Amendment{Reason: name, Enrol: []*pool.Member{w.enrolment(w.agents[1], 4)}})
				return func() {}
			}}
			s := chorded(chordedMarkets()["N-1"], edit, in(3, 2, Cut(Both)), in(4, 1, rebuilds))
			play(t, fed(s, grid.Inputs{Outages: []grid.Outage{{Branch: 21}}}), covered(2, 2, 2, 2))
		})
	}
}

// splitABus moves one of bus 4's two units, and its line to bus 5, to a new bus.
func splitABus(c *grid.Case, regionOf map[int]int) {
	c.Buses, regionOf[16] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 16}}), 2
	c.Gens[2].Bus, c.Branches[3].From = 16, 16
	addBranch(c, 4, 16)
}

func cutInABus(c *grid.Case, regionOf map[int]int) {
	c.Buses, regionOf[16] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 16}}), 2
	c.Branches[4].To = 16
	addBranch(c, 16, 6)
}

func TestARegionThatEnrolledUnderFormat3StaysHeldThroughAnAmendment(t *testing.T) {
	t.Parallel()
	s := chorded(grid.Market{}, nil, in(2, 2, Cut(Both)), in(4, 1, NewMarket(grid.DefaultMarket())))
	s.FromFormat3 = true
	play(t, s, covered(2, 1, 1, 1))
}

func TestAnOldPoolGoesOnWithoutAStandInOnlyOnceTheTiesAreDeclaredOpen(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := chorded(grid.DefaultMarket(), func(interval uint64, c *grid.Case, _ map[int]int) {
		c.Branches[2].InService, c.Branches[5].InService = interval < 3, interval < 3
		c.Branches[18].InService = interval < 4
	}, in(0, 2, Cut(Both)))
	s.FromFormat3, s.Owed = true, false
	r := play(t, s, onlyAbsent(4, 1))
	for interval, want := range map[uint64]string{1: "region 1 has tie 3 to it closed", 2: "region 1 has tie 3 to it closed", 3: "region 4 has tie 19 to it closed"} {
		if o := r.Intervals[interval].Outcome; o.Saved() || !strings.Contains(o.Refusal.Reason, want) {
			t.Errorf("interval %d is not refused because %s: %v", interval, want, o.Refusal)
		}
	}
}

func TestOnlyTheAuditorsOfAnAbsentRegionGetTheKeyOfItsStandIn(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := chorded(grid.DefaultMarket(), nil, in(0, 2, Cut(Both)))
	var toAgents []byte
	s.Tap = func(_, to pool.Party, frame []byte) {
		if !to.IsReplica() {
			toAgents = append(toAgents, frame...)
		}
	}
	w := newWorld(traced(s))
	judged(t, s, w.run())
	for region := 1; region <= s.Regions; region++ {
		key, _ := w.pool.Current().Enrolled(region).Key(w.replicas[0].party, w.replicas[0].keys)
		if shown := bytes.Contains(toAgents, key[:]); shown != (region == 2) {
			t.Errorf("the key of region %d's stand-in is shown to agents: %v", region, shown)
		}
	}
}

func TestAPoolGoesOnThoughItsLeaderCannotReadAnEnrolledStandIn(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for index := range 3 {
		s := chorded(grid.DefaultMarket(), nil, in(2, 2, Cut(Both)), in(4, 1, NewMarket(chordedMarkets()["N-1"])),
			Fault{At: Moment{Interval: 3}, Whom: Replicas(index + 1), What: onANewFolder})
		play(t, s, covered(2, 1, 1, 1))
	}
}
