package node

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/publish/tables"
)

func TestAShortfallIsScrapedUnderItsZoneAndNoRegion(t *testing.T) {
	families, err := newRegistry(collector(func(out chan<- prometheus.Metric) {
		s := scrape{out, "agent-7"}
		s.scarcity([]tables.Scarcity{{Kind: dispatch.Shortage, Region: 7, MW: 8, Price: 5000}})
		s.shortfalls(model.Requirements{{Requirement: grid.Requirement{Zone: 2, Product: 1}, ShortMW: 20}})
	})).Gather()
	var labels []string
	for _, f := range families {
		for _, m := range f.GetMetric() {
			for _, l := range m.GetLabel() {
				if f.GetName() == "tieline_violation_mw" && m.GetGauge().GetValue() == 20 {
					labels = append(labels, l.GetName()+"="+l.GetValue())
				}
			}
		}
	}
	if got := strings.Join(labels, " "); err != nil || got != "kind=shortfall product=1 self=agent-7 zone=2" {
		t.Errorf("its labels are %q, or %v", got, err)
	}
}
