package drill

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/sleep"
)

// feedAhead gives the agents the inputs of the outlook after an interval, as far as no earlier outlook had them.
func (r *run) feedAhead(ctx context.Context, telling *sync.WaitGroup, n int) {
	for ahead := 1; ahead <= r.scenario.Outlook; ahead++ {
		if n == 1 || ahead == r.scenario.Outlook {
			r.feed(ctx, telling, n+ahead, r.inputsOf(n+ahead))
		}
	}
}

// awaitOutlook reads the outlook that follows a saved interval, until it is time to prepare the next. It times that from saved.
func (r *run) awaitOutlook(ctx context.Context, n int, saved time.Time) error {
	settings := r.roster().Settings
	lead := min(feedLead, r.scenario.Period()/5)
	ctx, cancel := context.WithDeadline(ctx, settings.Opening(uint64(n+1)).Add(-lead))
	defer cancel()
	report := &workload.OutlookReport{Seconds: []float64{}, Absent: []int{}}
	var documents []func() ([]byte, error) // written afterwards, so that the drill takes no core meanwhile
	for len(documents) < settings.Outlook && sleep.For(ctx, retryPause) {
		if advice, err := r.client.Advice(ctx, uint64(n), uint64(n+1+len(documents))); err == nil {
			report.Seconds = append(report.Seconds, math.Round(time.Since(saved).Seconds()*100)/100)
			report.Absent, documents = append([]int{}, advice.Absent...), append(documents, advice.Document)
		}
	}
	traffic := r.traffic()
	report.Bytes, r.counted = traffic.Bytes-r.counted.Bytes, traffic
	fmt.Fprintf(r.options.Progress, "its outlook: %d of %d intervals, after %v s, %.0f MB\n", len(documents), settings.Outlook, report.Seconds, float64(report.Bytes)/1e6)
	for i, document := range documents {
		text, err := document()
		if err == nil {
			err = r.results.WriteAdvice(n, n+1+i, text)
		}
		if err != nil {
			return err
		}
	}
	return r.results.Revise(func(all *workload.Report) { all.Intervals[len(all.Intervals)-1].Outlook = report })
}
