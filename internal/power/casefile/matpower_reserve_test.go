package casefile_test

import (
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
)

// Generator 3 can move 30 MW in ten minutes.
const threeGens = `mpc.baseMVA = 100; mpc.bus = [1 3 10 0 0 0 1; 2 1 0 0 0 0 2]; mpc.branch = [];
mpc.gen = [1 0 0 0 0 1 100 1 200 0 0 0 0 0 0 0 0 0; 1 0 0 0 0 1 100 1 200 0 0 0 0 0 0 0 0 0; 2 0 0 0 0 1 100 1 200 0 0 0 0 0 0 0 0 30];
mpc.gencost = [2 0 0 0; 2 0 0 0; 2 0 0 0];
`

func TestACasesReservesAreTheFirstInputsOfOneProduct(t *testing.T) {
	want := grid.CaseReserves{Zones: [][]int{{1, 3}, {3}}, RequiredMW: []float64{60, 20},
		Offers: []grid.ReserveOffer{{Gen: 1, Product: 1, MW: 50, Price: 2}, {Gen: 3, Product: 1, MW: 30, Price: 4}}}
	for _, offers := range []string{"cost = [2; 4]; mpc.reserves.qty = [50; 50];", "cost = [2 3 4]; mpc.reserves.qty = [50 9 50];"} {
		c := parse(t, threeGens+"mpc.reserves.zones = [1 0 1; 0 0 1]; mpc.reserves.req = [60; 20]; mpc.reserves."+offers)
		if again := parse(t, string(casefile.Format(c))); !reflect.DeepEqual(c.Reserves, want) || !reflect.DeepEqual(again.Reserves, want) {
			t.Errorf("got %+v, which reads back as %+v", c.Reserves, again.Reserves)
		}
		regions := c.Split(map[int]int{1: 1, 2: 2})
		if first, second := regions[0].Obligations, regions[1].Obligations; len(first) != 1 || first[0].MW != 30 || second[0].MW != 30 || second[1].MW != 20 {
			t.Errorf("the regions' obligations are %v and %v", first, second)
		}
	}
}

func TestBadReservesInACaseAreRefused(t *testing.T) {
	for want, tables := range map[string]string{
		"has 4 columns":         "zones = [1 0 1 1];",
		"there are 1 zones":     "zones = [1 0 1]; mpc.reserves.req = [1 2];",
		"obligation is -1":      "zones = [1 0 1]; mpc.reserves.req = -1;",
		"need a value for each": "zones = [1 0 1]; mpc.reserves.req = 1; mpc.reserves.cost = 1;",
		"price of reserve is":   "zones = [1 0 1]; mpc.reserves.req = 1; mpc.reserves.cost = [1 -1];",
	} {
		if _, err := casefile.ParseCase("case.m", []byte(threeGens+"mpc.reserves."+tables)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
