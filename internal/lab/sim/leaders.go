package sim

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The replicas in this file abuse their turns. Like every dishonest replica they
// also try to end the turns of the others: see contest.

// Squatter keeps up its heartbeats, and signs nothing for any leader or as one.
var Squatter = treachery("squatter", pool.ReplicaRole, func(t traitor) plot {
	return func(p packet) []packet {
		switch p.Message.(type) {
		case *message.ReplicaStatus, *message.StatusToAgent:
		default:
			if p.From == t.party {
				return nil
			}
		}
		return []packet{p}
	}
})

// Slowpoke holds each of its rounds back for a share of the time that counts as a stall.
var Slowpoke = treachery("slowpoke", pool.ReplicaRole, func(t traitor) plot {
	delay := limits.TimingOf(t.w.pool.Current()).Stall() * pick[time.Duration](t.w.rng, 1, 5, 15, 45, 90) / 100
	return func(p packet) []packet {
		if _, lock := p.Message.(*signed.Lock); p.From == t.party && t.leads() && (lock || opensRound(p.Message)) {
			t.later(delay, p)
			return nil
		}
		return []packet{p}
	}
})

// Deserter sends one step of committing to half of the agents only, and perhaps to
// the witnesses. It then falls silent until the interval is over.
func Deserter(step string) Harm {
	return deserter(step, func(w *world) bool { return w.rng.IntN(2) == 1 })
}

// deserter leaves it to its caller whether the other replicas are among those who are told.
func deserter(step string, tellsPeers func(*world) bool) Harm {
	return treachery("deserts at the "+step, pool.ReplicaRole, func(t traitor) plot {
		told := Agents(t.w.rng.Perm(t.w.Regions)[:t.w.Regions/2]...)(t.w, nil)
		if tellsPeers(t.w) {
			told = append(told, t.w.replicas...)
		}
		var interval uint64
		var at time.Duration
		return func(p packet) []packet {
			if p.From != t.party {
				return []packet{p}
			}
			open, h := t.w.referee.Committed()+1, headerOf(p.Message)
			if final := h != nil && h.Final && h.Leader == t.party.ID; final && interval < h.Interval && opensRound(p.Message) == (step == "Final") {
				interval, at = h.Interval, t.w.now
			}
			if interval == open && (t.w.now > at || !slices.Contains(told, t.w.byParty[p.To])) {
				return nil
			}
			return []packet{p}
		}
	})
}

// Hoarder makes locks and certificates and shows them to nobody, or to one agent.
// Whenever another leader tries a final round, it reveals them to a few more parties.
var Hoarder = treachery("reveals locks late", pool.ReplicaRole, func(t traitor) plot {
	var hoard []message.Message
	favoured := pick(t.w.rng, t.party, pick(t.w.rng, t.w.nodes...).party)
	return func(p packet) []packet {
		h := headerOf(p.Message)
		switch {
		case h == nil:
		case p.From == t.party && !opensRound(p.Message):
			if !slices.Contains(hoard, p.Message) {
				hoard = append(hoard[max(0, len(hoard)-3):], p.Message)
			}
			if p.To != favoured {
				return nil
			}
		case h.Leader != t.party.ID && (h.Final || t.w.chance(0.2)):
			few := slices.DeleteFunc(slices.Clone(t.w.nodes), func(*node) bool { return t.w.chance(0.6) })
			t.later(t.w.upTo(3*t.w.Latency), t.to(few, hoard...)...)
		}
		return []packet{p}
	}
})

// Refuser puts forward a refusal in the place of each dispatch, and asks the voters
// to confirm it if enough of them sign.
var Refuser = treachery("refuses for no reason", pool.ReplicaRole, func(t traitor) plot {
	var lie *signed.Proposal
	var signedTwin *twin
	return func(p packet) []packet {
		if round := t.whole(p.Message); round != nil && round.Draft != nil {
			if lie == nil || lie.Header.Slot() != round.Header.Slot() {
				lie = t.proposal(round.Header.Round)
				signedTwin = newTwin(t.roster(lie.Header.Roster), &signed.Round{Header: lie.Header})
			}
			return carrying(p, lie)
		}
		if signedTwin == nil || p.To != t.party || !signedTwin.add(p) {
			return []packet{p}
		}
		if len(signedTwin.shares) < signedTwin.roster.Quorum() || 1+len(signedTwin.witnesses) < signedTwin.roster.Majority() {
			return nil // the core would give itself up
		}
		return t.to(t.w.nodes, &signed.Lock{Certificate: *signedTwin.certificate(), Refusal: lie.Refusal})
	}
})

// Splitter gets a right dispatch certified and sealed, and has only one agent lock
// on it. It tells its core that the agent declined, so that the core makes a
// second dispatch, which that agent cannot sign. It may then stay away.
func Splitter(index int, staysAway bool) Harm {
	return treachery("locks one agent on another dispatch", pool.ReplicaRole, func(t traitor) plot {
		victim := t.w.agents[index].party
		var first *twin
		var locked, second bool
		return func(p packet) []packet {
			round := t.whole(p.Message)
			if round != nil && round.Draft != nil && (first == nil || first.round.Header.Interval < round.Header.Interval) {
				first, locked, second = newTwin(t.roster(round.Header.Roster), round), false, false
			}
			if first == nil || first.round.Header.Interval <= t.w.referee.Committed() {
				return []packet{p}
			}
			if second && staysAway && round == nil {
				return nil
			}
			second = second || round != nil && round.Draft != nil && round.Header != first.round.Header
			if p.To != t.party || !t.leads() {
				return []packet{p}
			}
			switch m := p.Message.(type) {
			case *message.Relay, *signed.Lock:
				return nil
			case *message.AgentStatus:
				s := *m
				s.Locked = signed.Ballot{}
				return carrying(p, &s)
			}
			if !first.add(p) {
				return []packet{p}
			}
			var packets []packet
			if p.From != victim {
				packets = append(packets, p)
			}
			if first.complete() && !locked {
				locked = true
				packets = append(packets, packet{From: t.party, To: victim, Message: first.lock()},
					packet{From: victim, To: t.party, Message: &message.Share{Header: first.round.Header, Declined: true}})
			}
			return packets
		}
	})
}

// Deaf ignores some agents, whom the other replicas can reach, whenever it leads.
func Deaf(indices ...int) Harm {
	return treachery("ignores agents", pool.ReplicaRole, func(t traitor) plot {
		victims := Agents(indices...)(t.w, nil)
		return func(p packet) []packet {
			switch p.Message.(type) {
			case *signed.Objects, *message.Relay:
				if p.To == t.party && t.leads() {
					return nil
				}
			}
			if slices.Contains(victims, t.w.byParty[p.From]) || slices.Contains(victims, t.w.byParty[p.To]) {
				return nil
			}
			return []packet{p}
		}
	})
}
