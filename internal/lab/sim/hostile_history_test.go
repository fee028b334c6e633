package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func (n *node) recordOf(interval uint64) *machine.Record {
	return must(history.Get(n.ledger, interval))
}

// marooner is a leader that commits one interval without a witness, claims
// to be ahead, and keeps that witness checking a batch that follows its ledger but is forged.
var marooner = treachery("keeps a witness checking", pool.ReplicaRole, func(t traitor) plot {
	w, victim, interval := t.w, Next(2)(t.w, nil), t.w.referee.Committed()+1
	var push func()
	push = func() {
		if next := w.referee.Outcome(victim[0].ledger.Last() + 1); next != nil && w.referee.Committed() >= interval {
			t.later(0, t.to(victim, offer(&machine.Record{Outcome: *next.Summary()}))...)
		}
		if !w.calm {
			w.after(10*time.Millisecond, push)
		}
	}
	push()
	return func(p packet) []packet {
		if m, ok := p.Message.(*message.ReplicaStatus); ok {
			if s := *m; p.To == victim[0].party {
				s.Committed = 1000
				return carrying(p, &s)
			}
			return []packet{p}
		}
		committed := w.interval(interval).Committed
		if p.From == t.party && (p.To == victim[0].party || w.referee.Committed() > interval || committed > 0 && w.now-committed > time.Second/10) {
			return nil
		}
		return []packet{p}
	}
})

func TestHistoryReachesAWitnessThatALiarKeepsFromCatchingUp(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		r := play(t, audited(replicas, 3,
			Fault{At: Moment{Interval: 2}, Whom: Next(2), What: LongJobs(50 * time.Millisecond)},
			Fault{At: Moment{Interval: 2}, Whom: Leader, What: marooner}), allSaved)
		t.Logf("interval 3 took %v", r.Intervals[3].Took())
	})
}

// Of five replicas, one doles out history while another comes back with an empty disk.
func TestHistoryReachesAnEmptyDiskThoughALiarDolesOut(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range uint64(4) {
		took := time.Duration(0)
		stopwatch := Harm{"stopwatch", func(w *world, n *node) func() {
			var look func()
			look = func() {
				if took += glance; !n.up() || n.ledger.Last() < 11 {
					w.after(glance, look)
				}
			}
			look()
			return func() {}
		}}
		s := audited(5, 14,
			Fault{At: Moment{Interval: 12}, Whom: Replicas(1 + int(seed)), What: doler},
			Fault{At: Moment{Interval: 12}, Whom: Replicas(5), For: 100 * time.Millisecond, What: Crash(Killed, EmptyDisk)},
			Fault{At: Moment{Interval: 12}, Whom: Replicas(5), What: stopwatch})
		s.Seed, s.Regions, s.Settings.PeriodMs = seed, 4, 60_000
		play(t, s)
		if t.Logf("catching up took %v", took); took > 3*time.Second {
			t.Fail()
		}
	}
}

// scribbler is a leader that is the first to hold each committed
// dispatch, and hands the witnesses that record with a note of its own.
var scribbler = treachery("writes the others' notes", pool.ReplicaRole, func(t traitor) plot {
	late, told := Next(2)(t.w, nil)[0].party, uint64(0)
	var tell func()
	tell = func() {
		if last := t.ledger.Last(); last > max(told, t.w.referee.Committed()) {
			record := t.recordOf(last)
			record.Rounds, told = math.MaxUint64, last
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

func TestHistoryHasNoNotesThatNoClientCanRead(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 4, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Leader, What: scribbler})
		s.Settings.DeadlineMs, s.Settings.PeriodMs = 10_000, 10_000
		w := newWorld(traced(s))
		judged(t, s, w.run(), allSaved, namesNobody)
		for _, n := range w.replicas[1:] {
			for interval := uint64(2); interval <= s.Intervals; interval++ {
				if rounds := n.recordOf(interval).Rounds; rounds > limits.MaxRounds {
					t.Errorf("%s has it on record that interval %d took %d rounds", n.party, interval, rounds)
				}
			}
		}
	})
}

// leech is a witness that does its work, but draws as much history from the others as they will send.
// Its statuses say that its disk is empty.
var leech = treachery("draws history for ever", pool.ReplicaRole, func(t traitor) plot {
	next := uint64(0)
	var draw func()
	draw = func() {
		next = next%4 + 1
		t.later(0, t.to(t.w.replicas, demand(next)...)...)
		if !t.w.calm {
			t.w.after(10*time.Millisecond, draw)
		}
	}
	draw()
	return func(p packet) []packet {
		if m, ok := p.Message.(*message.ReplicaStatus); ok && p.From == t.party {
			s := *m
			s.Committed = 0
			return carrying(p, &s)
		}
		if _, answer := p.Message.(*message.Learned); answer && p.From == t.party {
			return nil
		}
		return []packet{p}
	}
})

func TestHistoryDoesNotCrowdOutWestmarksRounds(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		var took [2]time.Duration
		for i := range took {
			s := onWestmark(audited(replicas, 7, slices.Repeat([]Fault{{At: Moment{Interval: 6}, Whom: Next(2), What: leech}}, i)...))
			s.Bandwidth = Bandwidth{Agent: 1_250_000, Replica: 12_500_000}
			bytes := 0
			s.Tap = func(_, _ pool.Party, frame []byte) {
				if message.PeekName(frame) == "Records" {
					bytes += len(frame)
				}
			}
			r := play(t, s, allSaved)
			took[i] = r.Intervals[7].Took()
			t.Logf("with %d liars, interval 7 took %v; %d MB of history were posted, and %d outboxes filled", i, took[i], bytes/1e6, r.Counts["outbox full"])
		}
		if took[1] > 2*took[0] {
			t.Fail()
		}
	})
}
