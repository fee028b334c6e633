package admin

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestFlagsTakeBranchesByTheirNewestNames(t *testing.T) {
	called := func(region int, names ...grid.Name) *pool.Member {
		return &pool.Member{Party: pool.Agent(region), Names: grid.Names{Branches: names}}
	}
	names := EquipmentNames(called(1, grid.Name{ID: 7, Name: "Old"}), called(2, grid.Name{ID: 9, Name: "Coast (1-2-1)"}), called(1, grid.Name{ID: 7, Name: "New"})).Branch
	if got, err := parseBranches("new, -1-2-1,-4", names); err != nil || !slices.Equal(got, []int{7, -9, -4}) {
		t.Errorf("got %v, %v", got, err)
	}
	for _, bad := range []Contingencies{"old", "", "0", "-7", "7,", "--7"} {
		if _, err := bad.Parse(names); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}
