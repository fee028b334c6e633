// Command leak measures what a pool's messages give away of the offers that are
// never marginal. A marginal offer is in the published dispatch already.
//
//	go run ./bench/leak [-admm] [-window-cents N] [-outlook] WORKLOAD...
//
// It plays each workload's first ten intervals from a cold start, and prints a line of
// JSON. With -outlook it prints what one agent draws out by false forecasts. See bench/README.md for the figures.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

const (
	cent       = 0.01 // $/MWh
	roundingMW = 1e-5 // of a published output
)

// A tally counts generators that could move and were never marginal.
type tally struct {
	Workload  string `json:"workload"`
	Rounds    []int  `json:"rounds"`       // of each interval
	Bytes     int    `json:"report_bytes"` // in all
	Held      int    `json:"held"`
	Pinned    int    `json:"pinned"`     // the most that any attack on the reports could be sure of, to a cent
	Attacked  int    `json:"attacked"`   // that our attack on the reports got right, lucky guesses included
	WithZero  int    `json:"with_zero"`  // the same, if it guesses $0 wherever an aggregate puts an offer within a dollar of that
	Free      int    `json:"free"`       // that offer $0, which a blind guess gets right with no report at all
	FreeTold  int    `json:"free_told"`  // of those, the most that any attack could tell from one of -$5 and from one of $5
	FromCosts int    `json:"from_costs"` // that our attack on the published costs got right
	Either    int    `json:"either"`     // that either of our attacks did
}

func main() {
	intervals := flag.Int("intervals", 10, "how many to play, if the workload has so many")
	// -admm measures the other method, under which the attack guessed 1.5 to 2.2% of the held offers. It is off
	// because pools bid by default. Give it after a change to ADMM's reports. See journal/decisions/privacy.md.
	plain := flag.Bool("admm", false, "play ADMM rounds, with bids only at the end")
	window := flag.Int("window-cents", 0, "how near its price an offer is bid; 0 is a pool's default")
	outlook := flag.Bool("outlook", false, "follow each interval with an outlook, and attack those")
	flag.Parse()
	method := pool.Settings{WindowCents: *window}.Optimiser()
	method.Bids = !*plain
	for _, path := range flag.Args() {
		w, err := workload.Load(path, workload.Options{})
		if err != nil {
			log.Fatal(err)
		}
		if *outlook {
			printOutlooks(w, filepath.Base(path), *intervals, method)
			continue
		}
		played, err := play(w, min(*intervals, w.Scenario.Intervals), method)
		if err != nil {
			log.Fatal(err)
		}
		t := measure(played)
		t.Workload = filepath.Base(path)
		if err := json.NewEncoder(os.Stdout).Encode(t); err != nil {
			log.Fatal(err)
		}
	}
}

func printOutlooks(w *workload.Workload, name string, intervals int, method model.Method) {
	tallies, err := probeOutlooks(w, intervals, method)
	if err != nil {
		log.Fatal(err)
	}
	for _, t := range tallies {
		t.Workload = name
		if err := json.NewEncoder(os.Stdout).Encode(t); err != nil {
			log.Fatal(err)
		}
	}
}

func measure(played [][]transcript) *tally {
	sum := &tally{}
	for _, t := range played[0] {
		sum.Rounds = append(sum.Rounds, len(t.slices))
	}
	var mutex sync.Mutex
	count := func(total *int, yes bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if yes {
			*total++
		}
	}
	for _, transcripts := range played {
		for _, t := range transcripts {
			for _, report := range t.reports {
				sum.Bytes += len(wire.Encode(report))
			}
		}
		fromReports, withZero, fromCosts := attack(transcripts, false), attack(transcripts, true), readCosts(transcripts)
		_ = parallel.Each(len(fromReports), runtime.GOMAXPROCS(0), func(gen int) error {
			if neverMarginal(transcripts, gen) {
				a, b := right(transcripts, gen, fromReports[gen]), right(transcripts, gen, fromCosts[gen])
				count(&sum.Held, true)
				count(&sum.Pinned, pinned(transcripts, gen, cent))
				count(&sum.Attacked, a)
				count(&sum.WithZero, right(transcripts, gen, withZero[gen]))
				isFree := right(transcripts, gen, guess{mw: transcripts[0].data.Gens[gen].MaxMW, source: fromBlock})
				count(&sum.Free, isFree)
				count(&sum.FreeTold, isFree && !replays(transcripts, gen, -5) && !replays(transcripts, gen, 5))
				count(&sum.FromCosts, b)
				count(&sum.Either, a || b)
			}
			return nil
		})
	}
	return sum
}

// right marks a guess against the true offer.
func right(transcripts []transcript, gen int, g guess) bool {
	offer := transcripts[g.interval].data.Gens[gen]
	return g.source != nowhere && math.Abs(offer.C1+2*offer.C2*g.mw-g.price) <= cent
}

func neverMarginal(transcripts []transcript, gen int) (could bool) {
	for _, t := range transcripts {
		if t.marginal(gen) {
			return false
		}
		could = could || movable(t.data.Gens[gen])
	}
	return could
}

func movable(g grid.Gen) bool { return g.InService && g.MaxMW > g.MinMW }

func (t *transcript) outputMW(gen int) float64 { return t.result.Outputs.Gens[gen].MW }

func (t *transcript) marginal(gen int) bool {
	g, mw := t.data.Gens[gen], t.outputMW(gen)
	return g.InService && mw > g.MinMW+roundingMW && mw < g.MaxMW-roundingMW
}
