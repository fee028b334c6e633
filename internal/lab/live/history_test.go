package live

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/sleep"
)

// A feed puts and deletes one load for the open interval and the next few, and records each answer.
type feed struct {
	mu     sync.Mutex // held during each request
	region *grid.Region
	sent   int
	// mayHold has, for each interval, the last load that got 204 and all that have had no clear answer since. 0 stands for none.
	mayHold map[uint64][]float64
}

func (f *feed) candidates(interval uint64) []float64 {
	if loads, written := f.mayHold[interval]; written {
		return loads
	}
	return []float64{0}
}

func (p *trial) openInterval() uint64 {
	return uint64((time.Now().UnixMilli()-p.Settings.StartMs)/p.Settings.PeriodMs) + 1
}

func (p *trial) correct(f *feed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	ctx, cancel := context.WithTimeout(p.t.Context(), 5*time.Second)
	defer cancel()
	f.sent++
	interval, agent, bus := p.openInterval()+rand.Uint64N(4), p.Operator(f.region.ID), f.region.Buses[0]
	var loadMW float64
	var err error
	if rand.N(3) == 0 {
		err = agent.DeleteInputs(ctx, interval, "")
	} else {
		loadMW = bus.LoadMW + float64(f.sent)/1024
		err = agent.PutInputs(ctx, interval, grid.Inputs{Loads: []grid.Load{{Bus: bus.ID, MW: loadMW}}})
	}
	var answer *operator.Error
	if err == nil {
		f.mayHold[interval] = []float64{loadMW}
	} else if !errors.As(err, &answer) || answer.Status >= http.StatusInternalServerError {
		f.mayHold[interval] = append(f.candidates(interval), loadMW)
	}
}

func loadOf(in *grid.Inputs) float64 {
	if in == nil || len(in.Loads) == 0 {
		return 0
	}
	return in.Loads[0].MW
}

// partsOf has the regions that an interval's dispatch covers, if it has one.
func (p *trial) partsOf(interval uint64) map[int]document.Region {
	var d struct{ Regions []document.Region }
	p.until(fmt.Sprint("interval ", interval, " has an outcome"), func() bool {
		body, err := p.Get(p.t.Context(), pool.Replica(1), fmt.Sprint("/v1/intervals/", interval))
		return err == nil && json.Unmarshal(body, &d) == nil
	})
	parts := map[int]document.Region{}
	for _, part := range d.Regions {
		if part.Covered == interval {
			parts[part.Region] = part
		}
	}
	return parts
}

// checkOpening holds what an agent says that it bid to its part of the dispatch, by the formula in docs/inputs.md.
func (p *trial) checkOpening(f *feed, read *inputs.Interval, part document.Region) {
	if read.Opening == nil {
		p.t.Errorf("region %d has no opening for interval %d", f.region.ID, read.Interval)
		return
	}
	text := sha256.Sum256([]byte(read.Opening.Text))
	if sha256.Sum256(slices.Concat([]byte("tieline/v1/inputs-commitment\x00"), read.Opening.Salt[:], text[:])) != part.Commitment {
		p.t.Errorf("region %d's opening for interval %d is not of its commitment in the dispatch", f.region.ID, read.Interval)
	}
	var wantMW float64
	for _, bus := range f.region.Buses {
		wantMW += bus.LoadMW + bus.ShuntMW
	}
	if loadMW := loadOf(&read.InForce); loadMW != 0 {
		wantMW += loadMW - f.region.Buses[0].LoadMW
	}
	if math.Abs(wantMW-part.LoadMW) > 1e-4 {
		p.t.Errorf("region %d reads a load of %v MW for interval %d, and was dispatched for %v", f.region.ID, wantMW, read.Interval, part.LoadMW)
	}
}

// readBack asks again only after a 503, which an agent gives while it fetches its history.
func (p *trial) readBack(region int, interval uint64) (read *inputs.Interval) {
	var err error
	p.until(fmt.Sprint("region ", region, " answers for interval ", interval), func() bool {
		read, err = p.Operator(region).Inputs(p.t.Context(), interval)
		return !errors.Is(err, inputs.ErrUnsure)
	})
	p.check(err)
	return read
}

// checkHistory reads back every interval up to last, and returns how many of them had been dispatched as they read.
func (p *trial) checkHistory(f *feed, last uint64) (opened int) {
	var inForceMW float64
	for interval := uint64(1); interval <= last; interval++ {
		part, covered := p.partsOf(interval)[f.region.ID]
		read := p.readBack(f.region.ID, interval)
		mayHold, givenMW := f.candidates(interval), loadOf(read.Given)
		if !slices.Contains(mayHold, givenMW) {
			p.t.Errorf("region %d reads %v for interval %d, which may only be one of %v", f.region.ID, givenMW, interval, mayHold)
		}
		if givenMW != 0 {
			inForceMW = givenMW
		}
		if got := loadOf(&read.InForce); got != inForceMW || !read.Opened {
			p.t.Errorf("region %d has %v in force in interval %d, and not %v; opened: %v", f.region.ID, got, interval, inForceMW, read.Opened)
		}
		inDoubt := slices.ContainsFunc(slices.Collect(maps.Keys(f.mayHold)), func(n uint64) bool {
			return n <= interval && len(f.mayHold[n]) > 1
		})
		if read.BidLost && !inDoubt {
			p.t.Errorf("region %d has lost its bid of interval %d, though all that it was sent had an answer", f.region.ID, interval)
		}
		if covered && !read.BidLost {
			p.checkOpening(f, read, part)
			opened++
		}
	}
	return opened
}

func TestEveryIntervalsInputsReadBackAsTheyWereDispatched(t *testing.T) {
	longtest.Only(t)
	binary := childtest.Build(t)
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			p := newTrial(t, binary, replicas, brisk)
			ctx, stop := context.WithCancel(t.Context())
			var feeds []*feed
			var writing sync.WaitGroup
			defer writing.Wait()
			defer stop()
			for _, r := range p.Regions {
				f := &feed{region: r, mayHold: map[uint64][]float64{}}
				feeds = append(feeds, f)
				writing.Go(func() {
					for sleep.For(ctx, 40*time.Millisecond) {
						p.correct(f)
					}
				})
			}
			nextInterval := func() {
				before := p.inForce()
				p.until("a dispatch is saved", func() bool { return p.inForce() > before })
			}
			goBack, last := p.snapshot(victim), pool.Replica(replicas)
			for _, harm := range []func(){
				p.losesItsDisk,
				func() { p.Kill(last) },
				p.losesItsDisk,
				func() { goBack(); p.start(victim) },
				func() { p.wipe(last); p.start(last) },
				func() { p.amend(p.rotate(victim)...) },
				p.losesItsDisk,
			} {
				nextInterval()
				time.Sleep(rand.N(time.Duration(p.Settings.PeriodMs) * time.Millisecond / 4))
				harm()
			}
			stop()
			writing.Wait()
			through := p.openInterval()
			for _, f := range feeds {
				kept := p.checkHistory(f, through)
				p.wipe(pool.Agent(f.region.ID))
				p.start(pool.Agent(f.region.ID))
				fetched := p.checkHistory(f, through)
				t.Logf("region %d proves %d of %d bids, and %d on an empty disk", f.region.ID, kept, through, fetched)
				if kept == 0 || fetched != kept {
					t.Errorf("region %d proves %d bids, and %d on an empty disk", f.region.ID, kept, fetched)
				}
			}
		})
	}
}
