package folder

import (
	"encoding/json"
	"os"
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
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
