package casefile

import (
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestNamesFollowTheirRowsIntoRegions(t *testing.T) {
	plain := &grid.Case{
		BaseMVA: 100, Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 9}}, {Bus: grid.Bus{ID: 4}}, {Bus: grid.Bus{ID: 6}}}, Gens: []grid.Gen{{ID: 1, Bus: 9}, {ID: 2, Bus: 4}},
		Branches: []grid.CaseBranch{{ID: 1, From: 9, To: 4, ReactancePU: 1}, {ID: 2, From: 6, To: 9, ReactancePU: 1}},
	}
	read := func(names string) *grid.Case {
		t.Helper()
		c, err := ParseCase("case.m", append(Format(plain), names...))
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	c := read(`mpc.bus_name = {
		'St John''s   345 ';  % padded
		'';
		"` + strings.Repeat("é", grid.MaxNameBytes) + `";
	};
	mpc.gen_name = {'Unit 1' 'CT' 'Oil'; '50% {wind}' 'WT' 'Wind'};
	mpc.branch_name = {'Over', 'Under'};`)
	regions := c.Split(map[int]int{9: 1, 6: 1, 4: 2})
	for i, want := range []grid.Names{
		{Buses: grid.NameList{{ID: 6, Name: strings.Repeat("é", grid.MaxNameBytes/2)}, {ID: 9, Name: "St John's 345"}}, Gens: grid.NameList{{ID: 1, Name: "Unit 1"}}, Branches: grid.NameList{{ID: 1, Name: "Over"}, {ID: 2, Name: "Under"}}},
		{Gens: grid.NameList{{ID: 2, Name: "50% {wind}"}}},
	} {
		if !reflect.DeepEqual(regions[i].PublicNames(), want) {
			t.Errorf("region %d has %+v", i+1, regions[i].PublicNames())
		}
	}
	if regions[1].Names.Branches.Of(1) != "Over" {
		t.Error("the region that a tie ends in cannot use its name")
	}
	if again, err := ParseCase("case.m", Format(c)); err != nil || !reflect.DeepEqual(again, c) {
		t.Errorf("written and read again, it is %+v: %v", again, err)
	}
	for _, unusable := range []string{`mpc.bus_name = {'a'; 'b'};`, `x = 'a'; mpc.bus_name = cellstr(x);`, `mpc.gen_name = {upper('a'); 'b'};`} {
		if c := read(unusable); !c.Names.Equal(&grid.Names{}) {
			t.Errorf("%s gave %+v", unusable, c.Names)
		}
	}
}
