package coordinator

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// Bus 2 takes 100.5 MW behind a tie of 100 MW. Its own generator has 1 MW, whose price rises from $60 to $3,000, so half of that sets a price of $1,530.
func TestTheWattsByWhichALimitGivesWayMoveNoPriceByACent(t *testing.T) {
	c := grid.Case{BaseMVA: 100, Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 1}, Area: 1}, {Bus: grid.Bus{ID: 2, LoadMW: 100.5}, Area: 2}}}
	c.Gens = []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 200, C1: 20}, {ID: 2, Bus: 2, InService: true, MaxMW: 1, C1: 60, C2: 1470}}
	c.Branches = []grid.CaseBranch{{ID: 1, From: 1, To: 2, InService: true, ReactancePU: 0.1, LimitMW: 100}}
	if lmp := newTestPool().solve(t, c.Split(map[int]int{1: 1, 2: 2})).dispatch.LMP[2]; math.Abs(lmp-1530) > 0.01 {
		t.Errorf("the price is %.4f, and the exact one 1530", lmp)
	}
}
