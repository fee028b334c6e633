package attack

import (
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
	v := r.victims[p.To]
	if v == nil {
		v = new(recording)
		r.victims[p.To] = v
	}
	if h := issued(p); h != nil && r.strikes(v, h) {
		r.begin(p.From, h.Interval, h.Round)
		slot := h.Slot()
		v.withheld = &slot
		return p.carrying(v.update, v.certificate)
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

func (r *replay) strikes(v *recording, h *signed.Header) bool {
	if v.update == nil || v.update.Header == *h || !r.due(h.Interval, h.Round, h.Final) {
		return false
	}
	if r.fault.StrikesOnce() {
		return v.withheld == nil
	}
	return r.strike == nil || r.strike.Party == pool.Replica(h.Leader)
}
