package agent

import (
	"math"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/message"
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
