package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// An agent signs no dispatch that leaves a region out until it has sealed that, and the leader has vouched for it.
// A liar that got no agent so far would test none of the signer's other rules.
func TestLiarsGetAForgedDispatchSealedAndVouchedForWhileARegionIsAbsent(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	type copyOf struct {
		agent  pool.Party
		header pool.Hash
	}
	at := Moment{Interval: 3, Message: "Round", Round: finalRound}
	watch := func(see func(packet)) Fault {
		return Fault{At: at, Whom: Leader, What: Harm{"is watched", func(w *world, _ *node) func() {
			return w.hatch(func(p packet) []packet {
				see(p)
				return []packet{p}
			})
		}}}
	}
	harms := []Harm{NonceThief, WrongNonces, Drill(workload.Skew, 3, workload.Final, 1)}
	for _, index := range []int{0, 1, 2, 4, 5, 6} { // Decoy itself may draw the absent agent, which nothing reaches
		harms = append(harms, treachery("decoy", pool.ReplicaRole, func(t traitor) plot { return t.decoy(t.w.agents[index].party) }))
	}
	for _, harm := range harms {
		t.Run(harm.name, func(t *testing.T) {
			t.Parallel()
			genuine, vouched, reached := map[pool.Hash]bool{}, map[copyOf]bool{}, false
			before := watch(func(p packet) {
				if opensRound(p.Message) {
					genuine[headerOf(p.Message).Digest()] = true
				}
			})
			after := watch(func(p packet) {
				switch m := p.Message.(type) {
				case *message.Vouch:
					if p.From == pool.Replica(1) && !genuine[m.Header] {
						vouched[copyOf{p.To, m.Header}] = true
					}
				case *message.Share:
					reached = reached || m.Sealed && vouched[copyOf{p.From, m.Header.Digest()}]
				}
			})
			s := punctual(from2(3, Cut(Both)), before, Fault{At: at, Whom: Leader, What: harm}, after)
			s.Regions, s.Intervals, s.Owed, s.Prompt = 7, 3, true, false
			if play(t, s, onlyAbsent(3, 3)); !reached {
				t.Error("no agent both sealed a forged dispatch and had the leader's vouch for it")
			}
		})
	}
}
