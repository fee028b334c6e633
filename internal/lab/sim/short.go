package sim

import (
	"slices"

	"tieline.dev/tieline/internal/lab/sim/referee"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// An honest leader sends the witnesses only the header of a dispatch, and leaves them most of the agents' copies.

// overhearWhole shows the referee and the attackers the content of a round that travels short. Anyone who
// hears the agents' answers could work that out.
func (w *world) overhearWhole(n *node, e message.Envelope) {
	if short, ok := e.Message.(*message.ShortRound); ok {
		if whole := n.replica.Copy(short.Header.Digest(), e.To); whole != nil {
			w.observe(referee.Said{From: n.party, Message: whole, Clock: w.systemClock(n)})
			w.wiretap.record(whole)
		}
	}
}

// spellOut gives the plots all of a dispatch to work on. A dishonest leader sends every copy itself, as it may, unless
// it lies by way of the short header. A dishonest witness is sent the content too, as it would be if it asked.
func (w *world) spellOut(n *node, envelopes []message.Envelope) (all []message.Envelope) {
	if len(w.result.Dishonest) == 0 || w.calm {
		return envelopes
	}
	byTraitor := w.result.Dishonest[n.party] && !n.terse
	for _, e := range envelopes {
		short, ok := e.Message.(*message.ShortRound)
		if !ok || !byTraitor {
			all = append(all, e)
		}
		if !ok || !byTraitor && !w.result.Dishonest[e.To] {
			continue
		}
		receivers := []pool.Party{e.To}
		for index, agent := range n.pool().Current().Agents {
			if byTraitor && short.Agents.Has(index) {
				receivers = append(receivers, agent.Party)
			}
		}
		for _, to := range receivers {
			if m := n.replica.Copy(short.Header.Digest(), to); m != nil {
				all = append(all, message.Envelope{To: to, Message: m})
			}
		}
	}
	return all
}

// tersely is a plot of a leader that still sends its dispatches short.
func tersely(name string, devise func(traitor) plot) Harm {
	return treachery(name, pool.ReplicaRole, func(t traitor) plot {
		t.terse = true
		return devise(t)
	})
}

// ShortLie signs a skewed dispatch. The witnesses get its header in place of the true one, or else the true one while
// the leader's own share of the agents get the lie. It shows a witness the content only if it owns up.
func ShortLie(toWitnesses, ownsUp bool) Harm {
	return tersely("a lie behind a short header", func(t traitor) plot {
		lies := map[signed.Slot]*signed.Round{}
		return func(p packet) []packet {
			if need, asks := p.Message.(*message.GetByDigest); asks && p.To == t.party && ownsUp {
				for _, lie := range lies {
					if slices.Contains(need.Digests, lie.Header.Digest()) {
						return carrying(packet{From: t.party, To: p.From}, lie)
					}
				}
			}
			genuine := t.whole(p.Message)
			if p.From != t.party || genuine == nil || genuine.Draft == nil {
				return []packet{p}
			}
			slot := genuine.Header.Slot()
			if lies[slot] == nil {
				lies[slot] = t.restated(skewed(genuine, 0), func(*signed.Round) {})
			}
			short, isShort := p.Message.(*message.ShortRound)
			switch {
			case !p.To.IsReplica():
				return t.instead(p, lies[slot])
			case isShort && toWitnesses:
				told := *short
				told.Header = lies[slot].Header
				return carrying(p, &told)
			case toWitnesses:
				return nil
			}
			return []packet{p}
		}
	})
}

// Misdirector sends the true header of each dispatch, with a change to what goes beside it unsigned.
func Misdirector(name string, change func(*message.ShortRound)) Harm {
	return tersely(name, func(t traitor) plot {
		return func(p packet) []packet {
			if short, ok := p.Message.(*message.ShortRound); ok && p.From == t.party {
				short = clone(short)
				change(short)
				return carrying(p, short)
			}
			return []packet{p}
		}
	})
}

// Shirker is a witness that takes on its share of the agents' copies, and then changes each. It sends none for which change returns false.
func Shirker(name string, change func(*message.Final) bool) Harm {
	return treachery(name, pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			f, ok := p.Message.(*message.Final)
			if !ok || p.From != t.party || t.leads() {
				return []packet{p}
			}
			if f = clone(f); change(f) {
				return carrying(p, f)
			}
			return nil
		}
	})
}

// These abuse the sharing out of a dispatch.
var (
	Misdirectors = []Harm{
		Misdirector("names another round", func(m *message.ShortRound) { m.Closes[0]++ }),
		Misdirector("names another opening", func(m *message.ShortRound) { m.OpenedMs++ }),
		Misdirector("leaves the witnesses nobody", func(m *message.ShortRound) { clear(m.Agents) }),
	}
	Shirkers = []Harm{
		Shirker("sends no copies", func(*message.Final) bool { return false }),
		Shirker("sends false copies", func(f *message.Final) bool { f.Head.Parts[0]++; return true }),
		Shirker("sends copies with false paths", func(f *message.Final) bool { f.Inclusions[len(f.Inclusions)-1].Path[0][0]++; return true }),
	}
)
