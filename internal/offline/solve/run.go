package solve

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/storage"
	"tieline.dev/tieline/internal/protocol/pool"
)

// An Observer is told how a run is going.
type Observer interface {
	// Round follows each round.
	Round(interval, round int, residuals model.Residuals)
	// Interval follows each interval. The dispatch is nil if it was refused.
	Interval(report workload.IntervalReport, dispatch *Dispatch)
}

// Run solves each of a workload's intervals in turn, and writes the result
// folder. A refused interval is a result like any other, and not an error.
func Run(ctx context.Context, w *workload.Workload, dir string, observer Observer) error {
	return RunTraced(ctx, w, dir, observer, nil)
}

// RunTraced is Run with a trace.
func RunTraced(ctx context.Context, w *workload.Workload, dir string, observer Observer, trace *Trace) error {
	folder, err := workload.NewResultFolder(dir)
	if err != nil {
		return err
	}
	r := runner{workload: w, observer: observer, trace: trace, inForce: new(Dispatch), stores: map[int]storage.Signed{}}
	for n := 1; n <= w.Scenario.Intervals; n++ {
		report, dispatch := r.interval(ctx, n)
		if ctx.Err() != nil {
			return fmt.Errorf("stopped in interval %d: %w", n, context.Cause(ctx))
		}
		if err := record(folder, report, dispatch); err != nil {
			return err
		}
		observer.Interval(report, dispatch)
	}
	return nil
}

type runner struct {
	workload *workload.Workload
	observer Observer
	trace    *Trace
	pool     Pool
	inForce  *Dispatch
	stores   map[int]storage.Signed // in that
}

func (r *runner) interval(ctx context.Context, n int) (workload.IntervalReport, *Dispatch) {
	start, scenario := time.Now(), r.workload.Scenario
	ctx, cancel := context.WithTimeoutCause(ctx, scenario.Deadline(),
		fmt.Errorf("the optimisation did not converge by the deadline of %g s", scenario.DeadlineS))
	defer cancel()
	market, regions, inForceMW := r.workload.Market, r.workload.Regions(n), r.inForce.OutputsMW()
	for i, region := range regions {
		region, _ = storage.Offer(region, storage.Rules{Market: market}, uint64(n), r.stores) // a workload with a fault is not loaded
		regions[i] = region.Under(market, inForceMW)
		regions[i].Date(uint64(n))
	}
	out := r.pool.Interval(ctx, regions, Options{MinRounds: scenario.MinRounds, Trace: r.trace,
		Method:   pool.Settings{Method: scenario.Method, WindowCents: scenario.WindowCents}.Optimiser(),
		Progress: func(round int, residuals model.Residuals) { r.observer.Round(n, round, residuals) }})

	report := workload.IntervalReport{Interval: n, Status: workload.Saved, Rounds: out.Rounds, Messages: out.Messages, Bytes: out.Bytes}
	var dispatch *Dispatch
	if out.Refusal != nil {
		report.Status, report.Reason = workload.Refused, out.Refusal.Error()
	} else {
		dispatch = NewDispatch(n, r.inForce.Digest, market, out.Results)
		r.inForce = dispatch
		for _, result := range out.Results {
			result.Outputs.NoteStores(r.stores, uint64(n))
		}
	}
	report.InForce, report.Seconds = r.inForce.Interval, float64(time.Since(start).Microseconds())/1e6
	return report, dispatch
}

func record(folder *workload.ResultFolder, report workload.IntervalReport, dispatch *Dispatch) error {
	if dispatch != nil {
		data, err := json.Marshal(dispatch)
		if err != nil {
			return err
		}
		if err := folder.WriteDispatch(report.Interval, append(data, '\n')); err != nil {
			return err
		}
	}
	return folder.Record(report)
}
