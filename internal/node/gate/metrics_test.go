package gate

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestScrapesThatWaitTogetherShareOneReadingButNoneGetsAnOlderOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readings, registry := 0, prometheus.NewRegistry()
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "reading"}, func() float64 {
			readings++
			time.Sleep(time.Second)
			return float64(readings)
		}))
		handler, p := Metrics(func() prometheus.Gatherer { return registry }), NewPort(8, nil)
		p.workers = NewTurns(1)
		var all sync.WaitGroup
		scrape := func(want int) {
			all.Go(func() {
				ctx := context.WithValue(t.Context(), connKey{}, &conn{port: p, class: &p.guests, life: t.Context()})
				defer Release(ctx)
				w := httptest.NewRecorder()
				if handler.ServeHTTP(w, httptest.NewRequestWithContext(ctx, "GET", "/", nil)); !strings.HasSuffix(w.Body.String(), fmt.Sprintln("\nreading", want)) {
					t.Errorf("want reading %d, but got %q", want, w.Body)
				}
			})
			synctest.Wait()
		}
		scrape(1)
		for range 100 {
			scrape(2)
		}
		all.Wait()
		scrape(3)
		all.Wait()
	})
}
