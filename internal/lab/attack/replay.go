package attack

import (
	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A replay sends agents a genuine update and certificate of an earlier round in
// place of the current ones. In a pool's very first round there is nothing to
// replay, so it strikes in the next.
type replay struct {
	*Attack
	victims map[pool.Party]*recording
}

// A recording is what one victim has been sent.
type recording struct {
	updates     [2]*signed.Update // the newest two, whose certificates may be yet to come
	update      *signed.Update    // the newest that has been certified
	certificate *signed.Certificate
	withheld    *signed.Slot // the round that it struck in
	done        bool
}

func (r *replay) Intercept(p Packet) []Packet {
	if short, ok := p.Message.(*message.ShortRound); ok {
		return r.takeBack(p, short)
	}
	if !r.names(p.To) {
		return []Packet{p}
	}
	v := r.victims[p.To]
	if v == nil {
		v = new(recording)
		r.victims[p.To] = v
	}
	if h := issued(p); h != nil && r.strikes(v, h) {
		return r.inPlaceOf(h, p.To)
	}
	switch m := p.Message.(type) {
	case *signed.Update:
		if v.updates[0] == nil || v.updates[0].Header != m.Header {
			v.updates = [2]*signed.Update{m, v.updates[0]}
		}
	case *signed.Certificate, *signed.Lock:
		c := certificateIn(m)
		if v.withheld != nil && *v.withheld == c.Header.Slot() && !v.done && !r.stopped {
			v.done = r.fault.StrikesOnce()
			return p.carrying(v.certificate)
		}
		for _, u := range v.updates {
			if u != nil && u.Header == c.Header {
				v.update, v.certificate = u, c
			}
		}
	}
	return []Packet{p}
}

// inPlaceOf is what a leader sends a victim in place of a round.
func (r *replay) inPlaceOf(h *signed.Header, victim pool.Party) []Packet {
	v, leader := r.victims[victim], pool.Replica(h.Leader)
	r.begin(leader, h.Interval, h.Round)
	v.withheld = new(h.Slot())
	return Packet{From: leader, To: victim}.carrying(v.update, v.certificate)
}

// takeBack leaves none of the victims' copies of a dispatch to a witness.
func (r *replay) takeBack(p Packet, short *message.ShortRound) (packets []Packet) {
	agents, spared := r.loot.Pool().Current().Agents, *short
	spared.Agents = bls.NewBitmap(len(agents))
	for index, agent := range agents {
		switch v := r.victims[agent.Party]; {
		case !short.Agents.Has(index):
		case v != nil && r.strikes(v, &short.Header):
			packets = append(packets, r.inPlaceOf(&short.Header, agent.Party)...)
		default:
			spared.Agents.Set(index)
		}
	}
	if packets == nil {
		return []Packet{p}
	}
	return append(p.carrying(&spared), packets...)
}

func (r *replay) strikes(v *recording, h *signed.Header) bool {
	if v.update == nil || v.update.Header == *h || !r.due(h.Interval, h.Round, h.Final) {
		return false
	}
	if r.fault.StrikesOnce() {
		return v.withheld == nil
	}
	return r.strike == nil || r.strike.Party == pool.Replica(h.Leader)
}
