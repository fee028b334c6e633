package pool_test

import (
	"bytes"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// named has two regions. The first has buses 1 and 3, and branches 1 and 2.
func named(names grid.Names) (p *pool.Pool, failure any) {
	defer func() { failure = recover() }()
	return pooltest.New(2, 2, func(m *pool.Member) {
		if m.Party == pool.Agent(1) {
			m.Name, m.Names = "North", names
		}
	}).Pool, nil
}

func TestNamesAreSignedAndOnlyForARegionsOwn(t *testing.T) {
	p, failure := named(grid.Names{Buses: grid.NameList{{ID: 3, Name: "Harbour"}}, Branches: grid.NameList{{ID: 1, Name: "bus 3"}}})
	if failure != nil {
		t.Fatal(failure)
	}
	if _, err := pool.Parse(p.Marshal()); err != nil {
		t.Fatal(err)
	}
	if _, err := pool.Parse(bytes.Replace(p.Marshal(), []byte("Harbour"), []byte("Airport"), 1)); err == nil {
		t.Error("a bus was renamed in pool.json")
	}
	const text, want = "with regions [1 2] held, line 1 of region 1 is 3 MW over at bus 3, not bus 31, between regions 2 and 1",
		"with regions [1 “North” 2] held, line 1 “bus 3” of region 1 “North” is 3 MW over at bus 3 “Harbour”, not bus 31, between regions 2 and 1 “North”"
	if got := p.Current().WithNames(text); got != want {
		t.Errorf("it says: %s", got)
	}
	for what, names := range map[string]grid.Names{
		"another's bus":              {Buses: grid.NameList{{ID: 2, Name: "x"}}},
		"another's generator":        {Gens: grid.NameList{{ID: 2, Name: "x"}}},
		"a tie that starts opposite": {Branches: grid.NameList{{ID: 4, Name: "x"}}},
		"a bus twice":                {Buses: grid.NameList{{ID: 1, Name: "x"}, {ID: 1, Name: "y"}}},
	} {
		if _, failure := named(names); failure == nil {
			t.Errorf("a region named %s", what)
		}
	}
}
