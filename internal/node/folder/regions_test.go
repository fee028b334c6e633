package folder

import (
	"encoding/json"
	"os"
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signer"
)

func TestNewNamesCanBeEnrolledButNotNewFiguresAlone(t *testing.T) {
	dir, _ := wholePool(t)
	enrol := func(moreMW float64) error {
		p := must(Open(Dir(dir, pool.Agent(1))))
		next := must(ReadRegion(p.Path(RegionFile)))
		names := map[string]any{"buses": []any{map[string]any{"id": next.Buses[0].ID, "name": "Harbour"}}}
		ok(json.Unmarshal(must(json.Marshal(names)), &next.Names))
		next.Buses[0].LoadMW += moreMW
		ok(os.WriteFile(p.Path("next.json"), must(json.Marshal(next)), private))
		return p.UseNextRegion(p.Path("next.json"), must(p.LoadPool()))
	}
	if err := enrol(0); err != nil {
		t.Error(err)
	}
	refused(t, enrol(1), "no amendment would bring its figures into force")
}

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
	for _, m := range founded.Newest().Agents {
		a.Add(must(must(signer.Review(founded, a)).Consent(m.Party.ID, must(Open(Dir(dir, m.Party))).Keys)))
	}
	if p.EnrolledRegion(founded) != p.Region || len(p.EnrolledRegion(must(founded.Amend(a))).Gens) != len(next.Region.Gens) {
		t.Error("new keys would enrol other equipment than the roster's")
	}
}
