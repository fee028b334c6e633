package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestTopologyCrossesEachLinkOnceThoughLinksBreakAndReplicasRestart(t *testing.T) {
	longtest.Medium(t)
	type crossing struct {
		from, to pool.Party
		frame    string
	}
	copies, lines := map[crossing]int{}, 0
	s := audited(3, 4,
		Fault{At: Moment{Interval: 2, Message: "Update"}, Whom: AllReplicas, What: Reset},
		Fault{At: Moment{Interval: 3, Message: "Update"}, Whom: Next(1), For: 200 * time.Millisecond, What: gone})
	s.Tap = func(from, to pool.Party, frame []byte) {
		if name := message.PeekName(frame); name == "Equivalent" || name == "Lines" {
			copies[crossing{from, to, string(frame)}]++
			if name == "Lines" {
				lines++
			}
		}
	}
	play(t, s, allSaved)
	for c, n := range copies {
		if n > 1 {
			t.Errorf("%s sent %s the same %s %d times", c.from, c.to, message.PeekName([]byte(c.frame)), n)
		}
	}
	if lines == 0 {
		t.Error("no lines were sent")
	}
}

func TestReplicaBorrowsATopologyThatItsAgentSendsOnlyToOthers(t *testing.T) {
	longtest.Medium(t)
	for _, deaf := range []int{1, 2} {
		selective := Harm{"keeps its topology from one replica", func(w *world, n *node) func() {
			return w.hatch(func(p packet) []packet {
				name := message.Name(p.Message)
				if p.From == n.party && p.To == pool.Replica(deaf) && (name == "Equivalent" || name == "Lines") {
					return nil
				}
				return []packet{p}
			})
		}}
		// With the third replica gone, neither the leader nor the witness can be spared.
		s := audited(3, 2, Fault{Whom: Agents(0), What: selective}, Fault{At: Moment{Interval: 1, Message: "Update"}, Whom: Replicas(3), What: gone})
		play(t, s, allSaved, onlyAbsent(1), onlyAbsent(2), savedWithin(5*time.Second))
	}
}

// slowLines holds an agent's lines back, as a thin link does, and nothing else.
func slowLines(by time.Duration) Harm {
	return Harm{"slow lines", func(w *world, n *node) func() {
		return w.hatch(func(p packet) []packet {
			if _, ok := p.Message.(*signed.Lines); !ok || p.From != n.party {
				return []packet{p}
			}
			w.after(by, func() { w.transmit(p) })
			return nil
		})
	}}
}

func TestLargeRegionIsNotAbsentWhileItsLinesAreOnTheirWay(t *testing.T) {
	longtest.Medium(t)
	// Six regions of 500 buses. The first one's lines take longer than the patience.
	w := must(synth.Generate(synth.Options{Seed: 1, Regions: 6, Buses: 3000}))
	s := audited(3, 1, Fault{At: Moment{Interval: 1}, Whom: Agents(0), What: slowLines(7 * time.Second)})
	s.Regions, s.Data = 6, func(interval uint64) []*grid.Region { return w.Regions(int(interval)) }
	if took := play(t, s, allSaved, onlyAbsent(1)).Intervals[1].Took(); took < 7*time.Second {
		t.Errorf("the interval took %v, so the lines were not held back", took)
	}
}
