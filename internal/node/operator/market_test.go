package operator

import (
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestBadMarketInputsNameTheirFieldAndChangeNothing(t *testing.T) {
	f := newFixture(t)
	c, point := f.serve(State{}), `{"mw": 1, "price": 2}`
	for want, field := range map[string]string{
		"point 2 of the curve: the price falls": `"curves": [{"gen": 1, "points": [` + point + `, {"mw": 1, "price": 1}]}]`,
		"the curve has 65 points":               `"curves": [{"gen": 1, "points": [` + strings.Repeat(point+",", 64) + point + `]}]`,
		"needs at least one point":              `"curves": [{"gen": 1, "points": []}]`,
		"curves[0] needs points":                `"curves": [{"gen": 1}]`,
		"curves[0].points[0] needs price":       `"curves": [{"gen": 1, "points": [{"mw": 1}]}]`,
		`unknown field "cost"`:                  `"curves": [{"gen": 1, "points": [{"mw": 1, "cost": 1}]}]`,
		"a ramp rate is -1":                     `"ramps": [{"gen": 1, "up": -1, "down": 1}]`,
		"ramps[1] gives generator 1 again":      `"ramps": [{"gen": 1, "up": 2, "down": 1}, {"gen": 1, "up": 1, "down": 1}]`,
		`has the field "loads" twice`:           `"loads": []`,
		`unknown field "Loads"`:                 `"Loads": []`,
		`has the field "mw" twice`:              `"telemetry": [{"gen": 1, "mw": 1, "mw": 2}]`,
		"has no branch 2":                       `"ratings": [{"branch": 2, "rate_a": 1}]`,
		"rate_c is -1":                          `"ratings": [{"branch": 1, "rate_c": -1}]`,
		"ratings[0] needs":                      `"ratings": [{"branch": 1}]`,
		"has no interface 2":                    `"interfaces": [{"interface": 2, "max_mw": 1}]`,
		"min_mw 30 is above max_mw 25":          `"interfaces": [{"interface": 5, "min_mw": 30}]`,
		"interfaces[0] needs":                   `"interfaces": [{"interface": 5}]`,
		"ramps[0] needs":                        `"ramps": [{"gen": 1, "up": 1}]`,
		"telemetry[0].mw must be a number":      `"telemetry": [{"gen": 1, "mw": "NaN"}]`,
		"has no generator 2":                    `"telemetry": [{"gen": 2, "mw": 1}]`,
	} {
		_, err := c.do(t.Context(), http.MethodPut, "/v1/regions/7/inputs/1", []byte(`{"loads": [{"bus": 1, "mw": 5}], `+field+"}"))
		if f.Expect(err, inputs.ErrInvalid); !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	f.ExpectLoads(1, false, 10, 20)
}

// The store forgets what is overruled. An offer of limits alone overrules only half of an earlier one.
func TestEachPartOfAnOfferStaysUntilItIsReplaced(t *testing.T) {
	f, random, want := newFixture(t), rand.New(rand.NewPCG(1, 1)), TwoBuses()
	c := f.serve(State{})
	for n := uint64(1); n <= 200; n++ {
		var in grid.Inputs
		v := float64(n)
		if random.IntN(12) == 0 {
			in.Offers = []grid.Offer{{Gen: 1, Limits: &grid.Limits{MaxMW: v}, Polynomial: &grid.Polynomial{C1: v}}}
		}
		if random.IntN(2) == 0 && in.Offers == nil {
			in.Offers = []grid.Offer{{Gen: 1, Limits: &grid.Limits{MaxMW: v + 0.5}}}
		}
		if random.IntN(12) == 0 {
			in.Curves = []grid.OfferCurve{{Gen: 1, Points: grid.Curve{{Price: v}}}}
		}
		if random.IntN(12) == 0 {
			in.Ramps = []grid.Ramp{{Gen: 1, Up: v}}
		}
		if random.IntN(2) == 0 {
			in.Telemetry = []grid.Telemetry{{Gen: 1, MW: v}}
		}
		f.Expect(c.PutInputs(t.Context(), n, in), nil)
		want, _ = want.With(in)
		if got, _ := f.Open(n, true); !got.Gens[0].Equal(want.Gens[0]) || (got.Gens[0].TelemetryMW == nil) != (in.Telemetry == nil) {
			t.Fatalf("interval %d has %+v, want %+v", n, got.Gens[0], want.Gens[0])
		}
	}
	if kept := f.KeptIntervals(); kept > inputs.KeptWhole+5 {
		t.Errorf("%d entries are kept", kept)
	}
}
