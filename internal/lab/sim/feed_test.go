package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// starver is a leader that does all its work, but sends no history and lends no dispatch.
var starver = treachery("sends no history", pool.ReplicaRole, func(t traitor) plot {
	return func(p packet) []packet {
		switch p.Message.(type) {
		case *message.Records, *message.Repair, *dispatch.Body:
			if p.From == t.party {
				return nil
			}
		}
		return []packet{p}
	}
})

// pusher is a leader that
// commits one interval without a witness, sends that witness a useless batch every
// 20 ms, and from then on only heartbeats.
var pusher = treachery("pushes useless history", pool.ReplicaRole, func(t traitor) plot {
	w, victim, interval := t.w, Next(2)(t.w, nil), t.w.referee.Committed()+1
	var push func()
	push = func() {
		if !w.calm && w.referee.Committed() >= interval {
			next := w.referee.Outcome(victim[0].ledger.Last() + 1)
			if next != nil { // it follows the victim's ledger, so it must be verified
				t.later(0, t.to(victim, offer(&machine.Record{Outcome: *next.Summary()}))...)
			}
		}
		w.after(20*time.Millisecond, push)
	}
	push()
	return func(p packet) []packet {
		_, status := p.Message.(*message.ReplicaStatus)
		if !status && p.From == t.party && (p.To == victim[0].party || w.referee.Committed() > interval || w.interval(interval).Committed > 0 && w.now-w.interval(interval).Committed > time.Second/10) {
			return nil
		}
		return []packet{p}
	}
})

// A replica is away for six intervals. It must not depend on the leader, which goes on leading.
func TestLeaderCannotStarveAReplicaOfHistory(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 9,
			Fault{At: Moment{Interval: 2}, Whom: Replicas(1), What: starver},
			Fault{At: Moment{Interval: 2}, Whom: Replicas(2), For: 330 * time.Second, What: Crash(Killed, KeptDisk)})
		s.Regions, s.Settings.PeriodMs = 4, 60_000
		play(t, s, allSaved)
	})
}

func TestReplicaCannotKeepAnotherFromCatchingUpByPushing(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		play(t, audited(replicas, 3,
			Fault{At: Moment{Interval: 2}, Whom: Next(2), What: LongJobs(50 * time.Millisecond)},
			Fault{At: Moment{Interval: 2}, Whom: Leader, What: pusher}), allSaved)
	})
}

// doler is a replica that answers each request for history after 1.9 s, with one new record.
// It pads that with 16 copies, so that the batch looks generous.
var doler = treachery("doles out history", pool.ReplicaRole, func(t traitor) plot {
	return func(p packet) []packet {
		m, ok := p.Message.(*message.Records)
		if !ok || p.From != t.party || len(m.Outcomes) == 0 {
			return []packet{p}
		}
		padded := *m
		padded.Outcomes = slices.Repeat(m.Outcomes[:1], 17)
		t.later(1900*time.Millisecond, carrying(p, &padded)...)
		return nil
	}
})

// Replica 2 is away for 40 intervals. Which peer it asks first depends on the seed.
func TestReplicaCannotSlowAnothersCatchingUp(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { returnTo(t, 1+2*int(seed%2), seed) })
	}
}

func returnTo(t *testing.T, liar int, seed uint64) {
	t.Parallel()
	var back func()
	took := time.Duration(0)
	away := Harm{"away", func(w *world, n *node) func() { back = sync.OnceFunc(gone.begin(w, n)); return back }}
	returns := Harm{"returns", func(w *world, n *node) func() {
		back()
		excused, began := w.trouble(n), w.now // the referee would stop the run after 5 s
		var look func()
		look = func() {
			if took = w.now - began; n.ledger.Last() < 41 {
				w.after(10*time.Millisecond, look)
			}
		}
		look()
		return excused
	}}
	s := audited(3, 44,
		Fault{At: Moment{Interval: 2}, Whom: Replicas(2), What: away},
		Fault{At: Moment{Interval: 42}, Whom: Replicas(liar), What: doler},
		Fault{At: Moment{Interval: 42}, Whom: Replicas(2), What: returns})
	s.Seed, s.Regions, s.Settings.PeriodMs = seed, 4, 60_000
	play(t, s)
	if t.Logf("catching up took %v", took); took > 5*time.Second {
		t.Fail()
	}
}
