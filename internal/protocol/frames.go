package protocol

import (
	"errors"
	"fmt"
	"reflect"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// The bounds on a message's fields can be checked only once it has been decoded. The limits here
// come before that. They need only a frame's first byte, its length and its sender, so a link can
// throw away a frame that breaks one as it arrives.

// A Limit is the most that a frame may take: on the link, and in memory once it is decoded.
type Limit = wire.Cost

const (
	// leastCeiling leaves a round room for thousands of priced contingencies.
	leastCeiling = 8 << 20
	// leastReportCeiling takes longer on an agent's line than its whole allowance.
	leastReportCeiling = 5 << 20
	// leastOwnCeiling leaves the smallest region room for its share of those contingencies.
	leastOwnCeiling = 2 << 20
	// bytesPerEquipment is many times what a round or a dispatch needs for a bus, a generator or a branch.
	bytesPerEquipment = 256
	// memoryPerByte is what a frame of the largest size may take in memory for each of its bytes.
	// What is large is mostly floats, which take as much, and terms, which take 1.6 times.
	memoryPerByte = 2
	// batchBytes is the size at which a list of reports, stand-ins or amendments is sent in parts.
	batchBytes = 1 << 20
)

// ceiling bounds the messages whose fields could not all be as long as their bounds at once. It
// is 8 MiB for forty regions, and grows with the pool.
func ceiling(x *pool.Extents) int {
	t := x.Total
	return max(leastCeiling, bytesPerEquipment*(t.Buses+t.Gens+t.Lines+t.Ties), reportCeiling(x))
}

// reportCeiling bounds any region's report. It grows with the matrices of the widest region: the
// terms of its lines, and the slopes or bids of its generators.
func reportCeiling(x *pool.Extents) int {
	w := x.Widest
	terms, slopes := 10*(w.Lines+w.Ties)*min(w.Ties, w.Buses), 8*w.Gens*(w.Lines+w.Ties)
	return max(leastReportCeiling, 3*terms+slopes)
}

// ownCeiling bounds what a region says of itself: twice a bid for each of its units,
// with a figure in every column.
func ownCeiling(x *pool.Extents, region int) int {
	e := x.Of(region)
	return min(reportCeiling(x), leastOwnCeiling+16*unitsIn(e)*(e.Buses+e.Lines))
}

// LimitOf is the limit on a frame with this first byte, from this sender. Whatever holds another
// message has room for the largest of those, so an honest replica can always pass on what it has taken.
func LimitOf(r *pool.Roster, kind byte, from pool.Party) Limit {
	if int(kind) >= len(kinds) {
		return Limit{}
	}
	most := ceiling(&r.Extents)
	own := reportCeiling(&r.Extents)
	if !from.IsReplica() {
		own = ownCeiling(&r.Extents, from.ID)
	}
	wrapping := most / 16
	switch kinds[kind].of {
	case reflect.TypeFor[Report]():
		most = own
	case reflect.TypeFor[Equivalent](): // a stand-in holds one of these and one of the next
		most = own / 4
	case reflect.TypeFor[Lines]():
		most = own / 2
	case reflect.TypeFor[Proof]():
		if most = ProofLimit(r).Bytes + wrapping; !from.IsReplica() {
			most = SmallProofBytes // an agent can only prove equivocation
		}
	default:
		most += wrapping
	}
	// A small message is held to what its fields allow. It gets twice that, because it may come
	// just behind an amendment that has enlarged the pool.
	return Limit{Bytes: int(min(2*pool.Derive(r, longestFrames)[kind], float64(most))), Memory: memoryPerByte * most}
}

// ProofLimit is the limit on a proof. It has room for two of the largest reports, so an agent cannot
// make a double report that is too large to hold against it.
func ProofLimit(r *pool.Roster) Limit {
	// A proof of miscomputation holds a round and all its reports.
	most := max(2*reportCeiling(&r.Extents), ceiling(&r.Extents)*5/4)
	most += most / 64
	return Limit{Bytes: most, Memory: memoryPerByte * most}
}

// PeerShare is how much memory a party spends on one sender's older messages of one kind, while
// nobody else has vouched for them. Honest ones take a small part of it.
func PeerShare(r *pool.Roster) int { return ceiling(&r.Extents) }

// QueueBytes bounds what may wait to be sent to a replica: 64 MiB at forty regions. History and
// proofs leave over a third of it for the rounds. A link whose queue overflows is closed.
func QueueBytes(r *pool.Roster) int { return 8 * ceiling(&r.Extents) }

// longest has the length of the longest frame of each kind that is within bounds.
type longest []float64

func longestFrames(r *pool.Roster) (lengths longest) {
	for _, k := range kinds {
		lengths = append(lengths, 1+Longest(k.of, &r.Extents))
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

// CheckRelayed holds a report that a replica passes on to the limit on its own agent's frames.
func CheckRelayed(r *pool.Roster, rep *Report) error {
	most := ownCeiling(&r.Extents, rep.Region)
	if !wire.Measure(rep).Within(Limit{Bytes: most, Memory: memoryPerByte * most}) {
		return fmt.Errorf("it passes on a report that region %d could not have sent", rep.Region)
	}
	return nil
}

// UnfinishedBytes is how much a link holds of frames that are still arriving. It leaves room for
// the largest proof beside a batch of history and one of reports. If an honest sender ever needs
// more, it loses the proof or the history, and both are sent again.
func UnfinishedBytes(r *pool.Roster) int { return ProofLimit(r).Bytes + FetchBytes + 2*batchBytes }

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

// split cuts a message that is only a list into parts that each fit a frame, however long the list is.
func split(m Message) (parts []Message) {
	switch m := m.(type) {
	case *Materials:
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
		size := max(cost.Bytes, cost.Memory/memoryPerByte)
		if taken += size; taken > batchBytes && i > start {
			runs, start, taken = append(runs, list[start:i]), i, size
		}
	}
	if start < len(list) {
		runs = append(runs, list[start:])
	}
	return runs
}

// Excess is how many of the oldest of one sender's messages a party should let go: those beyond
// a count, or beyond that sender's PeerShare. The newest always stays.
func Excess[T any](r *pool.Roster, oldestFirst []T, most int, message func(T) Message) int {
	first := max(len(oldestFirst)-most, 0)
	for i, taken := len(oldestFirst)-2, 0; i >= first; i-- {
		if taken += wire.Measure(message(oldestFirst[i])).Memory; taken > PeerShare(r) {
			return i + 1
		}
	}
	return first
}
