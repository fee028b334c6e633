package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestStoresAreReadExportedAndRerunInARealPool(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	d := newTradingDay(t, synth.Options{Reserves: true, LostUnits: 3, Stores: 20})
	var outcomes []*client.Outcome
	for n := 1; n <= 5; n++ {
		if n == 4 {
			d.Kill(pool.Agent(2))
		}
		if n == 5 {
			d.check(d.Start(pool.Agent(2)))
			d.check(d.AwaitReady(d.ctx, pool.Agent(2)))
		}
		o, _ := d.play(n)
		outcomes = append(outcomes, o)
	}
	last := outcomes[4]
	store := last.Generators[slices.IndexFunc(last.Generators, func(g client.Generator) bool { return g.MWh != nil && g.Region == 2 })]
	excerpts, err := d.reader.Excerpts(d.ctx, 2, 5, 5)
	d.check(err)
	if outcomes[2].AdderCostsPerH[2] == 0 || excerpts[0].AdderPerH != last.AdderCostsPerH[2] {
		t.Errorf("the adders cost %v, and %v in an excerpt", last.AdderCostsPerH, excerpts[0].AdderPerH)
	}
	row := fmt.Sprintf(",%d,%v,%v,2,5,", store.Gen, store.MW, *store.MWh)
	if out := d.run(append([]string{"export", "stores", "--pool", d.Dir}, d.urls()...)...); !strings.Contains(out, row) {
		t.Errorf("the table lacks %s:\n%s", row, out)
	}
	for _, o := range outcomes {
		d.run(d.solve(d.exports(o), d.urls()...)...)
	}
	correct := func(body string) []string {
		return d.solve(d.exports(last), append(d.urls(), "--correct", "2="+d.write("correction", fmt.Sprintf(body, store.Gen)))...)
	}
	if out := d.run(correct(`{"energy": [{"gen": %d, "mwh": 0}]}`)...); !strings.Contains(out, fmt.Sprintf(" %d ", store.Gen)) {
		t.Errorf("an empty store gains and loses nothing:\n%s", out)
	}
	d.fails("is above max_mwh", correct(`{"stores": [{"gen": %d, "min_mwh": 1e6}]}`)...)
}
