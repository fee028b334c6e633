package console

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

const ownDetail = `{"region": 1, "caught_up": true, "connected": true, "inputs": {}, "headroom": [], "links": [], "inputs_turned_away": [], "majority": 2,
	"warnings": ["generator 1 could not have reached 1000 MW"],
	"generators": [
		{"gen": 1, "bus": 1, "in_service": true, "pmin": 0, "pmax": 1200, "low_mw": 0, "high_mw": 1100, "c1": 97.5, "c2": 0, "mw": 0, "lmp": 30, "telemetry_mw": 1000},
		{"gen": 2, "bus": 3, "in_service": true, "pmin": 0, "pmax": 90, "low_mw": 0, "high_mw": 90, "c1": 30, "c2": 0, "mw": 50, "lmp": 30}],
	"buses": [{"bus": 1, "load_mw": 5}, {"bus": 2, "load_mw": 5}, {"bus": 3, "load_mw": 5}],
	"lines": [
		{"branch": 1, "from": 1, "to": 2, "in_service": true, "limit_mw": 40, "flow_mw": -30},
		{"branch": 2, "from": 2, "to": 3, "in_service": true, "limit_mw": 40, "flow_mw": 45}],
	"ties": [{"branch": 3, "neighbour": 2, "in_service": true}, {"branch": 12, "neighbour": 4, "in_service": true}]}`

// openOwnRegion shows My region as an agent would serve it.
func openOwnRegion(t *testing.T) *browser {
	b := newBrowser(t)
	p := pooltest.Congested(func(m *pool.Member) {
		if m.Party == pool.Agent(1) {
			m.Names.Buses = grid.NameList{{ID: 3, Name: "Harbour"}}
		}
	})
	p.Open().Save()
	mux := http.NewServeMux()
	mux.Handle("/console/1/", http.StripPrefix("/console/1", replicaAPI(1, apitest.NewReplica(p))))
	mux.HandleFunc("/console/1/v1/region", func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(ownDetail)) })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	b.open(server.URL + "/console/1/#/region")
	b.shows("#lines", "Harbour")
	return b
}

func (b *browser) search(selector, text string) {
	b.Helper()
	b.until(`Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event('input'))`, selector, text)
}

func TestMyRegionShowsFlowsAndFitsALaptopAndAPhone(t *testing.T) {
	b := openOwnRegion(t)
	b.shows("#lines tbody tr:first-child", "Branch 2", "Overloaded: +45.0", "113%")
	b.shows("#lines tbody tr:last-child", "Branch 1", "−30.0", "75%")
	b.shows("#generators tr", "Generator 1", "97.5030.00Idle: offer above the price")
	b.shows("#cautions", "Your inputs", "could not have reached")

	run(b, chromedp.EmulateViewport(1280, 800))
	b.until(`innerWidth === 1280 && [...document.querySelectorAll('.scroll')].every((table) => table.scrollWidth <= table.clientWidth)`)
	run(b, chromedp.EmulateViewport(360, 800))
	b.until(`innerWidth === 360 && document.documentElement.scrollWidth <= 360`)
}

func TestSortingWithTheKeyboardKeepsTheFocus(t *testing.T) {
	b := openOwnRegion(t)
	const byLine = `#lines button[data-column="0"]`
	b.press(byLine, "\r")
	b.shows("#lines tbody tr:first-child", "Branch 1")
	b.until(`document.activeElement.matches(%q)`, byLine+`[aria-pressed="true"]`)
}

func TestAThingIsFoundAsThePagesNameIt(t *testing.T) {
	b := openOwnRegion(t)
	for text, want := range map[string]string{ // how many generators, ties, lines and buses
		"Bus 2": "0 0 2 1", "generator 2": "1 0 0 0", "Branch 2": "0 0 1 0", "2": "1 0 2 1", "Region 4": "0 1 0 0",
		"harb": "1 1 1 1", "Harbour · bus 3": "1 1 1 1", "Bus 32": "0 0 0 0", "constructor 1": "0 0 0 0",
	} {
		b.search(".title input", text)
		if got := evaluate[string](b, `['generators', 'ties', 'lines', 'buses'].map((id) => document.querySelectorAll('#' + id + ' tbody tr').length).join(' ')`); got != want {
			t.Errorf("%q finds %s, and not %s", text, got, want)
		}
	}
	b.click("a.brand")
	b.counts(pricedCells, 4)
	b.search(".map input[type=search]", "Region 4")
	b.shows(".card", "Region 4")
	b.click(".card a")
	b.shows("h1", "Region 4")
	b.press(".title input", "Bus 5\r")
	b.shows("h1", "Bus 5 in Region 2")
	b.click(`nav a[href="#/intervals"]`)
	b.shows("h1", "Intervals")
	b.press(".title input", "2026-01-01 00:14:59 UTC\r")
	b.shows("h1", "Interval 3")
}
