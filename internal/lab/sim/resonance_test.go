package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// tunedLoop has four regions. The first two share a loop with a capacitor on one of its ties, and
// region 2's own line cancels that loop at 500 MW a radian. Region 3 changes a line along with it.
func tunedLoop(tunedMWPerRad float64) []*grid.Region {
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{1: 1, 4: 1, 2: 2, 3: 2, 5: 3, 6: 3, 7: 4}
	for bus := 1; bus <= len(regionOf); bus++ {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus, LoadMW: 50}})
		c.Gens = append(c.Gens, grid.Gen{ID: bus, Bus: bus, InService: true, MaxMW: 150, C1: float64(10 * bus), C2: 0.05})
	}
	for i, b := range [][3]float64{{1, 2, -250}, {2, 3, tunedMWPerRad}, {3, 4, 1000}, {4, 1, 1000}, {4, 5, 1000}, {4, 6, 1000}, {5, 6, 2 * tunedMWPerRad}, {6, 7, 1000}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: 1 + i, From: int(b[0]), To: int(b[1]), InService: true, ReactancePU: 100 / b[2], LimitMW: 100, EmergencyMW: 120})
	}
	return c.Split(regionOf)
}

// tuning plays one interval for each of some susceptances of region 2's line.
func tuning(tunedMWPerRad ...float64) Scenario {
	s := audited(3, 2)
	s.Regions, s.Intervals, s.Settings.Market = 4, uint64(len(tunedMWPerRad)), grid.DefaultMarket()
	s.Data = func(interval uint64) []*grid.Region {
		return tunedLoop(tunedMWPerRad[min(max(int(interval), 1), len(tunedMWPerRad))-1])
	}
	return s
}

// No step doubles the magnification, which passes 1,000 in interval 3. The region is back once it has retuned its line.
func TestARegionCannotCreepUpOnResonance(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := tuning(502, 501.1, 500.7, 500.00001, 500, 400)
	for _, interval := range []uint64{3, 4, 5} {
		s.Faults = append(s.Faults, Fault{At: Moment{Interval: interval}, Whom: Agents(1), What: tunes})
	}
	play(t, s, onlyAbsent(2), onlyAbsent(3, 1), onlyAbsent(4, 1), onlyAbsent(5, 1), onlyAbsent(6))
}

// With no saved network to go back to, the pool does without a region at one end of the capacitor.
func TestAPoolThatIsFoundedInResonanceGoesOn(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, offMWPerRad := range []float64{0, 1e-9, 1e-6, 1e-3} {
		s := tuning(500+offMWPerRad, 500+offMWPerRad, 400)
		s.TiesOpen = true // nobody assembles a pool whose enrolled stand-ins resonate
		s.Faults = []Fault{{At: Moment{Interval: 1}, Whom: Agents(1), What: tunes}}
		play(t, s, onlyAbsent(1, 1), onlyAbsent(2, 1), onlyAbsent(3))
	}
}

// tunes changes no message. It only tells the referee that the region may be left out.
var tunes = treachery("tunes a line", pool.AgentRole, func(traitor) plot { return func(p packet) []packet { return []packet{p} } })
