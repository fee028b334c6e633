package limits

import (
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// UnitsIn counts the pieces of a region's offers, its awards, and the shortages and surpluses at each bus.
func UnitsIn(e pool.Extent) int {
	return e.Gens*(grid.MaxCurvePoints+1+grid.MaxProducts) + model.MaxBusUnits*e.Buses
}

// MaxRequested is how many digests a GetByDigest may hold, in a pool of so many agents.
func MaxRequested(agents int) int { return 2*agents + RoundWindow }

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
	// resultBytesPerEquipment is what a result may take for each of those. It is left a quarter of a report's frame: see AnswerBytes.
	resultBytesPerEquipment, resultsPerCeiling = 96, 4
	// MemoryPerByte is what a frame of the largest size may take in memory for each of its bytes.
	// What is large is mostly floats, which take as much, and terms, which take 1.6 times.
	MemoryPerByte = 2
	// FetchMemory bounds what the outcomes in one Records message take once decoded. Equal prices take
	// eight times their bytes, and a receiver throws away a frame that takes more than its limit: see message.LimitOf.
	FetchMemory = MemoryPerByte * leastCeiling
	// BatchBytes is the size at which a list of reports, stand-ins or amendments is sent in parts.
	BatchBytes = 1 << 20
)

// Ceiling bounds the messages whose fields could not all be as long as their bounds at once. It
// is 8 MiB for forty regions, and grows with the pool.
func Ceiling(x *pool.Extents) int {
	t := x.Total
	return max(leastCeiling, bytesPerEquipment*(t.Buses+t.Gens+t.Lines+t.Ties), ReportCeiling(x))
}

// ReportCeiling bounds any region's report. It grows with the matrices of the widest region: the
// terms of its lines, and the slopes or bids of its generators. With few ties and generators, its result is the larger part.
func ReportCeiling(x *pool.Extents) int {
	w := x.Widest
	terms, slopes := 10*(w.Lines+w.Ties)*min(w.Ties, w.Buses), 8*w.Gens*(w.Lines+w.Ties)
	return max(leastReportCeiling, 3*terms+slopes, resultsPerCeiling*resultBytesPerEquipment*(w.Buses+w.Gens+w.Lines+w.Ties))
}

// OwnCeiling bounds what a region says of itself: twice a bid for each of its units,
// with a figure in every column.
func OwnCeiling(x *pool.Extents, region int) int {
	e := x.Of(region)
	return min(ReportCeiling(x), leastOwnCeiling+16*UnitsIn(e)*(e.Buses+e.Lines))
}

// ProofLimit is the limit on a proof. It has room for two of the largest reports, so an agent cannot
// make a double report that is too large to hold against it.
func ProofLimit(r *pool.Roster) Limit {
	// A proof of miscomputation holds a round and all its reports.
	most := max(2*ReportCeiling(&r.Extents), Ceiling(&r.Extents)*5/4)
	most += most / 64
	return Limit{Bytes: most, Memory: MemoryPerByte * most}
}

// PeerShare is how much memory a party spends on one sender's older messages of one kind, while
// nobody else has vouched for them. Honest ones take a small part of it.
func PeerShare(r *pool.Roster) int { return Ceiling(&r.Extents) }

// QueueBytes bounds what may wait to be sent to a replica: 64 MiB at forty regions. History and
// proofs leave over a third of it for the rounds. A link whose queue overflows is closed.
func QueueBytes(r *pool.Roster) int { return 8 * Ceiling(&r.Extents) }

// UnfinishedBytes is how much a link holds of frames that are still arriving. It leaves room for
// the largest proof beside a batch of history and one of reports. If an honest sender ever needs
// more, it loses the proof or the history, and both are sent again.
func UnfinishedBytes(r *pool.Roster) int { return ProofLimit(r).Bytes + FetchBytes + 2*BatchBytes }

// MaxCorrectionReason is how many bytes the reason for a correction may have.
const MaxCorrectionReason = 1024
