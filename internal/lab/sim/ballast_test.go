package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// burdens is a party that goes on as usual, and besides sends its victims one of each of the heaviest
// messages that it can, again and again. They go straight to the victims' state machines, since the
// simulator's network and referee would keep copies.
func burdens(every time.Duration, victims func(*world) []*node, sent func(victim *node, bytes int)) Harm {
	return treachery("sends its heaviest frames", 0, func(t traitor) plot {
		w, roster := t.w, t.w.pool.Current()
		b := &attack.Ballast{Roster: roster, From: t.party, Secret: t.secret(roster.Hash)}
		if !t.party.IsReplica() {
			b.Region = w.market.region(1, t.party.ID)
		}
		var volley func()
		volley = func() {
			if w.calm {
				return
			}
			b.Interval, b.Previous, b.Turn = w.referee.Committed()+1, t.previous(), max(w.turn, 1)
			for t.party.IsReplica() && signed.LeaderOf(roster, b.Turn) != t.party.ID {
				b.Turn++
			}
			for _, victim := range victims(w) {
				for _, m := range b.For(victim.party) {
					frame := message.Encode(m)
					m := must(message.Read(roster, frame, t.party, victim.party.Role))
					w.input(victim, victim.process, func() {
						if victim.replica != nil {
							victim.replica.Receive(w.clock(victim), t.party, m)
						} else {
							victim.agent.Receive(w.clock(victim), t.party.ID, m)
						}
					})
					sent(victim, len(frame))
				}
			}
			w.after(every, volley)
		}
		w.after(every/2, volley)
		return func(p packet) []packet { return []packet{p} }
	})
}

// -hour tries the bounds for longer, a gain that was not measured. It is off because it takes three minutes. Give
// it after a change to a bound. See journal/decisions/one-way-in.md.
var wholeHour = flag.Bool("hour", false, "send the heaviest frames through an hour of Westmark's intervals, which takes three minutes")

// Without -hour this plays two minutes on seven regions.
func TestAnHourOfTheHeaviestFramesGrowsNoPartyMuch(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const most = 100e6
	for _, role := range []pool.Role{pool.ReplicaRole, pool.AgentRole} {
		t.Run(map[pool.Role]string{pool.ReplicaRole: "from a replica", pool.AgentRole: "from the widest region"}[role], func(t *testing.T) {
			s, every := withLargeRegion(3, 2), 10*time.Second
			s.Bandwidth, s.Settings.PeriodMs = Bandwidth{}, 60_000
			if *wholeHour {
				s, every = onWestmark(audited(3, 13)), 30*time.Second
				s.Settings.PeriodMs = 300_000
			}
			widest := func(w *world) *node {
				return slices.MaxFunc(w.agents, func(a, b *node) int {
					x := &w.pool.Current().Extents
					return x.Of(a.party.ID).Buses - x.Of(b.party.ID).Buses
				})
			}
			victims := func(w *world) []*node {
				if role == pool.AgentRole {
					return w.replicas[2:]
				}
				return []*node{w.replicas[2], widest(w)}
			}
			first, peak, total := map[*node]int{}, map[*node]int{}, map[*node]int{}
			weighed := func(n *node) int { return weigh(n.replica) + weigh(n.agent) }
			harm := burdens(every, func(w *world) []*node {
				for _, n := range victims(w) {
					if peak[n] = max(peak[n], weighed(n)); first[n] == 0 {
						first[n] = peak[n]
					}
				}
				return victims(w)
			}, func(n *node, bytes int) { total[n] += bytes })
			w := newWorld(traced(s))
			r := w.runWith(func() {
				w.strike(Fault{Whom: Sender, What: harm}, map[pool.Role]*node{pool.ReplicaRole: w.replicas[0], pool.AgentRole: widest(w)}[role])
			})
			judged(t, s, r, carriesOn, namesNobody)
			for _, n := range victims(w) {
				t.Logf("%s was sent %.0f MB in %v, and grew from %.1f to %.1f MB at most", n.party, float64(total[n])/1e6, w.now.Round(time.Second), float64(first[n])/1e6, float64(peak[n])/1e6)
				if peak[n]-first[n] > most || total[n] == 0 {
					t.Fail()
				}
			}
		})
	}
}
