package folder

import (
	"encoding/json"
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAStoppedAgentsEnrolledRegionIsTheOneThatTheRosterHas(t *testing.T) {
	dir, _ := wholePool(t)
	p := must(Open(Dir(dir, pool.Agent(1))))
	founded, next := must(p.LoadPool()), must(Open(p.Dir))
	unit := next.Region.Gens[0]
	unit.ID = 9999
	next.Region.Gens = append(next.Region.Gens, unit)
	ok(p.AddRegionText(must(json.Marshal(next.Region))))
	a := &pool.Amendment{Version: 2, Parent: founded.Newest().Hash, Reason: "a new unit"}
	a.Enrol = []*pool.Member{must(next.Restate(founded, *founded.Newest().Member(pool.Agent(1)))).Member}
	if p.RegionFor(founded.Newest().Member(pool.Agent(1))) != p.Region || len(p.RegionFor(a.Enrol[0]).Gens) != len(next.Region.Gens) {
		t.Error("new keys would enrol other equipment than the roster's")
	}
}
