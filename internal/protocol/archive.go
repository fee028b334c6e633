package protocol

// An Archive remembers the newest headers of each replica, and notices when
// two fill one slot. A replica that floods it displaces only its own headers.
// The zero Archive is ready to use.
type Archive struct {
	headers map[Slot]Header
	order   map[int][]Slot
}

// Add files a header whose signature has been checked. It reports whether the
// slot was empty, and returns a proof if another header filled it.
func (a *Archive) Add(h *Header) (first bool, proof *Proof) {
	slot := h.Slot()
	if old, ok := a.headers[slot]; ok {
		old.Signature = h.Signature
		if old == *h {
			return false, nil
		}
		return false, ProveEquivocation(a.headers[slot], *h)
	}
	if a.headers == nil {
		a.headers, a.order = map[Slot]Header{}, map[int][]Slot{}
	}
	order := append(a.order[h.Leader], slot)
	if len(order) > HeadersKept {
		delete(a.headers, order[0])
		order = order[1:]
	}
	a.headers[slot], a.order[h.Leader] = *h, order
	return true, nil
}
