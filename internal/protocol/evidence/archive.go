package evidence

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// An Archive remembers the headers that each replica has signed, and notices when two
// fill one slot or have one parent. When it is full it keeps those nearest to the present round, on either
// side. So neither a flood of headers for the future nor a replay of old ones can make
// it forget the round under way. The zero Archive is ready to use.
type Archive struct {
	// Headers are kept by key, since a replica that has been given a new one does
	// not answer for the old.
	byKey   map[pool.Key][]*signed.Header // in order
	present signed.Header                 // only its interval and round
}

// Reach tells the archive the open interval, and its newest certified round.
func (a *Archive) Reach(interval, round uint64) {
	a.present = signed.Header{Interval: interval, Round: round}
}

// Prune forgets the headers of any key that neither the roster in force nor the one before it lists.
// Those of a key that has only just been replaced may yet turn out to be half of a proof.
func (a *Archive) Prune(p *pool.Pool) {
	now, before := p.Current(), p.Previous()
	maps.DeleteFunc(a.byKey, func(key pool.Key, kept []*signed.Header) bool {
		leader := pool.Replica(kept[0].Leader)
		return key != now.Member(leader).Keys.Message && key != before.Member(leader).Keys.Message
	})
}

func bySlot(x, y *signed.Header) int {
	return cmp.Or(cmp.Compare(x.Interval, y.Interval), cmp.Compare(x.Round, y.Round))
}

func (a *Archive) find(r *pool.Roster, h *signed.Header) (key pool.Key, i int, found bool) {
	key = r.Member(pool.Replica(h.Leader)).Keys.Message
	i, found = slices.BinarySearchFunc(a.byKey[key], h, bySlot)
	return key, i, found
}

// Add files a header whose signature has been checked under a roster. It reports
// whether the slot was empty, and returns a proof if it holds a rival.
func (a *Archive) Add(r *pool.Roster, h *signed.Header) (first bool, proof *signed.Proof) {
	key, i, found := a.find(r, h)
	if found {
		old := *a.byKey[key][i]
		old.Signature = h.Signature
		if old == *h {
			return false, nil
		}
		return false, signed.ProveEquivocation(*a.byKey[key][i], *h)
	}
	if a.byKey == nil {
		a.byKey = map[pool.Key][]*signed.Header{}
	}
	for _, other := range a.Beyond(r, h.Leader, h.Interval, 0, limits.HeadersKept) {
		if h.Rivals(r, other) {
			proof = signed.ProveEquivocation(*other, *h)
			break
		}
	}
	kept := slices.Insert(a.byKey[key], i, new(*h))
	a.byKey[key] = kept
	if len(kept) > limits.HeadersKept {
		if past, _ := slices.BinarySearchFunc(kept, &a.present, bySlot); past > limits.HeadersKept/2 {
			a.byKey[key] = kept[1:]
		} else {
			a.byKey[key] = kept[:limits.HeadersKept]
		}
	}
	return true, proof
}

// HoldsParent reports whether it holds a header's parent, as an earlier round of the same turn.
func (a *Archive) HoldsParent(r *pool.Roster, h *signed.Header) bool {
	for _, other := range slices.Backward(a.Beyond(r, h.Leader, h.Interval, 0, limits.HeadersKept)) {
		if other.Round < h.Round && other.SameTurn(h) { // an honest leader has signed none between the two
			return other.Digest() == h.Parent
		}
	}
	return false
}

// Beyond returns the first few of a replica's headers for an interval that come after some round. The caller must not change them.
func (a *Archive) Beyond(r *pool.Roster, leader int, interval, round uint64, most int) []*signed.Header {
	kept := a.byKey[r.Member(pool.Replica(leader)).Keys.Message]
	from := sort.Search(len(kept), func(i int) bool {
		return kept[i].Interval > interval || kept[i].Interval == interval && kept[i].Round > round
	})
	to := from
	for to < min(len(kept), from+most) && kept[to].Interval == interval {
		to++
	}
	return kept[from:to]
}

// Holds reports whether a header that was added is still there. If it is not, its
// signer has flooded the archive with nearer ones, and a second header for its slot
// could have gone unnoticed.
func (a *Archive) Holds(r *pool.Roster, h *signed.Header) bool {
	_, _, found := a.find(r, h)
	return found
}
