package folder

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A founder could otherwise stay away, and leave the rest a network that has no dispatch.
func TestNobodyAssemblesStandInsThatResonateTogether(t *testing.T) {
	c := grid.Case{BaseMVA: 100}
	for i, reactance := range []float64{0.1, 0.1, 0.1, -0.3} {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: i + 1}})
		c.Branches = append(c.Branches, grid.CaseBranch{ID: i + 1, From: i + 1, To: (i+1)%4 + 1, InService: true, ReactancePU: reactance})
	}
	root, site := t.TempDir(), pool.Member{Party: pool.Replica(1), Address: "one.example.net:7111"}
	members := []*pool.Member{must(Enrol(Dir(root, site.Party), "trial", site, Config{}, nil)).Member}
	var standIns []*StandIn
	for _, r := range c.Split(map[int]int{1: 1, 2: 1, 3: 2, 4: 2}) {
		e := must(Enrol(Dir(root, pool.Agent(r.ID)), "trial", pool.Member{Party: pool.Agent(r.ID)}, Config{}, r))
		members, standIns = append(members, e.Member), append(standIns, e.StandIn)
	}
	_, err := Assemble("trial", settings, members, standIns...)
	refused(t, err, "cancel")
}
