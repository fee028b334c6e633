package agent

import (
	"math"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

const reachMW = 5 // in one interval

// ramping returns an agent that has opened interval 1, in a pool whose generators can move
// by reachMW an interval.
func ramping(t *testing.T) *bench {
	p := pooltest.New(4, 3)
	p.SetMarket(pooltest.Market)
	for _, r := range p.Regions {
		r.Gens[0].RampUp, r.Gens[0].RampDown = 1, 1
	}
	b := startedIn(t, p)
	b.admit()
	b.open()
	return b
}

// outbid makes region 1's generator so cheap that it climbs as fast as it can.
func (b *bench) outbid() { b.data.Gens[0].C1 = -500 }

// climbs plays the open interval, and sees that the agent seals a dispatch in which its
// generator has climbed for just one interval from where the dispatch in force has it.
func (b *bench) climbs(inForce *signed.Outcome) {
	b.Helper()
	b.open()
	final := b.close().final()
	if from, to := inForce.Parts[0].Outputs.Gens[0].MW, final.Outputs.Gens[0].MW; math.Abs(to-from-reachMW) > 1e-6 {
		b.Errorf("the generator went from %g MW to %g MW, and can move by %d MW", from, to, reachMW)
	}
	if !b.signs(final) {
		b.Errorf("the agent did not seal: %v", b.events)
	}
}

// save commits the next interval with a dispatch of which the agent hears nothing.
func (b *bench) save(absent ...int) *signed.Outcome { return b.p.Open(absent...).Save() }

func TestTheRampWindowNeverWidens(t *testing.T) {
	for name, miss := range map[string]func(*bench, *signed.Outcome) *message.Decision{
		"after a refusal": func(b *bench, first *signed.Outcome) *message.Decision {
			n := decision(first, 0)
			n.Latest, n.InForce = b.p.Refuse(3, "the pool was down"), n.Latest
			return n
		},
		"after an absence": func(b *bench, _ *signed.Outcome) *message.Decision {
			b.save(1)
			return decision(b.save(1), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := ramping(t)
			first := b.save()
			b.outbid()
			n := miss(b, first)
			b.now = b.p.Pool.Current().Settings.Opening(n.Latest.Last() + 1).Add(time.Second)
			b.send(1, n)
			b.climbs(first)
		})
	}
}

func TestAnAgentReportsNothingUntilItKnowsWhereItsGeneratorsStart(t *testing.T) {
	for name, forget := range map[string]func(*bench){
		"the decision is late": func(*bench) {},
		"its disk is old":      func(b *bench) { b.restart(); b.admit() },
		"its disk is empty":    func(b *bench) { clear(b.stored); b.restart(); b.admit() },
	} {
		t.Run(name, func(t *testing.T) {
			b := ramping(t)
			first := b.save()
			b.outbid()
			b.commit(first)
			second := b.save()
			b.now = b.now.Add(5 * time.Minute)
			forget(b)
			for range 5 {
				if sent[signed.Report](b) != nil && sent[signed.Report](b).Interval == 3 {
					t.Fatal("the agent reported on interval 3, and had not heard what became of interval 2")
				}
				b.now = b.now.Add(time.Second)
				b.send(1)
			}
			b.send(1, decision(second, 0))
			b.climbs(second)
		})
	}
}

func TestAnUndispatchedRegionHasNoRampLimitUnlessItHasTelemetry(t *testing.T) {
	for telemetryMW, wantMW := range map[*float64]float64{nil: 120, new(50.0): 50 + reachMW} {
		b := ramping(t)
		b.outbid()
		b.data.Gens[0].TelemetryMW = telemetryMW
		for _, r := range b.p.Regions {
			r.Gens[0].RampDown = 0
		}
		b.commit(b.p.Save(1))
		b.open()
		if final := b.close().final(); !b.signs(final) || math.Abs(final.Outputs.Gens[0].MW-wantMW) > 1e-5 {
			t.Errorf("the generator runs at %g MW, and should at %g MW: %v", final.Outputs.Gens[0].MW, wantMW, b.events)
		}
	}
}

func TestAnAmendmentSetsTheRampWindowAfresh(t *testing.T) {
	b := ramping(t)
	first := b.save()
	b.outbid()
	hasty := pooltest.Market
	hasty.RampMinutes = 1
	b.send(1, &message.Amendments{List: append(b.p.Pool.Since(2), b.p.SetMarket(hasty))})
	b.commit(first)
	b.send(1, &message.Amendments{List: append(b.p.Pool.Since(3), b.p.SetMarket(pooltest.Market))})
	b.climbs(first)
}

// takeOver has an amendment give region 2's generator to region 1, whose agent starts again with it.
func (b *bench) takeOver() {
	own, other := b.p.Regions[0], b.p.Regions[1]
	gen := other.Gens[0]
	gen.Bus, gen.C1 = own.Buses[0].ID, -500
	own.Gens, other.Gens = append(own.Gens, gen), nil
	for _, r := range []*grid.Region{other, own} {
		b.p.Rotate(pool.Agent(r.ID), func(m *pool.Member) { m.Territory = pool.TerritoryOf(r) })
	}
	b.keys = append(b.keys, b.p.Secret(pool.Agent(1)))
	b.restart()
	b.admit()
}

func formerPart(o *signed.Outcome, index int) *message.FormerPart {
	n := decision(o, index)
	return &message.FormerPart{Interval: o.Last() + 1, Part: *n.Part, Path: n.Path}
}

func TestAnAgentBidsNoGeneratorThatItHasTakenOverUntilItKnowsItsSetPoint(t *testing.T) {
	b := ramping(t)
	first := b.save()
	b.commit(first)
	b.takeOver()
	if b.Status().Open != 0 || b.notes(machine.Trouble) || !b.agentStatus(1).LacksStarts {
		t.Fatalf("the agent should wait quietly, and ask: %v", b.events)
	}
	altered, late := formerPart(first, 1), formerPart(first, 1)
	altered.Part.Outputs.Gens[0].MW++
	late.Interval++
	if b.send(1, altered, late, formerPart(first, 2)); b.Status().Open != 0 || len(b.inbox.former) > 0 {
		t.Fatal("the agent took a part that is false, or that it did not ask for")
	}
	if b.send(2, formerPart(first, 1)); b.Status().Open != 2 {
		t.Fatalf("the agent has the set point, and does not bid: %v", b.events)
	}
	if gen, startMW := b.interval.data.Gens[1], first.Parts[1].Outputs.Gens[0].MW; gen.MaxMW != startMW+reachMW {
		t.Errorf("the generator is at %g MW, and may go to %g MW", startMW, gen.MaxMW)
	}
}

func TestRampLimitsThatBeginInAnOpenIntervalHoldForAGeneratorThatWasTakenOver(t *testing.T) {
	b := ramping(t)
	first := b.save()
	b.commit(first)
	free := pooltest.Market
	free.RampMinutes = 0
	b.p.SetMarket(free)
	if b.takeOver(); b.Status().Open != 2 {
		t.Fatalf("without ramp limits the agent needs no set point: %v", b.events)
	}
	if b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.SetMarket(pooltest.Market)}}); b.Status().Open != 0 {
		t.Error("the agent bids a generator without knowing where it starts")
	}
}
