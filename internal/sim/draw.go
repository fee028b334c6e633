package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/workload"
)

// Calm is a small on-demand pool at 40 ms round trips, in which nothing fails.
func Calm(seed uint64) Scenario {
	return Scenario{
		Seed: seed, Regions: 7, Replicas: 3, Intervals: 2, Latency: 20 * time.Millisecond, Jitter: 2 * time.Millisecond,
		Settings: pool.Settings{DeadlineMs: 30_000, MaxAbsent: 100},
	}
}

// Mixed draws a pool and all that goes wrong in it.
func Mixed(seed uint64) Scenario {
	d := drawer{rand.New(rand.NewPCG(seed, 2)), Calm(seed)}
	d.Regions, d.Replicas = pick(d.Rand, 4, 4, 4, 4, 5, 5, 6, 7, 7, 10, 13), pick(d.Rand, 3, 3, 5)
	d.Intervals = pick[uint64](d.Rand, 1, 2, 2, 3, 3, 4)
	d.Latency, d.Jitter = d.span(200*time.Microsecond, 40*time.Millisecond), d.span(time.Millisecond, 20*time.Millisecond)
	d.SlowJobs = pick(d.Rand, 0, time.Millisecond, 50*time.Millisecond)
	d.Settings.DeadlineMs, d.Settings.MaxAbsent = pick[int64](d.Rand, 20_000, 30_000), pick(d.Rand, 0, 1, 100, 100, 100)
	if d.IntN(4) == 0 {
		d.Settings.DeadlineMs, d.Settings.PeriodMs = 20_000, pick[int64](d.Rand, 20_000, 22_000)
	}
	d.Twists = map[uint64]Twist{}
	for interval := uint64(1); interval <= d.Intervals; interval++ {
		twist := pick(d.Rand, 0, 0, 0, 0, 0, 0, Shortage, Outage, TieOutage)
		if twist != TieOutage || d.Settings.MaxAbsent == 0 {
			d.Twists[interval] = twist
		}
	}
	for range 1 + d.IntN(8) {
		d.Faults = append(d.Faults, d.fault())
	}
	for range pick(d.Rand, 0, 0, 1, 1, 2) {
		d.Faults = append(d.Faults, d.attack(true))
	}
	return d.Scenario
}

// Endgame draws a pool whose seal is held up until the very moment at which the
// replicas give up, so that saving races refusing. Short faults crowd in then.
func Endgame(seed uint64) Scenario {
	d := drawer{rand.New(rand.NewPCG(seed, 4)), Calm(seed)}
	d.Regions, d.Replicas, d.Intervals, d.Settings.DeadlineMs = 4, pick(d.Rand, 3, 3, 5), 1, 10_000
	d.Latency, d.Jitter = d.span(time.Millisecond, 40*time.Millisecond), d.span(time.Millisecond, 40*time.Millisecond)
	giveUp, steps := protocol.GiveUp(d.Settings.Deadline()), 10*(d.Latency+d.Jitter)
	within := func(span time.Duration) time.Duration { return time.Duration(d.Int64N(int64(span))) }
	for _, agent := range d.Perm(d.Regions)[:pick(d.Rand, 1, 1, 1, 2, 3, 4)] {
		d.Faults = append(d.Faults, Fault{
			At: Moment{Interval: 1, Message: "SealRequest"}, Whom: Agents(agent), Until: giveUp - steps/2 + within(steps),
			What: pick(d.Rand, Pause, Pause, Cut(Outbound), Crash(AfterWrite, pick(d.Rand, KeptDisk, EmptyDisk))),
		})
		if d.IntN(2) == 0 {
			d.Faults = append(d.Faults, Fault{At: Moment{Interval: 1, Age: giveUp - 2*steps}, Whom: Agents(agent), For: d.span(steps, 4*time.Second), What: Cut(Patchy)})
		}
	}
	if d.IntN(3) == 0 {
		d.Faults = append(d.Faults, Fault{At: Moment{Interval: 1}, Whom: pick(d.Rand, Leader, Witness), What: pick(d.Rand, TwoFaced, TwoFaced, SplitLog, Fuzzer(0.05))})
	}
	for range d.IntN(6) {
		way, death := pick(d.Rand, Both, Inbound, Outbound, Patchy, Patchy), pick(d.Rand, Killed, InWrite, AfterWrite, InSend, InSend)
		d.Faults = append(d.Faults, Fault{
			At: Moment{
				Interval: 1, Age: giveUp - steps/2 + within(steps), Skip: d.IntN(3),
				Message: pick(d.Rand, "", "Raft", "View", "SealShare", "Pledge", "Outcome", "Outcome", "Outcome", "Answer"),
			},
			Whom: pick(d.Rand, Sender, Sender, Sender, Leader, Witness), For: d.span(time.Millisecond, 3*time.Second),
			What: pick(d.Rand, Crash(death, KeptDisk), Crash(death, EmptyDisk), Crash(death, EmptyDisk), Cut(way), Cut(way),
				Slow(way, d.span(d.Latency, time.Second)), Shuffle(way, d.span(d.Latency, time.Second)), Pause, NewKeys),
		})
	}
	return d.Scenario
}

// Attack draws a pool in which one attacker strikes and nothing else goes wrong.
// The first interval is left alone, so that there is a dispatch to hold an
// absent region at.
func Attack(seed uint64) Scenario {
	d := drawer{rand.New(rand.NewPCG(seed, 3)), Calm(seed)}
	d.Regions, d.Replicas, d.Punctual = pick(d.Rand, 4, 4, 5, 7, 7, 10, 13), pick(d.Rand, 3, 3, 5), true
	d.Latency, d.Jitter = d.span(200*time.Microsecond, 40*time.Millisecond), d.span(time.Millisecond, 10*time.Millisecond)
	d.Faults = []Fault{d.attack(false)}
	return d.Scenario
}

func (d *drawer) attack(mixed bool) Fault {
	interval, round := d.Intervals, pick(d.Rand, 1, 2, 3, 1+d.IntN(10), 1000)
	if mixed {
		interval = 1 + d.Uint64N(d.Intervals)
	}
	some, few := d.Perm(d.Regions)[:1+d.IntN(d.Regions)], d.Perm(d.Regions)[:1+d.IntN((d.Regions-1)/3)]
	drill := func(kind workload.Kind, victims []int) Fault {
		return Fault{At: Moment{Interval: interval - 1}, Whom: Leader, What: Drill(kind, interval, workload.Round(round), victims...)}
	}
	leader := func(harms ...Harm) Fault {
		return Fault{At: Moment{Interval: interval, Message: "Round", Round: uint64(round)}, Whom: Sender, What: pick(d.Rand, harms...)}
	}
	other := func(whom Target, harms ...Harm) Fault {
		return Fault{At: Moment{Interval: interval}, Whom: whom, What: pick(d.Rand, harms...)}
	}
	faults := []Fault{
		drill(workload.Equivocate, some), drill(workload.Equivocate, some[:1]), drill(workload.Skew, nil),
		drill(pick(d.Rand, workload.Censor, workload.Replay), few),
		drill(pick(d.Rand, workload.FalseReport, workload.DoubleSign, workload.BadShare), few),
		leader(OtherRounds, OtherSalts, OtherTerms), leader(OneRoot, AlteredReport), leader(Collusion),
		leader(Decoy, DroppedReports, SplitLog, FalseOutcome, TwoFaced), leader(Passing(pick(d.Rand, Counterfeits...))),
		other(Witness, Framing, FalseOutcome, TwoFaced, BurntRounds), other(Agents(few...), Decliner, Parrot, Absurd, Flood),
	}
	if mixed {
		fuzzer := Fuzzer(pick(d.Rand, 0.01, 0.1))
		faults = append(faults, other(Agents(few...), pick(d.Rand, Spoilers...), fuzzer),
			other(Leader, fuzzer, SplitLog, TwoFaced, FalseLog), other(Witness, fuzzer, FalseLog))
	}
	return pick(d.Rand, faults...)
}

type drawer struct {
	*rand.Rand
	Scenario
}

// span draws a duration whose logarithm is uniform.
func (d *drawer) span(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), d.Float64())).Round(low / 10)
}

// moment favours the few steps in which an interval is sealed and saved, and
// likes to strike where the last fault did.
func (d *drawer) moment() Moment {
	if len(d.Faults) > 0 && d.IntN(3) == 0 {
		m := d.Faults[len(d.Faults)-1].At
		m.Delay += pick(d.Rand, 0, d.span(time.Millisecond, 5*time.Second))
		return m
	}
	return Moment{
		Interval: 1 + d.Uint64N(d.Intervals), Round: d.Uint64N(8), Skip: pick(d.Rand, 0, 0, 0, 1, 2, d.IntN(8)),
		Message: pick(d.Rand, "", "Report", "Update", "Update", "Share", "Countersignature", "Certificate", "Final", "Raft",
			"SealRequest", "SealRequest", "SealShare", "SealShare", "Outcome", "Outcome", "Notice", "Pledge", "Answer"),
		Delay: pick(d.Rand, 0, 0, d.span(time.Millisecond, 200*time.Millisecond)),
	}
}

func (d *drawer) target() Target {
	agent, replicas := d.IntN(d.Regions), d.Perm(d.Replicas)
	return pick(d.Rand, Sender, Sender, Sender, Leader, Leader, Leader, Witness, Witness, Agents(agent), Agents(agent), Agents(agent),
		Agents(d.Perm(d.Regions)[:1+d.IntN(d.Regions)]...), Replicas(replicas[0]+1, replicas[1]+1), pick(d.Rand, AllReplicas, Everyone))
}

func (d *drawer) fault() Fault {
	way := pick(d.Rand, Both, Both, Inbound, Outbound, Patchy)
	death := pick(d.Rand, Killed, PowerLost, InWrite, AfterWrite, InSend)
	return Fault{
		At: d.moment(), Whom: d.target(), For: pick(d.Rand, d.span(20*time.Millisecond, 3*time.Second), d.span(time.Second, 40*time.Second)),
		What: pick(d.Rand,
			Crash(death, KeptDisk), Crash(death, KeptDisk), Crash(death, KeptDisk), Crash(death, OldDisk), Crash(death, OldDisk), Crash(death, EmptyDisk),
			Cut(way), Cut(way), Cut(way), Lossy(way, d.Float64()/2), Slow(way, d.span(10*time.Millisecond, 3*time.Second)),
			Shuffle(way, d.span(10*time.Millisecond, 2*time.Second)), Pause, Pause, Reset, FlippedBit, FullDisk, NewKeys,
			ClockJump(pick[time.Duration](d.Rand, -1, 1)*d.span(50*time.Millisecond, 30*time.Second))),
	}
}
