package node

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/tables"
)

// surge has region 2 foretell more load for an interval than the pool can serve.
func (p *testPool) surge(interval int) {
	plans := p.plans(2, interval)
	for i := range plans.Loads {
		plans.Loads[i].MW *= 10
	}
	check(<-p.put(2, interval, plans))
}

// outlookGauges has each by its name and its labels' values, as in "violation_mw shortage 2".
func outlookGauges(collect func(scrape, uint64), committed uint64) map[string]float64 {
	registry, all := prometheus.NewRegistry(), map[string]float64{}
	registry.MustRegister(collector(func(out chan<- prometheus.Metric) { collect(scrape{out: out}, committed) }))
	for _, family := range must(registry.Gather()) {
		for _, m := range family.Metric {
			key := strings.TrimPrefix(family.GetName(), "tieline_outlook_")
			for _, label := range m.Label {
				key = strings.TrimSpace(key + " " + label.GetValue())
			}
			all[key] = m.Gauge.GetValue()
		}
	}
	return all
}

// gaugesOf works out what the metrics should be for some regions, from the advice after interval 1 and the loads that were given.
func (p *testPool) gaugesOf(advice []*signed.Outcome, regions ...int) map[string]float64 {
	want := map[string]float64{"asked_intervals": outlookIntervals, "intervals": outlookIntervals}
	for i, o := range slices.Backward(advice) {
		ahead, prices, parts := fmt.Sprint(" ", i+1), []float64{}, []dispatch.Part{}
		want["shortage_mw"+ahead] = 0
		for _, region := range regions {
			data, _ := p.agents[region].nodes[0].inputs.Advisory(o.Last())
			for _, b := range data.Buses {
				want["load_mw"+ahead] += b.LoadMW
			}
			parts = append(parts, o.Parts[region-1])
			shortMW := 0.0
			for _, v := range dispatch.Violations(p.workload.Market.Penalties, o.Parts[region-1]) {
				if v.Kind == dispatch.Shortage {
					shortMW += v.MW
				}
			}
			if worst := fmt.Sprint("violation_mw shortage ", region); shortMW > 0 || len(regions) == 1 {
				want[worst] = max(want[worst], shortMW)
			}
			want["shortage_mw"+ahead] += shortMW
			for _, price := range o.Parts[region-1].Outputs.Prices {
				prices = append(prices, price.LMP)
			}
		}
		want["mean_price"+ahead], want["max_price"+ahead] = tables.Sum(parts...).MeanLMP, slices.Max(prices)
		if want["shortage_mw"+ahead] > 0 {
			want["shortage_timestamp_seconds"] = float64(p.replicas[1].Pool().Current().Settings.Opening(o.Last()).UnixMilli()) / 1000
		}
	}
	return want
}

func TestTheOutlooksMetricsAreThoseOfItsAdvice(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := outlookPool(t, outlookIntervals)
		p.surge(3)
		p.surge(4)
		advice := []*signed.Outcome{p.advice(1, 1, 2), p.advice(1, 1, 3), p.advice(1, 1, 4)}
		short, calm := p.agents[2].nodes[0], p.agents[4].nodes[0]
		p.until("the agents had it all", func() bool { return short.outlook.Load() == nil && calm.outlook.Load() == nil })
		ofPool := outlookGauges(p.replicas[1].collectOutlook, 1)
		if ofPool["shortage_mw 1"] != 0 || ofPool["shortage_mw 3"] == 0 || ofPool["shortage_mw 3"] >= ofPool["shortage_mw 2"] {
			t.Fatalf("the shortage does not come second, and then ease: %v", ofPool)
		}
		for who, c := range map[string]struct{ got, want map[string]float64 }{
			"a replica": {ofPool, p.gaugesOf(advice, 1, 2, 3, 4)},
			"agent-2":   {outlookGauges(short.collectOutlook, 1), p.gaugesOf(advice, 2)},
			"agent-4":   {outlookGauges(calm.collectOutlook, 1), p.gaugesOf(advice, 4)},
		} {
			for key, want := range c.want {
				if got, has := c.got[key]; !has || math.Abs(got-want) > sameFigures {
					t.Errorf("%s has %s at %v (%t), and not %v", who, key, got, has, want)
				}
			}
		}
		if later := outlookGauges(p.replicas[1].collectOutlook, 3); later["intervals"] != 1 || later["load_mw 1"] != ofPool["load_mw 3"] {
			t.Errorf("two intervals later they are %v", later)
		}
		if past := outlookGauges(short.collectOutlook, 4); len(past) != 3 || past["violation_mw shortage 2"] != 0 {
			t.Errorf("once it has all passed they are %v", past)
		}
	})
}

func TestOlderAdviceDoesNotStandForAnIntervalThatIsNowInfeasible(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := outlookPool(t, outlookIntervals, func(m *grid.Market) { m.ShortagePrice = 0 })
		p.advice(1, 1, 3)
		p.surge(3)
		p.until("the next outlook got past it", func() bool {
			o := p.replicas[1].outlook.Load()
			return o != nil && o.Base.Interval == 2 && o.reached.Load() >= 3
		})
		for _, f := range must(p.replicas[1].Outlooks().Coming(2)) {
			if f.Interval == 3 && f.ShortageMW == 0 {
				t.Errorf("the calm advice after interval %d stands, though the next outlook found that interval infeasible", f.After)
			}
		}
		refused := p.replicas[1].Outlooks().Refused(2)
		gauge := outlookGauges(p.replicas[1].collectOutlook, 2)["refused_intervals"]
		if len(refused) == 0 || refused[0].Key != (tables.AdviceKey{After: 2, Interval: 3}) || gauge < 1 {
			t.Errorf("it tells of the refusals %+v", refused)
		}
		p.until("an agent dropped its own older advice", func() bool {
			return !slices.ContainsFunc(p.agents[1].nodes[0].advice.Coming(2), func(f *tables.Forecast) bool { return f.Interval == 3 })
		})
		if p.replicas[1].ledger.Last() != 2 {
			t.Error("the agent kept it until the interval had passed")
		}
	})
}
