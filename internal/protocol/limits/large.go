package limits

import (
	"time"

	"cmp"

	"tieline.dev/tieline/internal/protocol/pool"
)

// An agent's line is thin and the replicas' are not, so what is large crosses the
// agent's line once. The agent sends a large report only to the leader, and only the
// leader asks for a large region's lines. Whichever replica gets either from the agent
// passes it on to the rest. Both are signed, so that replica cannot alter them.
//
// It could keep them to itself. So the agent tells every replica of each large report
// in an AgentStatus, and a replica that is kept waiting asks the agent for its own copy.
// The replicas ask one after another, in the order of their turns, and the agent is
// not charged for that time: see attendance.Register.Transfer. A replica that gets
// the report passed on after all says so, and the agent withdraws that copy. Otherwise
// the copies would delay the next report, and be asked for again in every round.

// LargeReport reports whether a region's report of this size is large on the slowest line. One that is
// larger than its territory explains is not, and earns no time either. So a small
// region cannot claim a large one's allowance, or fill the replicas' links.
func LargeReport(r *pool.Roster, region, bytes int) bool {
	if !Large(r, bytes) || r.Member(pool.Agent(region)) == nil {
		return false
	}
	t := &r.Member(pool.Agent(region)).Territory
	return bytes <= reportBytes(extentOf(t))
}

// PassedOn reports whether a region's report goes only to the leader, given the rate that its agent states, or 0. A quicker line
// carries the copies of a larger report in the same time. The replicas' lines are then spared, which all regions share.
func PassedOn(r *pool.Roster, region, bytes, lineMbitS int) bool {
	return LargeReport(r, region, bytes) && Large(r, bytes*SlowestLinkMbitS/max(lineMbitS, SlowestLinkMbitS))
}

func extentOf(t *pool.Territory) pool.Extent {
	return pool.Extent{Buses: len(t.Buses), Gens: len(t.Gens), Lines: len(t.Lines), Ties: len(t.Ties)}
}

// reportBytes is the largest report that a region's size explains.
func reportBytes(e pool.Extent) int {
	// Slopes and shift factors have a row for each bus at most, and a column for each end of
	// a tie and each line. Beside them come a few figures for each part of the region.
	const bytesPerSlope, bytesPerPart = 9, 64
	parts := e.Buses + e.Gens + e.Lines + e.Ties
	return bytesPerSlope*e.Buses*(e.Ties+e.Lines) + linesBytes(e) + bytesPerPart*parts
}

// AnswerBytes is the most that an agent puts into one answer, given the rate of its line or 0 if
// that is not known. It is what crosses the line within the allowed delay, so other regions can never
// make the agent late by giving it more to say. However fast the line, a whole report of three
// answers' worth leaves room in its frame for a result.
//
// A result takes about 60 bytes for each of a region's lines. So a large region that has not said must have more than the slowest link.
func AnswerBytes(r *pool.Roster, region int, uplinkMbitS float64) int {
	const bytesPerMbit, linesPerMbitS = 125_000, 2500
	assumedMbitS := max(SlowestLinkMbitS, float64(r.Extents.Of(region).Lines)/linesPerMbitS)
	bytes := cmp.Or(uplinkMbitS, assumedMbitS) * bytesPerMbit * TimingOf(r).AllowedDelay.Seconds()
	return min(max(int(bytes), 1), ReportCeiling(&r.Extents)/resultsPerCeiling)
}

// WorkTime is how much longer than a grace a very large region may need to work out one answer.
func (t Timing) WorkTime(buses int) time.Duration {
	const perBus = 150 * time.Microsecond
	return min(max(time.Duration(buses)*perBus-LongGrace, 0), t.Patience/2)
}

// WholePause is how long a replica must wait for a second whole copy of a report, given the agent's AnswerBytes.
// One that asks again and again then takes at most a third of the agent's line, and ever less as the pause doubles.
func (t Timing) WholePause(bytes, answerBytes int) time.Duration {
	const shares = 3
	return t.AllowedDelay * time.Duration(1+shares*bytes/max(answerBytes, 1))
}

// ReportMemory is the most that an agent lets a report take once it is decoded. That too leaves room for a result.
func ReportMemory(r *pool.Roster, region int) int {
	return MemoryPerByte * OwnCeiling(&r.Extents, region) * 3 / 4
}

// LinesBytes is about the most that a region's Lines can take. Each line has at most
// one term for each end of a tie.
func LinesBytes(r *pool.Roster, region int) int {
	return linesBytes(extentOf(&r.Member(pool.Agent(region)).Territory))
}

func linesBytes(e pool.Extent) int {
	const bytesPerTerm = 10
	return e.Lines * min(e.Ties, e.Buses) * bytesPerTerm
}

// HelpPause is how long a witness waits with its next update for a late agent, after it has sent so many bytes.
// The witnesses' copies then take half of the slowest line at most. If each sent every round, those copies would hold
// up the leader's, and the agent would stay late for good. The pause always leaves half of the allowed delay.
func (t Timing) HelpPause(bytes int, r *pool.Roster) time.Duration {
	return min(2*TransferTime(bytes*(len(r.Replicas)-1)), t.AllowedDelay/2)
}
