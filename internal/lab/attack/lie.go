package attack

import (
	"slices"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A lie is a leader's equivocation or skew. The leader's honest core computes
// the true round; the attacker signs a skewed twin and shows that to its
// victims. An equivocator leaves the witnesses the true round, which passes
// their check. A skew is told to them too, so that only one header exists.
type lie struct {
	*Attack
	key       pool.Key   // that signed the newest forgery
	forgeries []*forgery // the newest RoundWindow
	turn      uint64     // in which it began; until then, the earliest in which it may
	caught    bool       // it has heard that it is accused
}

func (l *lie) Intercept(p Packet) []Packet {
	if h := issued(p); h != nil {
		// A proposal holds no prices that could be skewed.
		if _, proposal := p.Message.(*signed.Proposal); !proposal && l.forgeryFor(h) != nil {
			return withVouches(l.mislead(p, l.find(h)), l.find(h))
		}
		// The core never learns that it is barred, and would go on leading.
		// That is no part of a single lie; one that lasts does cling on.
		if l.caught && l.fault.StrikesOnce() && p.From == l.strike.Party && l.exposed() {
			return nil
		}
	}
	switch {
	case l.strike == nil:
		return []Packet{p}
	case p.To == l.strike.Party:
		return l.shield(p)
	}
	return l.muzzle(p)
}

func (l *lie) deceives(p pool.Party) bool { return l.fault.Kind == workload.Skew || l.names(p) }

// forgeryFor returns the lie told in a header's slot, and starts one if it is due.
func (l *lie) forgeryFor(h *signed.Header) *forgery {
	if f := l.find(h); f != nil {
		return f
	}
	leader := pool.Replica(h.Leader)
	if !l.due(h.Interval, h.Round, h.Final) || l.strike != nil && (l.fault.StrikesOnce() || l.strike.Party != leader) {
		return nil
	}
	secret, roster := l.loot.secret(leader, h.Roster)
	if secret == nil || l.strike == nil && h.Turn < l.turn {
		return nil
	}
	if l.strike == nil {
		l.turn = h.Turn
	}
	l.begin(leader, h.Interval, h.Round)
	l.key = secret.Key()
	f := newForgery(h.Slot(), roster, secret)
	l.forgeries = append(l.forgeries[max(0, len(l.forgeries)-limits.RoundWindow):], f)
	return f
}

func (l *lie) find(h *signed.Header) *forgery {
	if i := slices.IndexFunc(l.forgeries, func(f *forgery) bool { return f.slot == h.Slot() }); i >= 0 {
		return l.forgeries[i]
	}
	return nil
}

// mislead swaps the true round for its twin. The twin can be made only from the
// whole round, which is sent to the witnesses. So every victim gets its forged
// update when that goes by. Its first true update, sooner or later, is dropped,
// and any repeat is swapped for the forged one.
func (l *lie) mislead(p Packet, f *forgery) []Packet {
	if short, ok := p.Message.(*message.ShortRound); ok {
		return l.askForWhole(p, short, f)
	}
	round, whole := p.Message.(*signed.Round)
	switch {
	case !whole && !l.deceives(p.To):
		return []Packet{p}
	case !whole:
		repeated := f.addressed[p.To]
		f.addressed[p.To] = true
		if !repeated || f.round == nil {
			return nil
		}
		return p.carrying(f.copyFor(p.To))
	}
	var packets []Packet
	if f.round == nil {
		f.forge(round, l.fault.Agents)
		packets = l.toVictims(f, f.copyFor)
	}
	if l.deceives(p.To) {
		p.Message = f.round
	}
	return append(packets, p)
}

// withVouches adds the leader's vouch to each copy of a forged dispatch that leaves a region out, or no agent would sign it.
func withVouches(packets []Packet, f *forgery) []Packet {
	for _, p := range packets {
		if final, ok := p.Message.(*message.Final); ok && len(final.Head.Absent) > 0 && final.Header.Digest() == f.digest {
			packets = append(packets, p.carrying(&message.Vouch{Header: f.digest})...)
		}
	}
	return packets
}

// askForWhole has the core send a witness all of a dispatch, by asking in its name. An equivocator
// passes the true header on, but leaves none of its victims to that witness.
func (l *lie) askForWhole(p Packet, short *message.ShortRound, f *forgery) []Packet {
	ask := Packet{p.To, p.From, &message.GetByDigest{Digests: []pool.Hash{short.Header.Digest()}}}
	if l.deceives(p.To) {
		return []Packet{ask}
	}
	spared := *short
	spared.Agents = bls.NewBitmap(len(f.roster.Agents))
	for index, agent := range f.roster.Agents {
		if short.Agents.Has(index) && !l.deceives(agent.Party) {
			spared.Agents.Set(index)
		}
	}
	return append(p.carrying(&spared), ask)
}

func (l *lie) toVictims(f *forgery, message func(pool.Party) message.Message) []Packet {
	var packets []Packet
	for i, m := range f.roster.Agents {
		if l.deceives(m.Party) && (!f.round.Absent(i) || l.names(m.Party)) {
			packets = append(packets, Packet{l.strike.Party, m.Party, message(m.Party)})
		}
	}
	return packets
}

// muzzle keeps the core from showing a victim the true header, and has it vouch for the twin.
func (l *lie) muzzle(p Packet) []Packet {
	if word, ok := p.Message.(*message.Vouch); ok && p.From == l.strike.Party && l.deceives(p.To) {
		if i := slices.IndexFunc(l.forgeries, func(f *forgery) bool { return f.genuine == word.Header }); i >= 0 {
			return p.carrying(&message.Vouch{Header: l.forgeries[i].digest})
		}
	}
	if c := certificateIn(p.Message); c != nil && l.deceives(p.To) && l.find(&c.Header) != nil {
		return nil
	}
	return []Packet{p}
}

// shield keeps the twin, and every accusation, from the core, which would
// otherwise own up. Signatures on the twin go towards a certificate for it.
func (l *lie) shield(p Packet) []Packet {
	switch m := p.Message.(type) {
	case *message.Share:
		if f := l.twin(m.Header.Digest()); f != nil {
			f.addShare(p.From, m)
			return l.certify(f)
		}
	case *signed.Countersignature:
		if f := l.twin(m.Header); f != nil {
			f.witnesses[m.Witness] = *m
			return l.certify(f)
		}
	case *message.ReplicaStatus:
		if i := slices.Index(m.Barred, p.To); i >= 0 && l.exposed() {
			s := *m
			s.Barred, l.caught = slices.Delete(slices.Clone(m.Barred), i, i+1), true
			return p.carrying(&s)
		}
	default:
		if l.incriminates(m) {
			l.caught = true
			return nil
		}
	}
	return []Packet{p}
}

// twin is the forgery whose header has this digest, or nil.
func (l *lie) twin(digest pool.Hash) *forgery {
	if i := slices.IndexFunc(l.forgeries, func(f *forgery) bool { return f.round != nil && f.digest == digest }); i >= 0 {
		return l.forgeries[i]
	}
	return nil
}

// certify carries the lie through if the pool ever signs enough for that.
func (l *lie) certify(f *forgery) []Packet {
	c := f.certificate()
	if c == nil {
		return nil
	}
	return l.toVictims(f, func(pool.Party) message.Message { return c })
}

// exposed reports whether the liar still holds the key that it lied with. Once
// it has been readmitted it is honest again, and must be allowed to catch up.
func (l *lie) exposed() bool {
	return l.loot.Pool().Current().Member(l.strike.Party).Keys.Message == l.key
}

func (l *lie) incriminates(m message.Message) bool {
	switch m := m.(type) {
	case *signed.Proof:
		return m.Accused() == l.strike.Party && l.exposed()
	case *signed.Certificate, *signed.Lock:
		return l.twin(certificateIn(m).Header.Digest()) != nil
	}
	return false
}
