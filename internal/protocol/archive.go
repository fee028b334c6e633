package protocol

import "tieline.dev/tieline/internal/pool"

// An Archive remembers the newest headers of each replica, and notices when
// two fill one slot. A replica that floods it displaces only its own headers.
// The zero Archive is ready to use.
type Archive struct {
	headers map[signedSlot]Header
	order   map[int][]signedSlot
}

// A replica that has been given a new key does not answer for the old one.
type signedSlot struct {
	Slot
	key pool.Key
}

// Add files a header whose signature has been checked under a roster. It reports
// whether the slot was empty, and returns a proof if another header filled it.
func (a *Archive) Add(r *pool.Roster, h *Header) (first bool, proof *Proof) {
	slot := signedSlot{h.Slot(), r.Member(pool.Replica(h.Leader)).Keys.Message}
	if old, ok := a.headers[slot]; ok {
		old.Signature = h.Signature
		if old == *h {
			return false, nil
		}
		return false, ProveEquivocation(a.headers[slot], *h)
	}
	if a.headers == nil {
		a.headers, a.order = map[signedSlot]Header{}, map[int][]signedSlot{}
	}
	order := append(a.order[h.Leader], slot)
	if len(order) > HeadersKept {
		delete(a.headers, order[0])
		order = order[1:]
	}
	a.headers[slot], a.order[h.Leader] = *h, order
	return true, nil
}
