package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

// withLadder returns a region of so many buses in which a short line is full, and a neighbour. A ladder of so many rungs leads
// from that line to a weak boundary bus with a marginal unit. Each rung leaves 0.38 of that bus's term in the line's flow.
func withLadder(buses, rungs int) []*grid.Region {
	const near, side, weak, town, neighbour = 1, 2, 3, 4, 1000
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	bus := func(id, region int, loadMW float64) {
		c.Buses, regionOf[id] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id, LoadMW: loadMW}}), region
	}
	line := func(from, to int, reactancePU float64) {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: len(c.Branches) + 1, From: from, To: to, InService: true, ReactancePU: reactancePU})
	}
	bus(near, 1, 0)
	bus(side, 1, 0)
	bus(weak, 1, 0)
	bus(town, 1, 200)
	line(near, town, 0.00101)
	c.Branches[0].LimitMW = 50
	line(town, side, 1)
	for id := town + 1; id <= buses; id++ {
		bus(id, 1, 0)
		line(id, side, 1)
		if id <= town+rungs {
			line(id-1, id, 1)
		}
	}
	line(town+rungs, weak, 1)
	bus(neighbour, 2, 100)
	line(near, neighbour, 0.01)
	line(side, neighbour, 0.01)
	line(weak, neighbour, 1)
	c.Gens = []grid.Gen{{ID: 1, Bus: neighbour, InService: true, MaxMW: 1000, C1: 20, C2: 0.01}, {ID: 2, Bus: weak, InService: true, MaxMW: 1000, C1: 10, C2: 0.5}}
	return priced(c.Split(regionOf))
}

// The line's terms leave out the weak bus's, and the central solve's own network does not.
func TestACentralSolveAllowsForTermsThatHaveFadedAway(t *testing.T) {
	t.Parallel()
	playLadders(t, fadingBuses)
}

func TestACentralSolveAllowsForTermsThatHaveFadedAwayInASmallRegion(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, "honest region 1 would be left out") {
		return
	}
	playLadders(t, 40)
}

func TestOrdinaryRoundsAllowForTermsThatHaveFadedAway(t *testing.T) {
	t.Parallel()
	for rungs := 22; rungs <= 30; rungs++ {
		newTestPool().solve(t, withLadder(40, rungs))
	}
}

func playLadders(t *testing.T, buses int) {
	for rungs := 22; rungs <= 30; rungs++ {
		if _, err := overduePool().play(withLadder(buses, rungs)); err != nil {
			t.Errorf("%d rungs: %v", rungs, err)
		}
	}
}
