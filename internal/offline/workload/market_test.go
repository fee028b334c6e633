package workload

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

var marketSample = map[string]string{
	"market.json":   `{"ramp_minutes": 5, "shortage_price": 900, "contingency_price_cap": 2}`,
	"curves.csv":    "interval,gen,mw,price\n1,1,50,20\n4,1,0,7\n1,1,50,35\n",
	"offers.csv":    "interval,gen,pmin,pmax,c2,c1\n2,1,5,100,,\n3,1,5,90,0.5,2\n4,1,5,80,0.5,3\n5,1,5,70, ,\n",
	"ramps.csv":     "interval,gen,up,down\n2,1,3,0\n",
	"telemetry.csv": "interval,gen,mw\n3,1,0\n",
}

func TestACostStaysUntilAnotherReplacesIt(t *testing.T) {
	w, dir := load(t, folder(t, marketSample), Options{}), t.TempDir()
	must(t, w.Write(dir))
	step, flat := grid.Curve{{MW: 50, Price: 20}, {MW: 50, Price: 35}}, grid.Curve{{Price: 7}}
	for _, w := range []*Workload{w, load(t, dir, Options{})} {
		same(t, w.Market, grid.Market{RampMinutes: 5, Penalties: grid.Penalties{ShortagePrice: 900, ContingencyPriceCap: 2}})
		base := w.Base()[0]
		for n, want := range map[int]grid.Gen{
			1: {MaxMW: 200, Curve: step},
			2: {MinMW: 5, MaxMW: 100, Curve: step, RampUp: 3},
			3: {MinMW: 5, MaxMW: 90, C2: 0.5, C1: 2, RampUp: 3, TelemetryMW: new(0.0)},
			4: {MinMW: 5, MaxMW: 80, Curve: flat, RampUp: 3}, // the curve wins, and the telemetry is gone
			5: {MinMW: 5, MaxMW: 70, Curve: flat, RampUp: 3},
		} {
			want.ID, want.Bus, want.InService, want.C0 = 1, 1, true, 5
			same(t, w.Regions(n)[0].Gens[0], want)
			same(t, w.Schedule.Only(base).Inputs(base, n), w.Inputs(base.ID, n))
			restated, err := w.Regions(3)[0].With(w.Regions(n)[0].Restated())
			must(t, err)
			same(t, restated.Gens[0], want)
		}
	}
}

func TestBadMarketFilesNameTheirLine(t *testing.T) {
	const curves, ramps = "interval,gen,mw,price\n1,1,50,20\n", "interval,gen,up,down\n"
	for want, text := range map[string]string{
		"curves.csv:3: generator 1: point 2 of the curve: the price falls": curves + "1,1,60,19\n",
		"curves.csv:4: generator 1: point 2 of the curve: mw falls":        curves + "2,1,0,0\n1,1,40,20\n",
		"curves.csv:66: generator 1: the curve has 65 points":              curves + strings.Repeat("1,1,60,20\n", 70),
		`curves.csv:3: price is "NaN"`:                                     curves + "1,1,60,NaN\n",
		"curves.csv:3: the case has no generator 2":                        curves + "1,2,60,20\n",
		"ramps.csv:2: generator 1: a ramp rate is -1":                      ramps + "1,1,2,-1\n",
		`ramps.csv:2: up is ""`:                                            ramps + "1,1,,\n",
		"telemetry.csv:2: generator 1: the telemetry is 1e+09":             "interval,gen,mw\n1,1,1e9\n",
		`offers.csv:2: give both c2 and c1`:                                "interval,gen,pmin,pmax,c2,c1\n1,1,0,9,,5\n",
		`market.json:2: there is no key called "Ramp_minutes"`:             "{\n\"Ramp_minutes\": 5}",
		"market.json:1: shortage_price is 0, but must be a number above 0": `{"shortage_price": 0}`,
		"market.json:1: surplus_price is null":                             `{"surplus_price": null}`,
		"market.json:1: line_price_cap is 1e+09":                           `{"line_price_cap": 1e9}`,
		"market.json:2: invalid character":                                 "{\n\"ramp_minutes\": NaN}",
	} {
		file, _, _ := strings.Cut(want, ":")
		if _, err := Load(folder(t, map[string]string{file: text}), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
