package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/sim/referee"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// usurper does no work, and every 1.5 s claims the next turn that is its own, in
// its heartbeats and to the agents. It once took the lead so, and each
// new term restarted the witnesses' timers.
var usurper = treachery("usurper", pool.ReplicaRole, func(t traitor) plot {
	w, roster, began := t.w, t.w.pool.Current(), t.w.now
	var claim signed.ViewChange
	return func(p packet) []packet {
		genuine, ok := p.Message.(*message.ReplicaStatus)
		if p.From != t.party {
			return []packet{p}
		} else if !ok {
			return nil
		}
		turn := uint64(t.party.ID) + uint64(w.Replicas)*uint64(1+(w.now-began)/(1500*time.Millisecond))
		s := *genuine
		var packets []packet
		if claim.Turn != turn-1 {
			claim = signed.SignViewChange(roster, turn-1, t.party.ID, t.secret(roster.Hash))
			packets = t.to(w.agents, new(attack.WithViewChange(s.NewView, claim)), &message.StatusToAgent{Progress: signed.Progress{Version: s.Version, Turn: turn}})
		}
		if s.YourMs = math.MaxInt64; !t.leads() {
			s.Turn, s.NewView = turn, attack.WithViewChange(s.NewView, claim)
		}
		return append(packets, packet{From: p.From, To: p.To, Message: &s})
	}
})

func TestAuditWitnessCannotSquatInTheLead(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, harm := range []Harm{usurper, Squatter} {
			play(t, audited(replicas, 3, Fault{At: Moment{Interval: 2}, Whom: Next(1), What: harm}), allSaved, keepsItsLeader)
			for _, at := range []Moment{{Interval: 2}, {Interval: 2, Message: "Final"}} {
				play(t, audited(replicas, 3, Fault{At: at, Whom: Leader, What: harm}), allSaved, savedWithin(20*time.Second))
			}
		}
	})
}

// The leader ignores some agents, as the drill's censor does, but keeps the rounds
// coming. Witnesses once helped only with a round that was 150 ms old.
func TestAuditBusyLeaderCannotMakeHonestRegionsAbsent(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		censor := func(round workload.Round, victims ...int) Scenario {
			return audited(replicas, 2, Fault{At: Moment{Interval: 1}, Whom: Leader, What: Drill(workload.Censor, 2, round, victims...)})
		}
		playBusy(t, censor(2, 0, 3), 80, allSaved)
		playBusy(t, censor(workload.Final, 0, 3), 80, allSaved)
		if replicas == 3 { // as the audit ran it
			playBusy(t, onWestmark(censor(2, 0, 3, 6, 9, 12, 15, 18, 21, 24, 27, 30, 33, 36)), 80, allSaved)
		}
	})
}

// playBusy has the leader of interval 2 run many rounds, as altered code would.
// Only its own copy of the roster asks for them.
func playBusy(t *testing.T, s Scenario, rounds uint64, demands ...func(Scenario, *Result) error) *Result {
	t.Helper()
	s.Faults = append(s.Faults, Fault{At: Moment{Interval: 2}, Whom: Leader, What: Harm{"many rounds", func(_ *world, n *node) func() {
		settings := &n.replica.Pool().Current().Settings
		settings.MinRounds = rounds
		return func() { settings.MinRounds = 0 }
	}}})
	w := newWorld(traced(s))
	for _, n := range w.replicas {
		n.poolFile = must(pool.Parse(w.pool.Marshal()))
	}
	return judged(t, s, w.run(), demands...)
}

func TestBusyLeaderCannotMakeAnHonestAgentLookLate(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, harm := range []Harm{Antiquarian, Overtaker, Outrunner, Rewinder} {
			for _, latency := range []time.Duration{20 * time.Millisecond, 2 * time.Millisecond} {
				t.Run(fmt.Sprint(harm.name, " at ", latency), func(t *testing.T) {
					t.Parallel()
					s := audited(replicas, 2, byLeader(1, harm))
					s.Regions, s.Latency = 4, latency
					playBusy(t, s, 320, allSaved)
				})
			}
		}
	})
}

// A censor, in a pool whose settings ask everyone for many rounds.
func TestAuditCensorGainsNothingFromALongInterval(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2, Fault{At: Moment{Interval: 1}, Whom: Leader, What: Drill(workload.Censor, 2, 2, 1)})
		s.Regions, s.Settings.MinRounds = 4, 150
		play(t, s, allSaved)
	})
}

func TestAuditLeaderCannotLockAgentsOntoTwoDispatches(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		r := play(t, audited(replicas, 3, byLeader(1, Splitter(1, true))), allSaved)
		if confirmed := r.Counts[string(machine.Confirmed)]; confirmed <= len(r.Intervals)*r.Pool.Current().Quorum() {
			t.Errorf("agents confirmed %d times in all, so the victim was never locked by itself", confirmed)
		}
	})
}

// The same trick, from a replica that comes back, and that has the lead in one
// interval after another because the others restart until it does.
func TestAuditLeaderCannotHaveAnHonestAgentSuspended(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 5, Fault{Whom: Replicas(1), What: Splitter(1, false)})
		s.Regions, s.Settings.PeriodMs = 4, 75_000
		w := newWorld(traced(s))
		for interval := uint64(2); interval <= 3; interval++ {
			opening := w.pool.Current().Settings.Opening(interval).Sub(epoch)
			for try := range time.Duration(replicas) {
				w.after(opening-(try+1)*3*time.Second, func() {
					if w.leader() != w.replicas[0] {
						w.strike(Fault{Whom: Leader, For: time.Millisecond, What: Crash(Killed, KeptDisk)}, nil)
					}
				})
			}
		}
		judged(t, s, w.run(), allSaved)
	})
}

// The liar changes some other field of the victim's header along with its content.
// One flipped bit of a salt once made the two no proof.
func TestAuditEquivocatorWithAnotherSaltIsNamed(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, move := range []func(*signed.Header){
			func(h *signed.Header) { h.Turn++ },
			func(h *signed.Header) { h.Turn += uint64(replicas) },
			func(h *signed.Header) { h.Turn = 0 },
			func(h *signed.Header) { h.Parent[0] ^= 1 },
			func(h *signed.Header) { h.Previous[0] ^= 1 },
		} {
			lie := forgery("a disguised header", func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
				story := skewed(genuine, 1)
				move(&story.Header)
				return toAll(f.w.agents[1:2], f.sign(story))
			})
			for _, round := range []uint64{2, finalRound} {
				s := punctual(byLeader(round, lie))
				s.Replicas = replicas
				play(t, s, allSaved, namesTheLiars)
			}
		}
	})
}

// The control. The simulator once ended every fault after two deadlines, and asked
// for progress only then. Here the pool is halted behind the referee's back.
func TestAuditControlRunDoesNotExcuseAHalt(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	halt := Harm{"secret halt", func(w *world, _ *node) func() { return w.hatch(func(packet) []packet { return nil }) }}
	for _, owed := range []bool{true, false} {
		s := audited(3, 3, Fault{At: Moment{Interval: 2}, Whom: Leader, What: halt})
		s.Owed = owed
		if v, _ := Run(traced(s)).Failure.(*referee.Violation); v == nil || v.At > s.Settings.Deadline()+10*time.Second {
			t.Errorf("the referee should object at the deadline, but: %v", v)
		}
	}
}
