package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

const (
	// scriptPeriod is the period and the deadline of every script's pool.
	scriptPeriod = time.Minute
	// outputMark stands between a command and what it shows.
	outputMark = "----"
	// These commands hold from a script's start, wherever they stand.
	runsOnDemand  = "the pool runs on demand"
	withStandby   = "region 4 has a standby"
	largeSkeleton = "the pool has contingencies, and a large skeleton"
)

// PlayScript plays a script, in the language that testdata/README.md describes,
// and returns it with what each command showed in the place of what it expected.
// The pool then runs on until it has mended, with the referee judging throughout.
// The seed chooses only keys and nonces. tap, if not nil, is shown every frame.
func PlayScript(text string, seed uint64, tap func(from, to pool.Party, frame []byte)) (string, *Result) {
	d := newDirector(seed, text, tap)
	var played strings.Builder
	result := d.w.runWith(func() {
		expected := false // the lines from an outputMark to the next empty one
		for line := range strings.Lines(text) {
			command := strings.TrimSpace(line)
			if expected = command == outputMark || expected && command != ""; expected {
				continue
			}
			played.WriteString(line)
			founding := command == largeSkeleton || command == runsOnDemand || command == withStandby
			if command == "" || command[0] == '#' || founding || d.w.result.Failure != nil {
				continue
			}
			shown, err := d.obey(command)
			if len(shown) > 0 {
				played.WriteString(outputMark + "\n" + strings.Join(shown, "\n") + "\n")
			}
			if err != nil {
				d.w.fail("the script", fmt.Errorf("%q: %w", command, err))
			}
		}
		d.w.Intervals = 0 // which ends all faults
	})
	return played.String(), result
}

// A director runs a world as a script tells it to.
type director struct {
	w        *world
	extraMW  map[uint64]float64 // region 3's load above the usual, by interval
	soldFrom uint64             // the interval from which region 4 has region 3's reserve, or 0
	remedies map[pool.Party][]func()
}

func newDirector(seed uint64, text string, tap func(from, to pool.Party, frame []byte)) *director {
	d := &director{extraMW: map[uint64]float64{}, remedies: map[pool.Party][]func(){}}
	s := Scenario{
		Seed: seed, Regions: 4, Replicas: 3, Intervals: 1 << 20, Latency: 20 * time.Millisecond, Unattended: true, Data: d.data,
		Settings: pool.Settings{DeadlineMs: scriptPeriod.Milliseconds(), PeriodMs: scriptPeriod.Milliseconds(), MaxAbsent: 1},
	}
	if strings.Contains(text, runsOnDemand) {
		s.Settings.PeriodMs = 0
	}
	if strings.Contains(text, withStandby) {
		s.Standbys = []int{3}
	}
	if strings.Contains(text, largeSkeleton) {
		s.Data, s.Settings.Market.Contingencies.All = ringOfStars(4, 32), true
	}
	d.w = newWorld(s)
	d.w.rng, d.w.script = rand.New(loadedDie{}), newTranscript(d.w, tap)
	return d
}

// A loadedDie makes every choice of an attacker or a fault the same each time.
type loadedDie struct{}

func (loadedDie) Uint64() uint64 { return 1<<64 - 1 }

// data gives region 3 a second generator, which is too dear to run on an ordinary day.
func (d *director) data(interval uint64) []*grid.Region {
	regions := meshed(4)(interval)
	owner := regions[2]
	if 0 < d.soldFrom && d.soldFrom <= interval {
		owner = regions[3]
	}
	owner.Gens = append(owner.Gens, grid.Gen{ID: 5, Bus: owner.Buses[0].ID, InService: true, MaxMW: 150, C1: 60, C2: 0.05})
	regions[2].Buses[0].LoadMW += d.extraMW[interval]
	return regions
}

// until runs the world, one instant at a time, until a line of the transcript
// holds some text. It returns the lines of each instant that had any.
func (d *director) until(text string) (instants [][]string, err error) {
	for limit := d.w.now + scriptPeriod; d.w.now < limit && d.w.result.Failure == nil; {
		if lines := d.instant(); len(lines) > 0 {
			if instants = append(instants, lines); strings.Contains(strings.Join(lines, "\n"), text) {
				return instants, nil
			}
		}
	}
	return instants, errors.New("no line says that")
}

// instant does all that is planned for the next moment, and describes it.
func (d *director) instant() []string {
	for at := d.w.agenda[0].at; d.w.agenda[0].at == at; {
		d.w.next()
	}
	return d.w.script.flush()
}
