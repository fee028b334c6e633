package grid

import (
	"reflect"
	"strings"
	"testing"
)

func TestNamesFollowTheirRowsIntoRegions(t *testing.T) {
	plain := &Case{
		BaseMVA: 100, Buses: []CaseBus{{Bus: Bus{ID: 9}}, {Bus: Bus{ID: 4}}, {Bus: Bus{ID: 6}}}, Gens: []Gen{{ID: 1, Bus: 9}, {ID: 2, Bus: 4}},
		Branches: []CaseBranch{{ID: 1, From: 9, To: 4, ReactancePU: 1}, {ID: 2, From: 6, To: 9, ReactancePU: 1}},
	}
	read := func(names string) *Case {
		t.Helper()
		c, err := ParseCase("case.m", append(plain.Format(), names...))
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	c := read(`mpc.bus_name = {
		'St John''s   345 ';  % padded
		'';
		"` + strings.Repeat("é", MaxNameBytes) + `";
	};
	mpc.gen_name = {'Unit 1' 'CT' 'Oil'; '50% {wind}' 'WT' 'Wind'};
	mpc.branch_name = {'Over', 'Under'};`)
	regions := c.Split(map[int]int{9: 1, 6: 1, 4: 2})
	for i, want := range []Names{
		{NameList{{6, strings.Repeat("é", MaxNameBytes/2)}, {9, "St John's 345"}}, NameList{{1, "Unit 1"}}, NameList{{1, "Over"}, {2, "Under"}}},
		{Gens: NameList{{2, "50% {wind}"}}},
	} {
		if !reflect.DeepEqual(regions[i].PublicNames(), want) {
			t.Errorf("region %d has %+v", i+1, regions[i].PublicNames())
		}
	}
	if regions[1].Names.Branches.Of(1) != "Over" {
		t.Error("the region that a tie ends in cannot use its name")
	}
	if again, err := ParseCase("case.m", c.Format()); err != nil || !reflect.DeepEqual(again, c) {
		t.Errorf("written and read again, it is %+v: %v", again, err)
	}
	for _, unusable := range []string{`mpc.bus_name = {'a'; 'b'};`, `x = 'a'; mpc.bus_name = cellstr(x);`, `mpc.gen_name = {upper('a'); 'b'};`} {
		if c := read(unusable); !c.Names.Equal(&Names{}) {
			t.Errorf("%s gave %+v", unusable, c.Names)
		}
	}
}
