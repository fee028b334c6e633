package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Six of 28 regions are away from interval 2 on, so no agent draws them all. The pool has named contingencies too.
func TestNoAuditIsSentAStandInWhileASiteStaysAway(t *testing.T) {
	longtest.Only(t)
	w := must(synth.Generate(synth.Options{Seed: 1, Regions: 28, Buses: 420, Secure: true, Ramps: true, Towers: 20}))
	lost := []int{2, 5, 8, 11, 14, 17}
	overstates := treachery("leaves too much out of its audit replies", pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			genuine, ok := p.Message.(*dispatch.AuditReply)
			if !ok || p.From != t.party || len(genuine.LeftOut) == 0 {
				return []packet{p}
			}
			e := clone(genuine)
			e.LeftOut[0].Entries++
			return carrying(p, e)
		}
	})
	saved := Moment{Interval: 2, Message: "Decision", Delay: 20 * time.Second}
	for name, faults := range map[string][]Fault{
		"with its replica": {{At: Moment{Interval: 2}, Whom: Leader, What: gone}, {At: saved, Whom: Agents(0), For: time.Second, What: gone}},
		"and a replica lies": {{At: Moment{Interval: 2}, Whom: Next(1), What: overstates},
			{At: saved, Whom: Replicas(1, 2, 3), For: time.Second, What: gone}, {At: saved, Whom: Agents(0), For: time.Second, What: gone}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := audited(3, 3, append(faults, Fault{At: Moment{Interval: 2}, Whom: Agents(lost...), What: gone})...)
			s.Regions, s.Settings.PeriodMs, s.Settings.Market = 28, 60_000, w.Market
			s.Data = func(n uint64) []*grid.Region { return w.Regions(int(n)) }
			sentTo, read := map[pool.Party]bool{}, 0
			s.Tap = func(from, to pool.Party, frame []byte) {
				if message.PeekName(frame) != "AuditReply" {
					return
				}
				e := must(message.Decode(frame, from.Role, to.Role)).(*dispatch.AuditReply)
				if e.Saved {
					read++
				} else if e.Interval == 3 && e.Held.StandIn.Wiring != nil {
					sentTo[to] = true
				}
			}
			play(t, s, onlyAbsent(2, lost...), onlyAbsent(3, lost...))
			if restarted := pool.Agent(1); read == 0 || len(sentTo) != 1 || !sentTo[restarted] {
				t.Errorf("after %d replies between intervals, stand-ins are sent to %v", read, sentTo)
			}
		})
	}
}
