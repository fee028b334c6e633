package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Calm is a small on-demand pool at 40 ms round trips, in which nothing fails.
func Calm(seed uint64) Scenario {
	return Scenario{
		Seed: seed, Regions: 7, Replicas: 3, Intervals: 2, Latency: 20 * time.Millisecond, Jitter: 2 * time.Millisecond,
		Settings: pool.Settings{DeadlineMs: 30_000, MaxAbsent: 100},
	}
}

// Mixed draws a pool and all that goes wrong in it.
func Mixed(seed uint64) Scenario { return mixed(seed, 0, 0, 1, 1, 2) }

// Unlucky has the same faults, and no liar.
func Unlucky(seed uint64) Scenario { return mixed(seed, 0) }

// mixed draws its number of attacks from a list.
func mixed(seed uint64, attacks ...int) Scenario {
	d := drawer{rand.New(rand.NewPCG(seed, 2)), Calm(seed)}
	d.Regions, d.Replicas = pick(d.Rand, 4, 4, 4, 4, 5, 5, 6, 7, 7, 10, 13), pick(d.Rand, 3, 3, 5)
	d.lowerQuorum()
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
	for range pick(d.Rand, attacks...) {
		d.Faults = append(d.Faults, d.attack(true))
	}
	return withMarket(withMethod(thinned(d.Scenario)))
}

// Endgame draws a pool whose seal is held up until the very moment at which the
// replicas give up, so that saving races refusing. Short faults crowd in then.
func Endgame(seed uint64) Scenario {
	d := drawer{rand.New(rand.NewPCG(seed, 4)), Calm(seed)}
	d.Regions, d.Replicas, d.Intervals, d.Settings.DeadlineMs = 4, pick(d.Rand, 3, 3, 5), 1, 10_000
	d.Latency, d.Jitter = d.span(time.Millisecond, 40*time.Millisecond), d.span(time.Millisecond, 40*time.Millisecond)
	giveUp, steps := d.giveUp(), 10*(d.Latency+d.Jitter)
	within := func(span time.Duration) time.Duration { return time.Duration(d.Int64N(int64(span))) }
	d.Settings.BeginTogether = true // so the pool cannot go on without any region
	for _, agent := range d.Perm(d.Regions)[:pick(d.Rand, 1, 1, 2, 2, 3, 4)] {
		d.Faults = append(d.Faults, Fault{
			At: Moment{Interval: 1, Message: pick(d.Rand, "Final", "Lock")}, Whom: Agents(agent), Until: giveUp - steps/2 + within(steps),
			What: pick(d.Rand, Pause, Pause, Cut(Outbound), Crash(AfterWrite, pick(d.Rand, KeptDisk, EmptyDisk))),
		})
		if d.IntN(2) == 0 {
			d.Faults = append(d.Faults, Fault{At: Moment{Interval: 1, Age: giveUp - 2*steps}, Whom: Agents(agent), For: d.span(steps, 4*time.Second), What: Cut(Patchy)})
		}
	}
	if d.IntN(3) == 0 {
		d.Faults = append(d.Faults, Fault{At: Moment{Interval: 1}, Whom: pick(d.Rand, Leader, Witness), What: pick(d.Rand, TwoFaced, Denier, Hoarder, Hoarder, SplitLog, Fuzzer(0.05))})
	}
	for range d.IntN(6) {
		way, death := pick(d.Rand, Both, Inbound, Outbound, Patchy, Patchy), pick(d.Rand, Killed, InWrite, AfterWrite, InSend, InSend)
		d.Faults = append(d.Faults, Fault{
			At: Moment{
				Interval: 1, Age: giveUp - steps/2 + within(steps), Skip: d.IntN(3),
				Message: pick(d.Rand, "", "ReplicaStatus", "StatusToAgent", "Proposal", "Lock", "Lock", "Confirmation", "Outcome", "Outcome"),
			},
			Whom: pick(d.Rand, Sender, Sender, Sender, Leader, Witness), For: d.span(time.Millisecond, 3*time.Second),
			What: pick(d.Rand, Crash(death, KeptDisk), Crash(death, EmptyDisk), Crash(death, EmptyDisk), Cut(way), Cut(way),
				Slow(way, d.span(d.Latency, time.Second)), Shuffle(way, d.span(d.Latency, time.Second)), Pause, NewKeys),
		})
	}
	return withMarket(withMethod(thinned(d.Scenario)))
}

// Attack draws a pool in which one attacker strikes and nothing else goes wrong.
// The first interval is left alone, so that there is a dispatch to hold an
// absent region at.
func Attack(seed uint64) Scenario {
	d := drawer{rand.New(rand.NewPCG(seed, 3)), Calm(seed)}
	d.Regions, d.Replicas, d.Prompt = pick(d.Rand, 4, 4, 5, 7, 7, 10, 13), pick(d.Rand, 3, 3, 5), true
	d.Latency, d.Jitter = d.span(200*time.Microsecond, 40*time.Millisecond), d.span(time.Millisecond, 10*time.Millisecond)
	d.Faults, d.Owed = []Fault{d.attack(false)}, true
	return withMarket(withMethod(thinned(d.Scenario)))
}

// Siege draws a pool in which one party is hostile, or one replica is away, for the
// whole run, while others crash and restart. Nobody is called to help, and every
// feasible interval must be saved on time. A hostile agent waits until its region
// has been dispatched once, since until then there is nothing to hold it at.
func Siege(seed uint64) Scenario {
	d := drawer{rand.New(rand.NewPCG(seed, 5)), Calm(seed)}
	d.Regions, d.Replicas, d.Intervals = pick(d.Rand, 4, 4, 4, 5, 7), pick(d.Rand, 3, 3, 5), pick[uint64](d.Rand, 2, 2, 3)
	d.Latency, d.Jitter = d.span(time.Millisecond, 20*time.Millisecond), d.span(time.Millisecond, 5*time.Millisecond)
	d.Settings.DeadlineMs, d.Owed, d.Unattended = 60_000, true, d.IntN(4) > 0
	if d.lowerQuorum(); d.IntN(6) == 0 {
		d.Settings.DeadlineMs, d.Settings.PeriodMs, d.Intervals = 40_000, 40_000, 2
	}
	agents, replica := d.Perm(d.Regions), pick(d.Rand, 1, 1, 1, 2, 1+d.IntN(d.Replicas))
	others := []Target{Agents(agents[1]), Replicas(1 + (replica+d.IntN(d.Replicas-1))%d.Replicas)}
	switch d.IntN(8) {
	case 0:
		d.Faults = []Fault{{At: pick(d.Rand, Moment{}, d.moment()), Whom: Replicas(replica), What: pick(d.Rand, Crash(PowerLost, KeptDisk), Cut(Both), Pause)}}
		if d.IntN(2) == 0 {
			failure := d.fault()
			failure.At.Interval, failure.Whom, failure.For = max(failure.At.Interval, 2), Agents(agents[0]), 0
			failure.What = pick(d.Rand, Crash(PowerLost, KeptDisk), Crash(InSend, KeptDisk), Cut(Both), Pause, FullDisk)
			d.Faults = append(d.Faults, failure)
		}
	case 1, 2, 3:
		d.Faults = []Fault{{At: Moment{Interval: 2}, Whom: Agents(agents[0]), What: d.hostileAgent()}}
		others = append(others, Leader)
	default:
		d.Faults = []Fault{{At: pick(d.Rand, Moment{}, Moment{Interval: 1, Message: "Decision"}), Whom: Replicas(replica), What: d.hostileReplica()}}
		if d.Replicas == 5 && d.IntN(3) == 0 {
			// Two are a minority too, but the referee must then allow for their turns.
			d.Faults, d.Owed = append(d.Faults, Fault{Whom: Replicas(replica%5 + 1), What: d.hostileReplica()}), false
		}
	}
	for interval := uint64(1); interval <= d.Intervals; interval++ {
		for _, i := range d.Perm(len(others))[:pick(d.Rand, 0, 1, 1, 2)] {
			at := d.moment()
			at.Interval, at.Delay = interval, min(at.Delay, time.Second)
			disk := pick(d.Rand, KeptDisk, KeptDisk, OldDisk, EmptyDisk)
			if i > 0 && d.Replicas == 3 {
				disk = KeptDisk // with a second replica at fault, that would be no minority
			}
			d.Faults = append(d.Faults, Fault{
				At: at, Whom: others[i], For: d.span(20*time.Millisecond, time.Second),
				What: Crash(pick(d.Rand, Killed, PowerLost, InWrite, AfterWrite, InSend, AfterSend), disk),
			})
		}
	}
	return withMarket(withMethod(thinned(d.Scenario)))
}

// Exodus draws a pool that loses its quorum of agents for the rest of the run, so that the replicas must give
// notice. Most often they also stand in a star, and they suffer short faults around the time of the refusal.
func Exodus(seed uint64) Scenario {
	d := drawer{rand.New(rand.NewPCG(seed, 6)), Calm(seed)}
	d.Regions, d.Replicas, d.Intervals, d.Settings.DeadlineMs = 4, pick(d.Rand, 3, 3, 5), 3, pick[int64](d.Rand, 10_000, 20_000)
	d.Latency, d.Jitter = d.span(time.Millisecond, 40*time.Millisecond), d.span(time.Millisecond, 20*time.Millisecond)
	giveUp := d.giveUp()
	d.Faults = []Fault{{At: Moment{Interval: 2}, Whom: Agents(d.Perm(d.Regions)[:2+d.IntN(3)]...), What: pick(d.Rand, Crash(Killed, KeptDisk), Cut(Both), Pause)}}
	if d.IntN(4) > 0 {
		d.Faults = append(d.Faults, Fault{At: Moment{Interval: 2, Age: pick(d.Rand, 0, d.span(giveUp/2, giveUp))}, Whom: pick(d.Rand, Leader, Witness), What: Star})
	}
	for range d.IntN(3) {
		way := pick(d.Rand, Both, Inbound, Outbound, Patchy)
		d.Faults = append(d.Faults, Fault{
			At:   Moment{Interval: 2, Age: giveUp - time.Second, Message: pick(d.Rand, "", "Proposal", "Lock", "Outcome", "Outcome"), Skip: d.IntN(4)},
			Whom: pick(d.Rand, Sender, Leader, Witness), For: d.span(time.Millisecond, 3*time.Second),
			What: pick(d.Rand, Cut(way), Lossy(way, d.Float64()), Shuffle(way, d.span(d.Latency, time.Second)), Pause, Reset),
		})
	}
	return withMarket(withMethod(thinned(d.Scenario)))
}

// lowerQuorum gives some pools a lower quorum, which still outlasts one liar.
func (d *drawer) lowerQuorum() {
	if d.IntN(4) == 0 {
		d.Regions = pick(d.Rand, 6, 6, 8, 10)
		d.Settings.Quorum = d.Regions/2 + 1
	}
}

func (d *drawer) hostileAgent() Harm {
	return pick(d.Rand, pick(d.Rand, Spoilers...), pick(d.Rand, Spoilers...), pick(d.Rand, Spoilers...), Decliner, Parrot, Absurd, Flood, Shy,
		Churner, Restless, Inflater, Dawdler, Partisan, FalseConfirmer, Boaster, Fuzzer(pick(d.Rand, 0.01, 0.1, 0.5)))
}

func (d *drawer) hostileReplica() Harm {
	return pick(d.Rand, Squatter, Slowpoke, Deserter("Final"), Deserter("Lock"), Hoarder, Refuser, Decoy, NonceThief, WrongNonces, Leaper,
		Spendthrift, Backdater, Outrunner, Splitter(d.IntN(d.Regions), d.IntN(2) == 0), Deaf(d.IntN(d.Regions)), OtherRounds, OtherTurns, OtherParents, OneRoot,
		AlteredReport, DroppedReports, SplitLog, FalseOutcome, Squatter, Denier, TwoFaced, Boaster, Framing, BurntRounds,
		Passing(pick(d.Rand, Counterfeits...)), Fuzzer(pick(d.Rand, 0.01, 0.1, 0.5)))
}

func (d *drawer) attack(mixed bool) Fault {
	interval, round := d.Intervals, pick(d.Rand, 1, 2, 3, 1+d.IntN(10), finalRound)
	if mixed {
		interval = 1 + d.Uint64N(d.Intervals)
	}
	some, few := d.Perm(d.Regions)[:1+d.IntN(d.Regions)], d.Perm(d.Regions)[:1+d.IntN((d.Regions-1)/3)]
	drill := func(kind workload.Kind, victims []int) Fault {
		return Fault{At: Moment{Interval: interval - 1}, Whom: Leader, What: Drill(kind, interval, workload.Round(round), victims...)}
	}
	leader := func(harm Harm) Fault {
		return Fault{At: Moment{Interval: interval, Message: "Round", Round: uint64(round)}, Whom: Leader, What: harm}
	}
	other := func(whom Target, harm Harm) Fault {
		return Fault{At: Moment{Interval: interval}, Whom: whom, What: harm}
	}
	return pick(d.Rand,
		drill(workload.Equivocate, some), drill(workload.Equivocate, some[:1]), drill(workload.Skew, nil),
		drill(pick(d.Rand, workload.Censor, workload.Replay), few),
		drill(pick(d.Rand, workload.FalseReport, workload.DoubleSign, workload.BadShare), few),
		drill(pick(d.Rand, workload.Usurp, workload.Desert), nil), drill(pick(d.Rand, workload.Spoil, workload.Churn, workload.Inflate), few[:1]),
		leader(Collusion), leader(d.hostileReplica()), leader(d.hostileReplica()), leader(d.hostileReplica()), leader(d.hostileReplica()),
		other(Witness, d.hostileReplica()), other(Agents(few...), d.hostileAgent()), other(Agents(few[0]), d.hostileAgent()))
}

// finalRound is a round number that only a final round's header matches.
const finalRound = 1 << 30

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
		Message: pick(d.Rand, "", "Report", "Update", "Update", "Share", "Countersignature", "Certificate", "Final", "ReplicaStatus",
			"Final", "Lock", "Lock", "Confirmation", "Confirmation", "Outcome", "Outcome", "Decision", "Proposal", "NewView"),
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
	death := pick(d.Rand, Killed, PowerLost, InWrite, AfterWrite, InSend, AfterSend)
	return Fault{
		At: d.moment(), Whom: d.target(), For: pick(d.Rand, d.span(20*time.Millisecond, 3*time.Second), d.span(time.Second, 40*time.Second)),
		What: pick(d.Rand,
			Crash(death, KeptDisk), Crash(death, KeptDisk), Crash(death, KeptDisk), Crash(death, OldDisk), Crash(death, OldDisk), Crash(death, EmptyDisk),
			Cut(way), Cut(way), Cut(way), Lossy(way, d.Float64()/2), Slow(way, d.span(10*time.Millisecond, 3*time.Second)),
			Shuffle(way, d.span(10*time.Millisecond, 2*time.Second)), Pause, Pause, Reset, FlippedBit, FullDisk, NewKeys,
			ClockJump(pick[time.Duration](d.Rand, -1, 1)*d.span(50*time.Millisecond, 30*time.Second))),
	}
}

// giveUp is the age at which the scenario's pool refuses an interval.
func (s Scenario) giveUp() time.Duration {
	return limits.TimingOf(&pool.Roster{Settings: s.Settings, Replicas: make([]*pool.Member, s.Replicas)}).GiveUp
}
