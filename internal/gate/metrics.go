package gate

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
)

// ServeMetrics answers a scrape, which is costly work like any other.
func ServeMetrics(w http.ResponseWriter, req *http.Request, from prometheus.Gatherer) {
	inTurn := prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) { return Work(req.Context(), from.Gather) })
	promhttp.HandlerFor(inTurn, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, req)
}
