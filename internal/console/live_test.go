package console

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/drill"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/synth"
	"tieline.dev/tieline/internal/workload"
)

const liveRegions = 7

// startPool runs real processes, whose leader lies in interval 2. It returns
// a verified console's address, and a function that stops them all.
func startPool(t *testing.T, binary string) (url string, stop func()) {
	w, err := synth.Generate(synth.Options{Buses: 140, Regions: liveRegions, Seed: 1, AgentsPerProcess: 4})
	if err != nil {
		t.Fatal(err)
	}
	w.Scenario.Faults = []workload.Fault{{Kind: workload.Equivocate, Interval: 2, Round: 2, Agents: []int{3}}}
	ready, ended := make(chan string, 1), make(chan struct{})
	demo := drill.Demo{
		Options: drill.Options{Out: t.TempDir(), Binary: binary, Progress: t.Output()}, Name: "Watched", Period: 4 * time.Second,
		Ready: func(p *pool.Pool) error {
			ready <- serveMirror(t, p)
			return nil
		},
		Settled: func(int, *client.Outcome, int, time.Duration) {}, Caught: func(drill.Story) {}, Readmitted: func(pool.Party, int) {},
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer close(ended)
		if err := demo.Run(ctx, w); err != nil {
			t.Error(err)
		}
	}()
	stop = sync.OnceFunc(func() { cancel(); <-ended })
	t.Cleanup(stop)
	select {
	case url = <-ready:
	case <-ended:
		t.FailNow()
	}
	return url, stop
}

func TestWatchesALivePoolSaveADispatchAndCatchALiar(t *testing.T) {
	b, dir := newBrowser(t), t.TempDir()
	binary := filepath.Join(dir, "tieline")
	if out, err := exec.Command("go", "build", "-o", binary, "tieline.dev/tieline/cmd/tieline").CombinedOutput(); err != nil {
		t.Fatalf("building tieline: %v\n%s", err, out)
	}
	url, stop := startPool(t, binary)
	b.open(url) // once: all that follows must arrive by itself

	b.shows("#standing", "Fresh", "Sealed by every region")
	b.counts(pricedCells, liveRegions)
	b.shows("#replicas", "3 of 3 up", "Leader")
	b.shows(".convergence polyline")
	if csv := b.download(".downloads a"); !strings.Contains(csv, "LMP,Energy,Congestion") || strings.Count(csv, "\n") != 1+140 {
		t.Errorf("the prices are not a heading and a row for each bus:\n%.300s", csv)
	}

	b.shows("nav .count", "1")
	b.click(`nav a[href="#/intervals"]`)
	b.shows("tbody tr", "signed two updates")
	b.click("a.incident")
	b.shows(".strip", "replica-", "Readmitted", "of interval 2")
	b.shows(".contrast tr.differs", "Update")
	b.counts(".contrast mark", 4) // the update and the signature, on each side
	for name, link := range map[string]string{"proof.json": ".check a.main", "pool.json": `.check a[download="pool.json"]`} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(b.download(link)), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	if out, err := exec.Command(binary, "verify", "--pool", filepath.Join(dir, "pool.json"), filepath.Join(dir, "proof.json")).CombinedOutput(); err != nil {
		t.Errorf("the downloaded proof does not verify: %v\n%s", err, out)
	}

	b.click("a.brand")
	b.shows("#standing", "Fresh")
	stop()
	b.shows("#banner", "cannot confirm")
	b.shows("#replicas", "0 of 3 up", "No answer")
	b.counts("#banner .bad", 0) // no replica was blamed, through a lie, a restart and the end
	b.shows("#standing", "Interval", "Unconfirmed")
	b.counts(pricedCells, liveRegions)
}
