package pool

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestAMembersLinksFromTheOutsideAreSaneAndSigned(t *testing.T) {
	many := make([]LinkLoad, grid.MaxInterchange+1)
	for i := range many {
		many[i].Link = i + 1
	}
	for _, c := range []struct {
		want  string
		links []LinkLoad
	}{
		{"", []LinkLoad{{1, -8}, {2, 0}}},
		{"rising order", []LinkLoad{{2, 0}, {2, 0}}},
		{"out of range", []LinkLoad{{0, 1}}},
		{"out of range", []LinkLoad{{grid.MaxID + 1, 1}}},
		{"out of range", []LinkLoad{{1, 1e30}}},
		{"too many", many},
	} {
		expectError(t, (&Member{Register: Hash{1}, OutsideLinks: c.links}).checkOutsideLinks(), c.want)
	}
	m := &Member{Party: Agent(1), Territory: Territory{Buses: []int{1}}, OutsideLinks: []LinkLoad{{1, -8}}}
	expectError(t, m.checkShape(), "has no register")
	m.Register = Hash{1}
	if other := (Member{Party: m.Party, Territory: m.Territory, Register: m.Register}); m.SameEquipment(&other) {
		t.Error("no signature covers the links")
	}
}
