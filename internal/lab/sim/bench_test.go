package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// These benchmarks report simulated seconds, at a deadline of 60 s and 40 ms round trips,
// so any machine gives the same figures. The referee judges every run.
//
//	go test ./internal/lab/sim -run NONE -bench . -benchtime 1x          # add -admm for ADMM rounds

// A timeWaster is an agent that knows the limits. It never converges until it is asked for its
// data, holds each report back for all of its allowed delay but a moment, and never seals.
type timeWaster struct {
	restarts int  // how often it starts over when it is sent a dispatch
	declines bool // each dispatch, rather than ignore it
	prompt   bool // it is never late, and relies on the above
	returns  bool // it falls silent before its third answer, until it has just been left out
}

func (a timeWaster) harm() Harm { return a.altering(func(*signed.Report) {}) }

// altering is its harm, if it also changes each report in some other way.
func (a timeWaster) altering(alter func(*signed.Report)) Harm {
	return treachery("wastes time", pool.AgentRole, func(t traitor) plot {
		timing := limits.TimingOf(t.w.pool.Current())
		im := attack.NewImpostor(t.party, t.w.loot(), func(rep *signed.Report, _ *signed.Equivalent) {
			if v := &rep.Values; v.Residuals != nil && v.Disclosure == nil {
				rep.Result, v.Residuals.MismatchMW = nil, v.Residuals.MismatchMW+1
			}
			alter(rep)
		})
		delay := timing.AllowedDelay - t.w.Latency
		if a.prompt {
			delay = 0
		}
		var silentUntil time.Duration
		send := func(packets []packet) (now []packet) {
			for _, p := range packets {
				rep, isReport := p.Message.(*signed.Report)
				share, isShare := p.Message.(*message.Share)
				if isReport && rep.Round == 3 && a.returns && silentUntil == 0 {
					silentUntil = t.w.now + timing.Patience + t.w.Latency
				}
				switch {
				case isReport:
					t.later(max(delay, silentUntil-t.w.now), p)
				case p.From == t.party && t.w.now < silentUntil:
				case !isShare || !share.Header.Final:
					now = append(now, p)
				case a.declines:
					t.later(delay, carrying(p, &message.Share{Header: share.Header, Declined: true})...)
				}
			}
			return now
		}
		restarts, restartedFor := 0, uint64(0)
		return func(p packet) []packet {
			if f, ok := p.Message.(*message.Final); ok && restarts < a.restarts && f.Header.Round > restartedFor {
				restarts, restartedFor = restarts+1, f.Header.Round
				return send(im.Reopen())
			}
			return send(im.Intercept(p))
		}
	})
}

// hostileAgents are all those in the simulator that aim at time, or cost some.
func hostileAgents() map[string]Harm {
	harms := map[string]Harm{}
	for _, harm := range append([]Harm{
		Decliner, Parrot, Absurd, Shy, Churner, Restless, Inflater, Dawdler, Partisan, FalseConfirmer, Boaster,
		procrastinator, filibuster, quibbler, laggard, manyFaced, manyLived,
	}, Spoilers...) {
		harms[harm.name] = harm
	}
	for _, a := range []timeWaster{
		{}, {declines: true}, {restarts: 1}, {restarts: limits.MaxIncarnations}, {returns: true},
		{prompt: true, declines: true}, {prompt: true, restarts: limits.MaxIncarnations},
	} {
		harms[fmt.Sprintf("wastes time %+v", a)] = a.harm()
	}
	return harms
}

// inRing is a pool of seven regions, whose second interval is warm.
func inRing(replicas int, faults ...Fault) Scenario {
	s := audited(replicas, 2, faults...)
	s.Data = meshed(s.Regions)
	return s
}

// secondInterval plays a scenario, which must cost no honest region its place unless that is at fault.
func secondInterval(b *testing.B, s Scenario) *Interval {
	r := Run(held(traced(s)))
	if r.Failure != nil {
		b.Fatalf("%v\nwith the faults %v", r.Failure, s.Faults)
	}
	return r.Intervals[2]
}

// BenchmarkHostileAgent finds the longest interval that any hostile agent brings about: alone,
// beside an honest region that is a second slow, and with a hostile leader whose turn comes
// first or second. Add -v to see each one.
func BenchmarkHostileAgent(b *testing.B) {
	leaders := func(whom Target) (faults [][]Fault) {
		for _, harm := range []Harm{sluggard, timekeeper, Slowpoke, Squatter, Deserter("Final"), stopsTheWatch(160*time.Millisecond, false)} {
			faults = append(faults, []Fault{{At: Moment{Interval: 2}, Whom: whom, What: harm}})
		}
		return faults
	}
	for _, c := range []struct {
		name   string
		beside [][]Fault
	}{
		{"alone", [][]Fault{nil}},
		{"slow region", [][]Fault{{from2(4, Slow(Outbound, limits.SlowRegion))}}},
		{"hostile leader", leaders(Leader)},
		{"hostile second leader", leaders(Next(1))[:5]},
	} {
		b.Run(c.name, func(b *testing.B) {
			var worst time.Duration
			for name, harm := range hostileAgents() {
				for _, replicas := range []int{3, 5} {
					for _, others := range c.beside {
						s := inRing(replicas, append([]Fault{from2(1, harm)}, others...)...)
						it := secondInterval(b, s)
						if !it.Outcome.Saved() || len(it.Outcome.Head.Absent) > 1 {
							b.Fatalf("%v cost the interval, or an honest region", s.Faults)
						}
						worst = max(worst, it.Took())
						if testing.Verbose() {
							fmt.Printf("%5.1f s, %d replicas, %d turns lost: %s %v\n", it.Took().Seconds(), replicas, it.Turns, name, others)
						}
					}
				}
			}
			b.ReportMetric(worst.Seconds(), "worst-s")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkRounds finds the most rounds of a warm interval with nobody late or restarted,
// with the final one. An agent that never converges draws them out.
func BenchmarkRounds(b *testing.B) {
	most := 0
	for seed := range uint64(20) {
		s := inRing(3+2*int(seed%2), from2(int(seed%7), stubborn))
		s.Seed = seed
		most = max(most, secondInterval(b, s).Rounds)
	}
	b.ReportMetric(float64(most), "most-rounds")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkFault is what one ordinary fault, or one lie, makes of a warm interval.
func BenchmarkFault(b *testing.B) {
	const ms = time.Millisecond
	at := func(message string) Moment { return Moment{Interval: 2, Message: message} }
	before := Moment{Interval: 1, Message: "Decision"}
	for _, c := range []struct {
		name  string
		fault Fault
	}{
		{"lie", Fault{At: Moment{Interval: 1}, Whom: Leader, What: Drill(workload.Equivocate, 2, 1, 1)}},
		{"killed leader", Fault{At: at("Final"), Whom: Leader, What: Crash(Killed, KeptDisk)}},
		{"silent leader", Fault{At: at("Final"), Whom: Leader, What: Pause}},
		{"leader without a quorum", Fault{At: at("Update"), Whom: Agents(0, 1, 2), What: Cut(WithLeader)}},
		{"straggler", Fault{At: before, Whom: Agents(1), What: Slow(Outbound, 500*ms)}},
		{"silent region", Fault{At: at("Update"), Whom: Agents(0), What: Cut(Both)}},
		{"region silent at the seal", Fault{At: at("Final"), Whom: Agents(0), What: Cut(Both)}},
		{"every job takes 3 s", Fault{At: at(""), Whom: AllReplicas, What: LongJobs(3 * time.Second)}},
		{"every job takes 5 s", Fault{At: at(""), Whom: AllReplicas, What: LongJobs(5 * time.Second)}},
	} {
		b.Run(c.name, func(b *testing.B) {
			worst := max(secondInterval(b, inRing(3, c.fault)).Took(), secondInterval(b, inRing(5, c.fault)).Took())
			b.ReportMetric(worst.Seconds(), "worst-s")
			b.ReportMetric(0, "ns/op")
		})
	}
}
