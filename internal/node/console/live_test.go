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
	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/lab/drill"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
)

const liveRegions = 7

// startPool runs real processes, whose leader lies in interval 2. It returns
// the addresses of a verified console and of region 3's, and a function that stops them all.
func startPool(t *testing.T, binary string) (url, ownURL string, stop func()) {
	w, err := synth.Generate(synth.Options{Buses: 140, Regions: liveRegions, Seed: 1, AgentsPerProcess: 4, Secure: true})
	if err != nil {
		t.Fatal(err)
	}
	w.Scenario.Faults = []workload.Fault{{Kind: workload.Equivocate, Interval: 2, Round: 2, Agents: []int{3}}}
	ready, ended := make(chan string, 1), make(chan struct{})
	demo := drill.Demo{
		Options: drill.Options{Out: t.TempDir(), Binary: binary, Progress: t.Output()}, Name: "Watched", Period: 4 * time.Second,
		Ready: func(p *pool.Pool, consoleOf func(int) string) error {
			ownURL = consoleOf(3)
			ready <- serveMirror(t, p)
			return nil
		},
		Committed: func(int, *client.Outcome, int, time.Duration) {}, Caught: func(drill.Story) {}, Readmitted: func(pool.Party, int) {},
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
	return url, ownURL, stop
}

func TestWatchesALivePoolSaveADispatchAndCatchALiar(t *testing.T) {
	longtest.Medium(t)
	b, dir := newBrowser(t), t.TempDir()
	binary := childtest.Build(t)
	url, ownURL, stop := startPool(t, binary)
	b.open(url) // once: all that follows must arrive by itself

	b.shows("#standing", "Fresh", "Sealed by every region")
	b.counts(pricedCells, liveRegions)
	b.shows("#replicas", "3 of 3 up", "Leader")
	b.shows(".convergence polyline")
	if csv := b.download(".downloads a"); !strings.Contains(csv, "LMP,Energy,Congestion") || strings.Count(csv, "\n") != 1+140 {
		t.Errorf("the prices are not a heading and a row for each bus:\n%.300s", csv)
	}

	b.shows("#standing", "Contingencies", "checked")
	b.shows("nav .count", "1")
	b.shows("#alarms", "A lie is proven")
	b.click(`nav a[href="#/intervals"]`)
	b.shows("tbody tr", "signed two updates")
	b.click("a.incident")
	b.shows(".strip", "replica-", "Readmitted", "of interval 2")
	b.shows("#told", "A: one header", "B: the other")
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

	operator := b.another()
	operator.open(ownURL)
	operator.shows("#own", "Fresh", "MW offered")
	operator.shows("#generators tbody tr", "Generator ")
	operator.shows("#limits", "of your own contingencies")
	operator.shows("#headroom .plot .line")
	operator.shows("#lines tbody tr", "Branch ", "%")
	line := evaluate[string](operator, `document.querySelector('#lines tbody td').textContent`)
	operator.press(".title input", line)
	operator.shows("#lines", line, " match")
	operator.shows("#links", "3 of 3 up")
	operator.shows("#source", "Verified here", "Live")
	// The flows come from boundary values, and the net export from set points and loads.
	operator.until(`fetch(location.origin + location.pathname + 'v1/region').then((r) => r.json()).then((d) => d.previous_interval > 0 &&
		Math.abs(d.ties.reduce((mw, t) => mw + (t.in_service ? t.export_mw : 0), 0) - d.totals.net_export_mw) < 0.01)`)
	operator.until(`fetch(location.origin + location.pathname + 'v1/region').then((r) => r.json()).then((d) => d.lines.every((l) => 'flow_mw' in l))`)
	operator.reload()
	operator.click("#buses tbody a")
	operator.shows("#why", "Energy", "the replicas’ word")
	operator.click(`nav a[href="#/region"]`)
	operator.shows("#own", "MW offered")

	b.click("a.brand")
	b.shows("#standing", "Fresh")
	stop()
	operator.shows("#own", "Unconfirmed", "The agent does not answer", "MW offered")
	b.shows("#banner", "cannot confirm")
	b.shows("#replicas", "0 of 3 up", "No answer")
	b.counts("#banner .bad", 0) // no replica was blamed, through a lie, a restart and the end
	b.shows("#standing", "Interval", "Unconfirmed")
	b.counts(pricedCells, liveRegions)
}
