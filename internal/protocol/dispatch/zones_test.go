package dispatch

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAZoneKeepsItsMeaningAsGeneratorsJoinAndLeaveThePool(t *testing.T) {
	roster := func(gens ...int) *pool.Roster {
		r := &pool.Roster{}
		r.Agents = []*pool.Member{{Territory: pool.Territory{Gens: gens}}}
		r.Agents[0].Territory.GenBuses, r.Settings.Market.Zones = gens, [][]int{gens}
		return r
	}
	if !keepsZones(roster(1), roster(1, 2)) || !keepsZones(roster(1, 2), roster(1)) {
		t.Error("every absent region would be undispatched")
	}
}
