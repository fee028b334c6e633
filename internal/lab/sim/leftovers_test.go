package sim

import (
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// Each attack in this file takes one party, and uses something that it has left behind
// in the others: a request, a note, a proof or a stand-in.

// evictor is a leader whose rounds name, as their reports, the digests of other rounds of its
// own. The witnesses ask it for those, and so will take them from it for the rest of the interval,
// whoever leads. It loses its turn, and sends them again and again. A book keeps four uncertified
// rounds, so these push out each honest leader's, with the shares on it. The interval never ends.
func evictor(kinds int) Harm {
	return treachery("pushes the next leaders' rounds out", pool.ReplicaRole, func(t traitor) plot {
		var litter []message.Message
		for named := 1; len(litter) < kinds; named++ {
			inputs := make(signed.Inputs, t.w.Regions)
			for i := range inputs {
				r := t.emptyRound(uint64(1000+len(litter)), make(signed.Inputs, t.w.Regions))
				inputs[i].Digest, litter = r.Header.Digest(), append(litter, r)
			}
			t.later(time.Duration(named)*10*time.Millisecond, t.to(t.w.replicas, t.emptyRound(uint64(named), inputs))...)
		}
		var stream func()
		stream = func() { // a round every 2 ms, which is 3 Mbit/s to each
			t.later(0, t.to(t.w.replicas, litter[0])...)
			if litter = append(litter[1:], litter[0]); !t.w.calm {
				t.w.after(2*time.Millisecond, stream)
			}
		}
		t.w.after(200*time.Millisecond, stream)
		return func(p packet) []packet {
			if _, heartbeat := p.Message.(*message.ReplicaStatus); heartbeat || p.From != t.party {
				return []packet{p}
			}
			return nil
		}
	})
}

func TestFormerLeaderCannotPushOutTheNextLeadersRounds(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		play(t, audited(replicas, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: evictor(40)}), allSaved)
	})
}

// annotator is a leader that claims to be ahead, so that the witnesses ask it for history. It
// lets only one of them give a receipt, adds its own, and so is the first to hold a committed
// dispatch. It sends both that record, with notes of its own if a message can carry them.
func annotator(annotate func(traitor, *machine.Record)) Harm {
	return treachery("writes the others' notes", pool.ReplicaRole, func(t traitor) plot {
		late, told := Next(2)(t.w, nil)[0].party, uint64(0)
		var tell func()
		tell = func() {
			if last := t.ledger.Last(); last > max(told, t.w.referee.Committed()) {
				record := must(history.Get(t.ledger, last))
				annotate(t, record)
				told = last
				t.later(0, t.to(t.w.replicas, offer(record))...)
			}
			if !t.w.calm {
				t.w.after(time.Millisecond, tell)
			}
		}
		tell()
		return func(p packet) []packet {
			switch m := p.Message.(type) {
			case *message.ReplicaStatus:
				s := *m
				if p.From == t.party {
					s.Committed += 1000
				}
				return carrying(p, &s)
			case *message.Learned:
				return nil
			case *signed.Lock:
				if p.To == late {
					return nil
				}
			case *signed.Outcome:
				if p.From == t.party {
					return nil
				}
			}
			return []packet{p}
		}
	})
}

// The API serves the count of rounds beside the dispatch in force, and a client
// that cannot read the count might take the whole answer for a lie, from every replica.
func TestReplicaCannotWriteNotesThatNoClientCanRead(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 4, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Leader, What: annotator(func(_ traitor, r *machine.Record) { r.Rounds = math.MaxUint64 })})
		s.Settings.DeadlineMs, s.Settings.PeriodMs = 10_000, 10_000
		w := newWorld(traced(s))
		r := judged(t, s, w.run(), allSaved, namesNobody)
		for _, n := range w.replicas[1:] {
			for interval := uint64(2); interval <= s.Intervals; interval++ {
				record := new(machine.Record)
				if noError(wire.Decode(must(n.ledger.Get(interval)).Data, record)); record.Rounds > limits.MaxRounds {
					t.Errorf("%s has it on record that interval %d took %d rounds (it took %v)", n.party, interval, record.Rounds, r.Intervals[interval].Took())
				}
			}
		}
	})
}

// dripper holds each of its messages of history back for nearly two seconds, and then sends seventeen
// copies of one outcome, which looks like a generous batch. It sends its heartbeats as late.
var dripper = treachery("doles history out", pool.ReplicaRole, func(t traitor) plot {
	return func(p packet) []packet {
		if m, ok := p.Message.(*message.Records); ok && p.From == t.party {
			doled := *m
			doled.Outcomes = slices.Repeat(m.Outcomes[:min(len(m.Outcomes), 1)], 17)
			t.later(1900*time.Millisecond, carrying(p, &doled)...)
			return nil
		}
		return []packet{p}
	}
})

// One replica lies while another catches up: with an empty disk among five, and after an
// absence among three. From the first history that is sent to it, that must not take long.
func TestReplicaCannotDoleOutHistory(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for seed := range uint64(4) {
			liar := 1 + int(seed)%(replicas-1)
			back := Fault{At: Moment{Interval: 12}, Whom: Replicas(replicas), For: 100 * time.Millisecond, What: Crash(Killed, EmptyDisk)}
			if replicas == 3 {
				back = Fault{At: Moment{Interval: 1}, Whom: Replicas(replicas), For: 115 * time.Second, What: Crash(Killed, KeptDisk)}
			}
			s := audited(replicas, 13, Fault{At: Moment{Interval: 11}, Whom: Replicas(liar), What: dripper}, back)
			s.Seed, s.Regions, s.Settings.PeriodMs, s.Settings.DeadlineMs = seed, 4, 10_000, 10_000
			var sent []time.Duration // to it, while it was behind
			w := newWorld(traced(s))
			w.Tap = func(_, to pool.Party, frame []byte) {
				if victim := w.replicas[replicas-1]; to == victim.party && message.PeekName(frame) == "Records" && victim.up() && victim.ledger.Last() < 11 {
					sent = append(sent, w.now)
				}
			}
			judged(t, s, w.run())
			if took := sent[len(sent)-1] - sent[0]; took > 3*time.Second {
				t.Fatalf("seed %d: a replica of %d was sent history %d times in %v", seed, replicas, len(sent), took)
			}
		}
	}
}

// stocker is a leader that uses the minutes between two intervals, when nobody times it. Each of its
// rounds names made-up stand-ins as if they were reports. The witnesses ask for those, and store them.
var stocker = treachery("stocks the witnesses' dispatch stores between intervals", pool.ReplicaRole, func(t traitor) plot {
	made, number := map[pool.Hash]*model.Frozen{}, uint64(0)
	var tick func()
	tick = func() {
		if open := t.w.result.Intervals[t.w.referee.Committed()+1]; open == nil && t.w.referee.Committed() == 1 {
			inputs := make(signed.Inputs, t.w.Regions)
			for i := range inputs {
				s := &model.Frozen{Equivalent: model.Equivalent{Region: len(made) + 1}, InjectionsMW: make([]float64, 8192)}
				for bus := range s.InjectionsMW {
					s.Equivalent.Buses = append(s.Equivalent.Buses, bus+1)
				}
				inputs[i].Digest = dispatch.StandInDigest(s)
				made[inputs[i].Digest] = s
			}
			number++
			t.later(0, t.to(t.w.replicas, t.emptyRound(number, inputs))...)
		}
		if !t.w.calm {
			t.w.after(time.Second/2, tick)
		}
	}
	tick()
	return func(p packet) []packet {
		if need, ok := p.Message.(*message.GetByDigest); ok && p.To == t.party {
			for _, digest := range need.Digests {
				if s := made[digest]; s != nil {
					t.later(t.w.Latency, packet{From: t.party, To: p.From, Message: &signed.Objects{StandIns: []*model.Frozen{s}}})
				}
			}
		}
		return []packet{p}
	}
})

func TestLeaderCannotFillTheWitnessesMemoryBetweenIntervals(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		var sizes []int
		s := audited(replicas, 2, Fault{At: Moment{Interval: 1}, Whom: Replicas(1), What: stocker})
		s.Settings.PeriodMs = 60_000
		w := newWorld(traced(s))
		w.runWith(func() {
			for at := 10 * time.Second; at <= time.Minute; at += 10 * time.Second {
				w.after(at, func() { sizes = append(sizes, weigh(w.replicas[2].replica)) })
			}
			w.after(time.Minute+time.Second, func() { w.over = true })
		})
		if len(w.result.Named) == 0 && sizes[len(sizes)-1] > 2*sizes[0] {
			t.Errorf("every ten seconds between two intervals, a witness holds %d bytes", sizes)
		}
	})
}

// A replica need not lead for an agent to keep its rounds.
func TestWitnessCannotFillAnAgentsMemory(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		const floats = 1 << 20 // the frame may be 32 times as large
		var before, after int
		burden := treachery("burdens an agent", pool.ReplicaRole, func(t traitor) plot {
			victim := t.w.agents[0]
			before = weigh(victim.agent)
			for number := range uint64(4) {
				r := t.restated(t.emptyRound(100+number, make(signed.Inputs, t.w.Regions)), func(r *signed.Round) {
					r.Header.Round, r.Update.Slices[0].Prices = number+1, make([]float64, floats)
				})
				t.later(0, t.publish(r, victim)...)
			}
			t.w.after(3*t.w.Latency, func() { after = weigh(victim.agent) })
			return func(p packet) []packet { return []packet{p} }
		})
		play(t, audited(replicas, 2, Fault{At: Moment{Interval: 2}, Whom: Next(2), What: burden}), allSaved, namesNobody)
		if after > before+8*floats {
			t.Errorf("an agent held %d bytes, and holds %d after four frames from a replica that does not lead", before, after)
		}
	})
}

// An evidence store keeps one proof for each key. So a leader that is about to lie first convicts itself of a lie
// in an interval that will never come.
func TestLiarCannotKeepItsProofOutOfTheLedger(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		confessor := treachery("confesses to a far interval", pool.ReplicaRole, func(t traitor) plot {
			confessed := false
			return func(p packet) []packet {
				round := t.whole(p.Message)
				if round == nil || p.From != t.party {
					return []packet{p}
				}
				if !confessed {
					confessed = true
					var far [2]signed.Header
					for i := range far {
						far[i] = t.restated(round, func(r *signed.Round) { r.Header.Interval, r.Header.Parent[0] = 1<<50, byte(i) }).Header
					}
					t.later(0, t.to(t.w.replicas, signed.ProveEquivocation(far[0], far[1]))...)
				}
				if p.To == t.w.agents[0].party {
					return t.instead(p, t.restated(round, func(r *signed.Round) { r.Update.Slices[0].Prices[0] += 100 }))
				}
				return []packet{p}
			}
		})
		s := audited(replicas, 3, Fault{At: Moment{Interval: 2}, Whom: Leader, What: confessor})
		w := newWorld(traced(s))
		judged(t, s, w.run(), namesTheLiars)
		for _, n := range w.replicas[1:] {
			records, _ := w.serveLedger(n)
			if !slices.ContainsFunc(records, func(r *machine.Record) bool { return len(r.Proofs) > 0 }) {
				_, interval, _ := n.replica.Incidents()[0].Proof.When()
				t.Errorf("the leader lied in interval 2; the ledger of %s has no proof, and its only one is of interval %d", n.party, interval)
			}
		}
	})
}

var everyPenalty = grid.Penalties{ShortagePrice: 5000, SurplusPrice: 1000, LinePriceCap: 7000}

// dumping is a grid on which one region, in interval 2 alone, has a vast generator that pays to run.
// From then on the loads are 1% lower.
func dumping(data func(uint64) []*grid.Region, index int) func(uint64) []*grid.Region {
	return func(interval uint64) (regions []*grid.Region) {
		for i, r := range data(min(interval, 2)) {
			r = r.Clone()
			for bus := 0; interval > 2 && bus < len(r.Buses); bus++ {
				r.Buses[bus].LoadMW *= 0.99
			}
			if g := r.Gens; i == index && interval == 2 {
				g[0] = grid.Gen{ID: g[0].ID, Bus: g[0].Bus, InService: true, MaxMW: 1e6, C1: -1e5}
			}
			regions = append(regions, r)
		}
		return regions
	}
}

// No code is altered here. For one interval a region offers to supply the whole pool, and then it
// switches its agent off. It is held at that export, which has no penalty price.
func TestRegionCannotLeaveAStandInThatHasEveryIntervalRefused(t *testing.T) {
	t.Parallel()
	s := audited(3, 5, Fault{At: Moment{Interval: 3}, Whom: Agents(1), What: gone})
	s.Data, s.Settings.Market.Penalties = dumping(meshed(s.Regions), 1), everyPenalty
	refusals(t, s)
}

// No code is altered here either. A simulated job takes no time, so this looks at the processor time of the whole process, and must
// not run in parallel. That is as long as one core would take, and does not grow while a busy machine runs something else.
func TestOneOfferCannotMakeASolveOutlastTheDeadline(t *testing.T) {
	longtest.Only(t)
	s := onWestmark(audited(3, 2))
	data := dumping(s.Data, 1)
	s.Settings.Market.Penalties, s.Data = everyPenalty, func(interval uint64) []*grid.Region {
		regions := data(interval)
		if interval == 2 {
			regions[1].Gens[0].C1 = -1e6
		}
		return regions
	}
	w, longest := newWorld(traced(s)), time.Duration(0)
	w.runWith(func() {
		for w.referee.Committed() < s.Intervals && longest <= s.Settings.Deadline()/3 {
			began := processorTime()
			w.next()
			longest = max(longest, processorTime()-began)
		}
		w.over = true
	})
	if t.Log("the longest step took", longest); longest > s.Settings.Deadline()/3 {
		t.Errorf("one solve took %v, and a witness must then repeat it", longest)
	}
}

func processorTime() time.Duration {
	var used syscall.Rusage
	noError(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// refusals complains of each interval that is refused, whether or not the referee would.
func refusals(t *testing.T, s Scenario) {
	w := newWorld(traced(s))
	r := w.runWith(func() {
		for w.referee.Committed() < s.Intervals && w.now < time.Duration(s.Intervals)*time.Minute {
			if w.next(); w.result.Failure != nil {
				t.Log(w.result.Failure)
				w.result.Failure = nil
			}
		}
		w.over = true
	})
	for n := uint64(1); n <= s.Intervals; n++ {
		if o := r.Intervals[n].Outcome; !o.Saved() {
			t.Errorf("interval %d is refused, and %d stays in force: %s", n, o.Refusal.InForce, o.Refusal.Reason)
		}
	}
}

// glutton is an agent that claims a vast load, and works out its reports as if the pool had no price for a shortage.
var glutton = treachery("ignores the price of a shortage", pool.AgentRole, func(t traitor) plot {
	loot, own := t.w.loot(), must(pool.Parse(t.w.pool.Marshal()))
	own.Current().Settings.Market.ShortagePrice = 0
	loot.Pool = func() *pool.Pool { return own }
	loot.Data = func(interval uint64, region int) *grid.Region {
		data := t.w.market.region(interval, region)
		data.Buses[0].LoadMW = 1e6
		return data
	}
	return attack.NewImpostor(t.party, loot, func(*signed.Report, *signed.Equivalent) {}).Intercept
})

func TestAgentCannotHaveIntervalsRefusedThoughEveryLimitGivesWay(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 4, from2(1, glutton))
		s.Data, s.Settings.Market.Penalties = meshed(s.Regions), everyPenalty
		refusals(t, s)
	})
}

func TestAgentCannotHaveIntervalsRefusedThoughEveryLimitGivesWayOnWestmark(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s := onWestmark(audited(3, 2, from2(1, glutton)))
	s.Settings.Market.Penalties = everyPenalty
	refusals(t, s)
}
