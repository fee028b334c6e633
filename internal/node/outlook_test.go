package node

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/outlooks"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

const outlookIntervals, outlookPlayed = 3, 4

// outlookPool has ramps, N-1 security and a switching, and has been given the inputs of all its intervals.
func outlookPool(t *testing.T, intervals int, changes ...func(*grid.Market)) *testPool {
	w := must(synth.Generate(synth.Options{Buses: 80, Regions: testRegions, Intervals: 8, Seed: 1, Market: true, Switchings: 1}))
	for _, change := range changes {
		change(&w.Market)
	}
	settings := pool.Settings{
		StartMs: time.Now().Add(3 * time.Second).UnixMilli(), PeriodMs: 12_000, DeadlineMs: 12_000, Market: w.Market, Outlook: intervals,
	}
	p := newPoolFrom(t, testReplicas, settings, w.Base(), func(o *folder.InitOptions) {
		o.BidSettings = folder.BidSettings{SharePlans: true, ShareOffers: true}
	})
	p.workload = w
	for _, party := range slices.SortedFunc(maps.Keys(p.full), pool.Party.Compare) { // the replicas first, so that no agent waits for them
		p.start(party)
	}
	for _, as := range p.agents[1:] {
		p.until("an agent caught up", func() bool { return as.nodes[0].status.Load().Rejoined })
	}
	for n := 1; n <= outlookPlayed+outlookIntervals; n++ {
		p.giveAtOnce(n, map[int]grid.Inputs{1: p.plans(1, n), 2: p.plans(2, n), 3: p.plans(3, n), 4: p.plans(4, n)})
	}
	return p
}

// plans are the inputs that can be given ahead. The loads fall faster than some units can follow.
func (p *testPool) plans(region, interval int) grid.Inputs {
	inputs := p.workload.Inputs(region, interval)
	inputs.Telemetry, inputs.Loads = nil, nil
	inputs.Ramps = slices.Clone(inputs.Ramps)
	for i := range inputs.Ramps {
		inputs.Ramps[i].Down /= 3
	}
	for _, b := range p.workload.Base()[region-1].Buses {
		inputs.Loads = append(inputs.Loads, grid.Load{Bus: b.ID, MW: b.LoadMW * (1.1 - 0.1*float64(interval))})
	}
	return inputs
}

func (p *testPool) advice(replica int, after, interval uint64) (o *signed.Outcome) {
	p.Helper()
	p.until("an advisory dispatch was kept", func() bool {
		a, err := p.replicas[replica].Outlooks().Get(outlooks.Key{After: after, Interval: interval})
		if err == nil {
			o = &a.Outcome
		}
		return err == nil
	})
	return o
}

// furthestApart is the largest difference between two dispatches, in any MW or price.
func furthestApart(a, b *signed.Outcome) (most float64) {
	for i := range a.Parts {
		x, y := &a.Parts[i].Outputs, &b.Parts[i].Outputs
		for g := range x.Gens {
			most = max(most, math.Abs(x.Gens[g].MW-y.Gens[g].MW))
		}
		for bus := range x.Prices {
			most = max(most, math.Abs(x.Prices[bus].LMP-y.Prices[bus].LMP))
		}
	}
	return most
}

const sameFigures = 1e-4

func TestAdviceOnInputsThatComeTrueIsTheLaterDispatch(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := outlookPool(t, outlookIntervals)
		before, ramped := p.await(1), false
		for n := 2; n <= outlookPlayed; n++ {
			binding := p.await(n)
			ramped = ramped || p.meetsARampLimit(before, binding)
			before = binding
			for after := max(n-outlookIntervals, 1); after < n; after++ {
				if apart := furthestApart(p.advice(1, uint64(after), uint64(n)), binding); apart > sameFigures {
					t.Errorf("the advice after %d is %g from the dispatch of interval %d", after, apart, n)
				}
			}
		}
		if !ramped {
			t.Error("no dispatch has depended on the one before")
		}
	})
}

func (p *testPool) meetsARampLimit(before, after *signed.Outcome) bool {
	for i, part := range after.Parts {
		from, to := before.Parts[i].SetPointsMW(), part.SetPointsMW()
		for _, r := range p.plans(part.Region, int(part.Covered)).Ramps {
			if math.Abs(from[r.Gen]-to[r.Gen]-r.Down*p.workload.Market.RampMinutes) < sameFigures {
				return true
			}
		}
	}
	return false
}

// midOutlook waits until the first advisory interval after a dispatch has its outcome, and returns that.
func (p *testPool) midOutlook(after uint64) *signed.Outcome { return p.advice(1, after, after+1) }

// completes sees that a replica has an outlook's last interval, without just some regions.
func (p *testPool) completes(replica int, after uint64, absent ...int) {
	p.Helper()
	if last := p.advice(replica, after, after+outlookIntervals); !slices.Equal(last.Head.Absent, absent) {
		p.Errorf("the outlook after %d ends without regions %v", after, last.Head.Absent)
	}
}

func (p *testPool) leaderOf(o *signed.Outcome) (leader, witness int) {
	leader = signed.LeaderOf(p.replicas[1].Pool().Current(), o.Ballot.Turn)
	return leader, leader%testReplicas + 1
}

// outlookFaults each strike the outlook after a dispatch.
var outlookFaults = map[string]func(p *testPool, after uint64){
	"its leader restarts": func(p *testPool, after uint64) {
		leader, witness := p.leaderOf(p.midOutlook(after))
		p.stop(pool.Replica(leader))
		p.start(pool.Replica(leader))
		p.completes(witness, after)
		if p.replicas[leader].outlook.Load() != nil {
			p.Error("the replica has joined the outlook twice")
		}
	},
	"an agent restarts with an empty disk": func(p *testPool, after uint64) {
		p.midOutlook(after)
		p.stop(pool.Agent(2))
		p.wipe(pool.Agent(2))
		p.start(pool.Agent(2))
		p.completes(1, after, 2)
	},
	"its leader signs two headers": func(p *testPool, after uint64) {
		advice := p.midOutlook(after)
		leader, witness := p.leaderOf(advice)
		liar := p.replicas[leader].outlook.Load()
		for region := 1; region <= testRegions; region++ {
			h := signed.Header{Roster: advice.Head.Roster, Interval: after + 2, Turn: advice.Ballot.Turn, Round: advice.Ballot.Round, Leader: leader}
			for update := range byte(2) {
				h.Update[0] = update
				h.Sign(p.replicas[leader].party.Keys[0])
				liar.post([]message.Envelope{{To: pool.Agent(region), Message: &message.Share{Header: h}}})
			}
		}
		judge := p.replicas[witness].outlook.Load()
		p.until("the liar was barred from the outlook", func() bool { return len(*judge.convicted.Load()) == 1 })
		p.completes(witness, after)
	},
	"a region gives a false forecast": func(p *testPool, after uint64) {
		p.completes(1, after)
		lie := p.plans(1, int(after)+2)
		for i := range lie.Loads {
			lie.Loads[i].MW *= 1.2
		}
		check(<-p.put(1, int(after)+2, lie))
		p.await(int(after) + 1)
		p.completes(1, after+1)
		if furthestApart(p.advice(1, after, after+2), p.advice(1, after+1, after+2)) < 1 {
			p.Error("the lie has changed no advice")
		}
		check(<-p.put(1, int(after)+2, p.plans(1, int(after)+2)))
	},
}

func TestNothingInAnOutlookChangesABindingFigureOrNamesAnyone(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	var without []*signed.Outcome
	fakeclock.Alone(t, func(t *testing.T) {
		p := outlookPool(t, 0)
		for n := 1; n <= outlookPlayed; n++ {
			without = append(without, p.await(n))
		}
	})
	for name, strike := range outlookFaults {
		fakeclock.Run(t, name, func(t *testing.T) {
			p := outlookPool(t, outlookIntervals)
			p.await(1)
			strike(p, 1)
			for n := 1; n <= outlookPlayed; n++ {
				if o := p.await(n); len(o.Head.Absent) > 0 || furthestApart(o, without[n-1]) > sameFigures {
					t.Errorf("interval %d is %g from that of a pool with no outlook, and lacks %v", n, furthestApart(o, without[n-1]), o.Head.Absent)
				}
			}
			for id, r := range p.replicas[1:] {
				if events := r.log.totals(); events[machine.Proved]+events[machine.Rejected] > 0 {
					t.Errorf("replica-%d's binding run has seen %v", id+1, events)
				}
			}
			p.completes(1, outlookPlayed)
		})
	}
}
