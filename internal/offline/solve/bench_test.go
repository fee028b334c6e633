package solve

import (
	"os"
	"strconv"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
)

// BenchmarkWarmInterval times one interval after another of the workload
// folder named by TIELINE_WORKLOAD, or else of the Westmark pool. It walks to
// the last interval and back, so that every step is one of the workload's own.
func BenchmarkWarmInterval(b *testing.B) {
	w, pool := benchWorkload(b), new(Pool)
	mustBeOptimal(b, w.Regions(1), pool.Interval(b.Context(), w.Regions(1), Options{}))
	n, direction, rounds, slowest := 1, 1, 0, 0.0
	for b.Loop() {
		if n+direction < 1 || n+direction > w.Scenario.Intervals {
			direction = -direction
		}
		n += direction
		before, regions := b.Elapsed(), w.Regions(n)
		out := pool.Interval(b.Context(), regions, Options{})
		b.StopTimer()
		rounds, slowest = rounds+out.Rounds, max(slowest, (b.Elapsed()-before).Seconds())
		mustBeOptimal(b, regions, out)
		b.StartTimer()
	}
	b.ReportMetric(float64(rounds)/float64(b.N), "rounds/op")
	b.ReportMetric(slowest, "slowest-s")
}

func benchWorkload(b *testing.B) *workload.Workload {
	path := os.Getenv("TIELINE_WORKLOAD")
	if path == "" {
		return generate(b, synth.Options{Seed: 1})
	}
	regions, _ := strconv.Atoi(os.Getenv("TIELINE_REGIONS"))
	w, err := workload.Load(path, workload.Options{Regions: regions})
	if err != nil {
		b.Fatal(err)
	}
	if w.Scenario.Intervals < 2 {
		b.Fatalf("%s has no second interval to start warm", path)
	}
	return w
}
