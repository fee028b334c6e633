package console

import (
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
)

func TestPairsInterfacesAndHeldExchangesAreNamed(t *testing.T) {
	b, s := newBrowser(t), newStage(t)
	sums := s.pool.SaveSecure().Parts[0].Listing.Sums
	s.show(1)
	pair := fmt.Sprintf("Branch %d, for the loss of Branch %d", sums[0].Branch, sums[0].Contingency)
	b.open(s.url)
	b.shows("#standing", "2 pairs, 1 interface", "24checked", "6 skipped")
	b.shows("#alarms", "Contingency overload of 4.50 MW at $3,000/MWh", pair)
	b.click("#alarms a")
	b.shows("#violations tr", pair, "4.50$3,000")
	b.shows("tbody tr", pair, "4.50 MW over", "$1,750.00")
	b.shows("tbody tr", "Interface 1", "At minimum", "$12.25")

	got := evaluate[string](b, `Promise.all([import('/panels/violations.js'), import('/dom.js')]).then(([{sentences, sums}, {h}]) => {
		const short = {kind: 'shortage', bus: 4, mw: 7, price: 5000, region: 99};
		return h('p', sentences(sums([short, {...short, mw: 2, held: true}]))).textContent;
	})`)
	if want := " Shortage of 7.00 MW at $5,000/MWh in Region 99 (Bus 4). Shortage of 2.00 MW at $5,000/MWh in the held exchange of Region 99."; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAnAbsentRegionsContingenciesAreShownAsUnchecked(t *testing.T) {
	b, s := newBrowser(t), newStage(t)
	s.pool.SaveSecure()
	s.pool.SaveSecure(4)
	s.show(2)
	b.open(s.url)
	b.shows("#standing", "22checked", fmt.Sprintf("%d unchecked: not known to be secure", s.pool.Pool.Current().ContingenciesOf(4)))
}

func TestAPriceHasOneColourAndATimeNamesItsZone(t *testing.T) {
	b := newBrowser(t)
	server := httptest.NewServer(Handler())
	t.Cleanup(server.Close)
	b.open(server.URL)
	if got := evaluate[string](b, `import('/map/scale.js').then((m) => [-20, 38, 3147].map(m.priceClass).join())`); got != "p0,p5,p11" {
		t.Errorf("the colours are %s", got)
	}
	if _, err := chromedp.Call(b.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: "America/Chicago"}); err != nil {
		t.Fatal(err)
	}
	b.reload()
	got := evaluate[string](b, `import('/format.js').then((m) => ['06', '07'].map((hour) => m.moment(Date.parse('2026-11-01T' + hour + ':30Z'))).join())`)
	if want := "2026-11-01 01:30:00 CDT,2026-11-01 01:30:00 CST"; got != want {
		t.Errorf("the hour that repeats is shown as %s, not %s", got, want)
	}
}
