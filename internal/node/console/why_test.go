package console

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/explain"
)

// congestedSites serves a pool in which a rating, a pair and an interface bind.
func congestedSites(t *testing.T, api func(id int, r *apitest.Replica) http.Handler) (*pooltest.Pool, apitest.Sites) {
	sites := apitest.Sites{1: apitest.NewSite(t), 2: apitest.NewSite(t), 3: apitest.NewSite(t)}
	p := pooltest.Congested(func(m *pool.Member) {
		if m.Party.IsReplica() {
			m.API = sites[m.Party.ID].URL()
		}
	})
	for id, s := range sites {
		s.Serve(id, p, api)
	}
	return p, sites
}

// replacing serves what another handler does, with some words changed while a switch is on.
func replacing(honest http.Handler, on *atomic.Bool, old, with string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		answer := httptest.NewRecorder()
		honest.ServeHTTP(answer, req)
		body := answer.Body.Bytes()
		if on.Load() {
			body = bytes.ReplaceAll(body, []byte(old), []byte(with))
		}
		w.WriteHeader(answer.Code)
		w.Write(body)
	})
}

func whyOf(o *signed.Outcome, bus int) string {
	e, _ := explain.Price(o, bus)
	return fmt.Sprintf("Why $%.2fin the dispatch of interval %d", e.LMP, e.Interval)
}

// addsUp sees that the column of parts, as a reader would add it, gives the price under it.
func (b *browser) addsUp() {
	b.Helper()
	column := evaluate[[]float64](b, `[...document.querySelectorAll('#why tbody td:nth-child(2)')].map((td) => Number(td.textContent.replace('−', '-').replace(',', '')))`)
	left := column[len(column)-1]
	for _, part := range column[:len(column)-1] {
		left -= part
	}
	if len(column) < 3 || math.Abs(left) > 0.001 {
		b.Errorf("the parts and the price are %v", column)
	}
}

func TestABusPageSplitsItsPriceAsAMajorityOfReplicasDo(t *testing.T) {
	longtest.Medium(t)
	b := newBrowser(t)
	var lies [4]atomic.Bool // each replica's is another
	p, sites := congestedSites(t, func(id int, r *apitest.Replica) http.Handler {
		return replacing(replicaAPI(id, r), &lies[id], `"limit_mw":`, fmt.Sprint(`"limit_mw":`, id))
	})
	first := p.Open().Save()
	sites.Show(p)
	lies[1].Store(true)
	b.open(serveMirror(t, p.Pool) + "/#/history?bus=2")
	b.shows("#why .heading", whyOf(first, 2), "the replicas’ word")
	b.shows("#why tr", "Branch 1 · region 1", "40.040.0$")
	b.shows("#why tr", "Branch 12, for the loss of Branch ", "110.0110.0$")
	b.shows("#why tr", "Interface 1", "60.060.0$")
	b.shows("#why .footnote", "Nothing signs the shift factors")
	b.addsUp()

	// With no two alike, it shows only what the signed dispatch has.
	lies[2].Store(true)
	p.Regions[3].Buses[1].LoadMW += 30
	second := p.Open(1).Save()
	sites.Show(p)
	b.shows("#why", whyOf(second, 2), "Congestion", "Price Held", "too few replicas gave the same")
	b.counts("#why .word", 0)
	b.addsUp()
}

func TestAnEarlierIntervalOfABusHasAnAddressOfItsOwn(t *testing.T) {
	longtest.Medium(t)
	b := newBrowser(t)
	p, sites := congestedSites(t, replicaAPI)
	first := p.Open().Save()
	p.Refuse(12, "late") // so that interval 1 is over an hour old
	p.Regions[3].Buses[1].LoadMW += 30
	last := p.Open().Save()
	sites.Show(p)
	page := serveMirror(t, p.Pool) + "/#/history?bus=2"
	b.open(page)
	b.shows("#why", whyOf(last, 2))

	b.shows("#span", "12 intervals")
	b.click(".plot") // in its middle, where the refusal is
	b.until(`location.hash === '#/history?region=1&bus=2&over=hour&at=13'`)
	b.reload()
	b.shows("#span", "Reading, pinned", "Interval 2–13Refused")
	b.shows("#why", whyOf(first, 2), "Interface 1")
	b.counts(".plot .pinned", 3)

	b.click("#steps button:first-child")
	b.shows(`#span a[href="#/intervals/1"]`)
	b.click("#steps button:last-child")
	b.shows("#why", whyOf(last, 2))
	if hash := evaluate[string](b, "location.hash"); strings.Contains(hash, "at=") {
		t.Errorf("the page follows the newest interval, at %s", hash)
	}
	b.open(page + "&at=99")
	b.shows("#span", "Interval 99 cannot be shown")
	b.open(page + "&at=x")
	b.shows("#span", "There is no interval x")
}

func TestAWholeGridWithLossesIsNotSaidToBeInPieces(t *testing.T) {
	longtest.Medium(t)
	b := newBrowser(t)
	p, sites := congestedSites(t, replicaAPI)
	p.AddLosses()
	o := p.Open().Save()
	sites.Show(p)
	b.open(serveMirror(t, p.Pool) + "/#/history?bus=2")
	b.shows("#why", whyOf(o, 2), "weighted by losses", "Losses", "Congestion at the loads")
	if text := evaluate[string](b, `document.querySelector('#why').textContent`); strings.Contains(text, "in pieces") || strings.Contains(text, "Unexplained") {
		t.Errorf("the split is: %s", text)
	}
	b.addsUp()
}
