package message

import (
	"errors"
	"fmt"
	"reflect"

	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// The bounds on a message's fields can be checked only once it has been decoded. The limits here
// come before that. They need only a frame's first byte, its length and its sender, so a link can
// throw away a frame that breaks one as it arrives.

// LimitOf is the limit on a frame with this first byte, from this sender. Whatever holds another
// message has room for the largest of those, so an honest replica can always pass on what it has taken.
func LimitOf(r *pool.Roster, kind byte, from pool.Party) limits.Limit {
	if int(kind) >= len(kinds) {
		return limits.Limit{}
	}
	most := limits.Ceiling(&r.Extents)
	own := limits.ReportCeiling(&r.Extents)
	if !from.IsReplica() {
		own = limits.OwnCeiling(&r.Extents, from.ID)
	}
	wrapping := most / 16
	switch kinds[kind].of {
	case reflect.TypeFor[signed.Report](), reflect.TypeFor[signed.Excerpt]():
		most = own
	case reflect.TypeFor[signed.Equivalent](): // a stand-in holds one of these and one of the next
		most = own / 4
	case reflect.TypeFor[signed.Lines]():
		most = own / 2
	case reflect.TypeFor[signed.Proof]():
		most = limits.ProofLimit(r).Bytes + wrapping
		if !from.IsReplica() {
			most = limits.SmallProofBytes // an agent can only prove equivocation
		}
	default:
		most += wrapping
	}
	// A small message is held to what its fields allow. It gets twice that, because it may come
	// just behind an amendment that has enlarged the pool.
	return limits.Limit{Bytes: int(min(2*pool.Derive(r, longestFrames)[kind], float64(most))), Memory: limits.MemoryPerByte * most}
}

// longest has the length of the longest frame of each kind that is within bounds.
type longest []float64

func longestFrames(r *pool.Roster) (lengths longest) {
	for _, k := range kinds {
		lengths = append(lengths, 1+bounds.Longest(k.of, &r.Extents))
	}
	return lengths
}

// CheckFrame sees that a frame with this first byte and length may come from a party.
func CheckFrame(r *pool.Roster, kind byte, bytes int, from pool.Party, to pool.Role) error {
	if err := checkRoute(kind, from.Role, to); err != nil {
		return err
	}
	if most := LimitOf(r, kind, from).Bytes; bytes > most {
		return fmt.Errorf("a %s of %d bytes is over its limit of %d", kinds[kind].of.Name(), bytes, most)
	}
	return nil
}

// Read decodes a frame from a member, within the limits on that kind of message from that sender.
func Read(r *pool.Roster, frame []byte, from pool.Party, to pool.Role) (Message, error) {
	if len(frame) == 0 {
		return nil, errUnknownKind
	}
	if err := CheckFrame(r, frame[0], len(frame), from, to); err != nil {
		return nil, err
	}
	return decode(frame, func(data []byte, m Message) error {
		return wire.DecodeWithin(data, m, LimitOf(r, frame[0], from).Memory)
	})
}

var errUnknownKind = errors.New("unknown kind of message")

// Split cuts a message that is only a list into parts that each fit a frame, however long the list is.
func Split(m Message) (parts []Message) {
	switch m := m.(type) {
	case *signed.Objects:
		reports, standIns := batches(m.Reports), batches(m.StandIns)
		if len(reports)+len(standIns) > 1 {
			for _, batch := range reports {
				parts = append(parts, m.Batch(batch, nil))
			}
			for _, batch := range standIns {
				parts = append(parts, m.Batch(nil, batch))
			}
		}
	case *Amendments:
		if all := batches(m.List); len(all) > 1 {
			for _, batch := range all {
				parts = append(parts, &Amendments{batch})
			}
		}
	}
	return parts
}

// batches cuts a list into runs that are small, or else have one entry.
func batches[T wire.Value](list []T) (runs [][]T) {
	start, taken := 0, 0
	for i := 0; i < len(list) && len(list) > 1; i++ {
		cost := wire.Measure(list[i])
		size := max(cost.Bytes, cost.Memory/limits.MemoryPerByte)
		taken += size
		if taken > limits.BatchBytes && i > start {
			runs, start, taken = append(runs, list[start:i]), i, size
		}
	}
	if start < len(list) {
		runs = append(runs, list[start:])
	}
	return runs
}

// Excess is how many of the oldest of one sender's messages a party should let go: those beyond
// a count, or beyond that sender's PeerShare. The newest always stays, and whatever it weighs beyond
// a share of its own comes out of the others'.
func Excess[T any](r *pool.Roster, oldestFirst []T, most int, message func(T) Message) int {
	first, newest := max(len(oldestFirst)-most, 0), len(oldestFirst)-1
	if newest <= first {
		return first
	}
	taken := max(wire.Measure(message(oldestFirst[newest])).Memory-limits.PeerShare(r), 0)
	for i := newest - 1; i >= first; i-- {
		taken += wire.Measure(message(oldestFirst[i])).Memory
		if taken > limits.PeerShare(r) {
			return i + 1
		}
	}
	return first
}
