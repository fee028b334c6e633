package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// apart has round trips of 40 ms.
func apart(faults ...Fault) Scenario {
	s := inRing(3, faults...)
	s.Latency, s.Jitter = 20*time.Millisecond, 0
	return s
}

// One agent is never sent the round, and so never shows it.
func TestALeaderThatDiesWhileItSendsCostsNoGrace(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	dies := treachery("dies before its last update is sent", pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			if _, update := p.Message.(*signed.Update); !update || p.To != pool.Agent(1) {
				return []packet{p}
			}
			n := t.w.byParty[t.party]
			t.w.after(0, func() { t.w.stop(n, false) })
			t.w.after(5*time.Second, func() { t.w.start(n) })
			return nil
		}
	})
	calm := play(t, apart()).Intervals[2].Took()
	r := play(t, apart(Fault{At: Moment{Interval: 2}, Whom: Leader, What: dies}), allSaved)
	if lost := r.Intervals[2].Took() - calm; lost >= limits.LongGrace {
		t.Errorf("it cost %v of simulated time", lost)
	}
}

// The witness after the leader usually makes the certificates. They take two hops more by way of the leader.
func TestTheOtherWitnessSoonCertifiesForOneThatIsCutOff(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	took := func(faults ...Fault) time.Duration {
		s := apart(faults...)
		s.Settings.MinRounds = 12
		return play(t, s, allSaved).Intervals[2].Took()
	}
	lost := took(Fault{At: Moment{Interval: 2}, Whom: Next(1), What: Cut(Both)}) - took()
	if lost >= limits.InFlight {
		t.Errorf("it cost %v of simulated time", lost)
	}
}
