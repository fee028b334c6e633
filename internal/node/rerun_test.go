package node

import (
	"crypto/rand"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/publish/document"
)

// In these tests region 1 overstates its load in one interval, and then corrects that.
const proposer, overstated = 1, 1.25

// rerunPool has ramps, N-1 security and a switching. wrong is the interval with the false load, or 0.
func rerunPool(t *testing.T, wrong int, changes ...func(*pool.Settings)) *testPool {
	return rerunPoolOn(t, synth.Options{Buses: 80, Seed: 1}, wrong, changes...)
}

func rerunPoolOn(t *testing.T, o synth.Options, wrong int, changes ...func(*pool.Settings)) *testPool {
	o.Regions, o.Intervals, o.Market, o.Switchings = testRegions, 8, true, 1
	w := must(synth.Generate(o))
	settings := pool.Settings{StartMs: time.Now().Add(3 * time.Second).UnixMilli(), PeriodMs: 20_000, DeadlineMs: 12_000, MaxAbsent: 1, Market: w.Market}
	for _, change := range changes {
		change(&settings)
	}
	p := newPoolFrom(t, testReplicas, settings, w.Base())
	p.workload = w
	for _, party := range slices.SortedFunc(maps.Keys(p.full), pool.Party.Compare) {
		p.start(party)
	}
	for _, as := range p.agents[1:] {
		p.until("an agent caught up", func() bool { return as.nodes[0].status.Load().Rejoined })
	}
	for n := 1; n <= 4; n++ {
		byRegion := map[int]grid.Inputs{1: p.plans(1, n), 2: p.plans(2, n), 3: p.plans(3, n), 4: p.plans(4, n)}
		for i := range byRegion[proposer].Loads {
			if n == wrong {
				byRegion[proposer].Loads[i].MW *= overstated
			}
		}
		p.giveAtOnce(n, byRegion)
	}
	return p
}

// trueExport is a region's export of an interval with other loads, under a new salt.
func (p *testPool) trueExport(region, interval int, loads []grid.Load) *document.Inputs {
	export := must(p.operator(region).Export(p.Context(), uint64(interval)))
	text := must(document.ParseBidText(export.Text))
	text.Inputs.Loads = loads
	export.Text, export.Salt = string(must(json.Marshal(text))), pool.RandomHash(rand.Reader)
	return export
}

// correction puts the proposer's true loads in its folder, and has the leave of these regions.
func (p *testPool) correction(interval int, regions ...int) *signed.Correction {
	return p.correctionWithout(nil, interval, regions...)
}

func (p *testPool) correctionWithout(held []int, interval int, regions ...int) *signed.Correction {
	export, known := p.trueExport(proposer, interval, p.plans(proposer, interval).Loads), p.replicas[1].Pool()
	c := &signed.Correction{
		Roster: known.Current().Hash, First: p.read(1, interval).Base(), Region: proposer,
		Commitment: must(corrections.Open(export)).Commitment, Reason: "bad telemetry", ProposedMs: time.Now().UnixMilli(), Without: held,
	}
	file := corrections.InputsFile(folder.Dir(p.dir, pool.Agent(proposer)), c.Commitment)
	check(os.MkdirAll(filepath.Dir(file), 0o700))
	writeNow(file, must(json.Marshal(export)))
	for _, region := range regions {
		check(signer.GiveLeave(c, known, region, p.party(pool.Agent(region)).Keys))
	}
	return c
}

// caseAt is a replica's only case, or an empty one.
func (p *testPool) caseAt(replica int) (c corrections.Case) {
	if cases := p.replicas[replica].Corrections(); len(cases) > 0 {
		c = cases[0]
	}
	return c
}

// draft waits for one at a replica, and verifies it.
func (p *testPool) draft(replica int) *signed.Rerun {
	p.Helper()
	p.until("a rerun gave a draft", func() bool { return p.caseAt(replica).Draft != nil })
	draft, known := p.caseAt(replica).Draft, p.replicas[replica].Pool()
	check(draft.Verify(known))
	check(draft.BoundTo(known, p.read(replica, int(draft.Interval()))))
	return draft
}

// expectFigures sees that a rerun gives those that the interval would have had, and that the false load had mattered.
func (p *testPool) expectFigures(draft *signed.Rerun, due *signed.Outcome) {
	p.Helper()
	first := p.read(1, int(draft.Interval()))
	if apart, moved := furthestApart(&draft.Outcome, due), furthestApart(first, due); apart > sameFigures || moved < 1 {
		p.Errorf("the draft is %g from the dispatch on true inputs, and the first dispatch %g", apart, moved)
	}
}

// rerunHistories say what befalls a pool around the interval that is corrected.
var rerunHistories = map[string]struct {
	interval int
	before   func(p *testPool) // the interval
	after    func(p *testPool) // it, and before the correction
}{
	"the pool's first interval": {interval: 1},
	"an interval that ramps":    {interval: 2},
	"a region was held then": {interval: 2,
		before: func(p *testPool) { p.await(1); p.stop(pool.Agent(4)) },
		after:  func(p *testPool) { p.start(pool.Agent(4)); p.await(3) }},
	"a region was held then, is away now, and two replicas have lost their disks": {interval: 2,
		before: func(p *testPool) { p.await(1); p.stop(pool.Agent(4)) },
		after: func(p *testPool) {
			p.start(pool.Agent(4))
			for id := 1; id <= 2; id++ {
				p.await(2 + id)
				p.stop(pool.Replica(id))
				p.wipe(pool.Replica(id))
				p.start(pool.Replica(id))
			}
			p.await(5)
			p.stop(pool.Agent(4))
		}},
	"a region was held just before": {interval: 3,
		before: func(p *testPool) { p.await(1); p.stop(pool.Agent(4)); p.await(2); p.start(pool.Agent(4)) }},
	"the interval before was refused": {interval: 3,
		before: func(p *testPool) {
			p.await(1)
			p.stop(pool.Agent(3))
			p.stop(pool.Agent(4))
			time.Sleep(time.Until(p.replicas[1].Pool().Current().Settings.Opening(2).Add(13 * time.Second)))
			p.start(pool.Agent(3))
			p.start(pool.Agent(4))
			if p.read(1, 2).Saved() {
				p.Fatal("interval 2 was saved")
			}
		}},
	"an agent has lost its disk since": {interval: 2,
		after: func(p *testPool) {
			p.await(3)
			p.stop(pool.Agent(2))
			p.wipe(pool.Agent(2))
			p.start(pool.Agent(2))
		}},
	"a replica and an agent have new keys since": {interval: 2,
		after: func(p *testPool) {
			for i, party := range []pool.Party{pool.Replica(2), pool.Agent(3)} {
				check(p.replicas[1].Amend(p.Context(), must(folder.Readmit(p.dir, party))))
				p.await(3 + i)
			}
		}},
}

func TestARerunGivesTheDispatchThatTrueInputsWouldHave(t *testing.T) {
	t.Parallel()
	for name, h := range rerunHistories {
		if name != "an interval that ramps" && !longtest.Choose(false, true) {
			continue
		}
		play := func(t *testing.T, wrong int) (*testPool, *signed.Outcome) {
			p := rerunPool(t, wrong)
			if h.before != nil {
				h.before(p)
			}
			return p, p.await(h.interval)
		}
		t.Run(name, func(t *testing.T) {
			var due *signed.Outcome
			fakeclock.Alone(t, func(t *testing.T) { _, due = play(t, 0) })
			fakeclock.Alone(t, func(t *testing.T) {
				p, _ := play(t, h.interval)
				if h.after != nil {
					h.after(p)
				}
				check(p.replicas[1].Correct(p.correction(h.interval, 1, 2, 3)))
				for id := 1; id <= testReplicas; id++ {
					p.expectFigures(p.draft(id), due)
				}
				if tries := p.caseAt(1).Tries; tries != 1 {
					t.Errorf("it took %d tries", tries)
				}
			})
		})
	}
}
