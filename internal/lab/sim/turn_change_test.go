package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// The liar's frames are held up for about a second, so its turn ends for silence just as they arrive. Its successor
// has then seen the true header of round 2, and the agents' shares of the false one are still on their way.
func TestALieThatArrivesAsItsTurnEndsIsNamedBeforeTheNextRound(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for stall := 1020 * time.Millisecond; stall <= 1050*time.Millisecond; stall += 10 * time.Millisecond {
		t.Run(fmt.Sprint(stall), func(t *testing.T) {
			s := inRing(3, Fault{At: Moment{Interval: 1}, Whom: Leader, What: Drill(workload.Equivocate, 2, 2, 0, 1, 2, 3, 4, 5, 6)},
				Fault{At: Moment{Interval: 2, Round: 1, Delay: 120 * time.Millisecond}, Whom: Leader, For: stall, What: Slow(Outbound, stall)}).Plain()
			var named, late bool
			s.Events = func(_ pool.Party, e machine.Event) { named = named || e.Kind == machine.Proved }
			s.Tap = func(_, _ pool.Party, frame []byte) {
				h, ok := message.PeekHeader(frame)
				late = late || ok && h.Interval == 2 && h.Round > 2 && !named
			}
			if play(t, s, allSaved); !named || late {
				t.Errorf("named: %v; round 3 began first: %v", named, late)
			}
		})
	}
}

// Frames take uneven times, so a replica can learn of turn 1 from a third, while the last status that it has
// from replica 1 still says that this is starting.
func TestNobodyObjectsToTheFirstLeaderForAStatusFromBeforeItsTurn(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, seed := range []uint64{11, 23, 25} {
		s := Calm(seed)
		s.Intervals, s.Replicas, s.Jitter = 1, 5, time.Duration(seed%7)*40*time.Millisecond
		s.Latency = time.Duration(1+seed%5*10) * time.Millisecond
		s.Events = func(party pool.Party, e machine.Event) {
			if e.Kind == machine.Deposed && e.Detail == "it has restarted" {
				t.Errorf("seed %d: %s objects that %s has restarted", seed, party, e.Party)
			}
		}
		play(t, s)
	}
}
