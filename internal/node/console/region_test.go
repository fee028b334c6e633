package console

import (
	"net/http/httptest"
	"testing"
)

func TestAGeneratorIsShownWithItsOwnKindOfOffer(t *testing.T) {
	b := newBrowser(t)
	server := httptest.NewServer(Handler())
	t.Cleanup(server.Close)
	b.open(server.URL)
	const stepped = `curve: [{mw: 50, price: 20}, {mw: 80, price: 20}, {mw: 80, price: 35}, {mw: 100, price: 45}]`
	const points = "50.00 MW at $20.00\n80.00 MW at $20.00\n80.00 MW at $35.00\n100.00 MW at $45.00"
	for generator, want := range map[string]string{
		stepped + ", mw: 90, telemetry_mw: 88": "88.0|Marginal|" + points + "|40.00",
		stepped + ", mw: 80":                   "–|At a step|" + points + "|20.00",
		stepped:                                "–||" + points + "|–",
		"curve: [{mw: 0, price: 7}], mw: 0, pmax: 0":  "–|Unavailable|0.00 MW at $7.00|7.00",
		"c1: 10, c2: 0.1, mw: 50":                     "–|Marginal|Quadratic|20.00",
		"c1: 24, mw: 50, high_mw: 50":                 "–|Ramping up|Flat|24.00",
		"c1: 24, mw: 50, high_mw: undefined":          "–|Not known|Flat|24.00", // the same, after a restart
		"c1: 24, mw: 100, bid_lost: true":             "–|Not known|Flat|24.00",
		"c1: 24, mw: 0, lmp: 20":                      "–|Idle: offer above the price|Flat|24.00",
		"c1: 24, mw: 100, lmp: 30":                    "–|At maximum: offer below the price|Flat|24.00",
		"c1: 24, mw: 8, pmin: 8, high_mw: 8, lmp: 30": "–|At minimum: cannot ramp yet|Flat|24.00",
		stepped + ", mw: 80, pmin: 80, lmp: 30":       "–|At minimum: offer above the price|" + points + "|35.00",
		"c1: 24, mw: 50, held: true":                  "–|Held|Flat|24.00",
	} {
		got := evaluate[string](b, `Promise.all([import('/panels/equipment.js'), import('/dom.js')]).then(([{generatorColumns}, {h}]) => {
			const g = {gen: 1, in_service: true, pmin: 0, pmax: 100, low_mw: 0, high_mw: 100, c1: 0, c2: 0, %s};
			const cells = ['Telemetry', 'State', 'Curve', 'Offer'].map((name) => h('td', generatorColumns.find((c) => c.name === name).cell(g)));
			return cells.map((td) => (td.innerHTML.includes('NaN') ? td.innerHTML : td.textContent)).join('|');
		})`, generator)
		if got != want {
			t.Errorf("{%s} is shown as %q, not %q", generator, got, want)
		}
	}
}

func TestAGeneratorsPriceIsMarkedIfItsBusIsDead(t *testing.T) {
	b, server := newBrowser(t), httptest.NewServer(Handler())
	t.Cleanup(server.Close)
	b.open(server.URL)
	got := evaluate[string](b, `Promise.all([import('/panels/equipment.js'), import('/dom.js')]).then(([{generatorColumns, generatorRows}, {h}]) => {
		const generators = [{gen: 1, bus: 1, lmp: 20}, {gen: 2, bus: 2, lmp: 20}];
		const rows = generatorRows({generators, buses: [{bus: 1}, {bus: 2, status: 'dead', priced_as: 1}]});
		return rows.map((g) => h('td', generatorColumns.find((c) => c.name === 'Price').cell(g)).textContent).join('|');
	})`)
	if got != "20.00|Dead: priced as bus 1 20.00" {
		t.Errorf("the prices are shown as %q", got)
	}
}
