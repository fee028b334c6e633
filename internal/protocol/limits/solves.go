package limits

import (
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

// LongestSolve (1.5 s) is what the sum allows each central solve with its check. It is longer beyond 9,000 buses.
func (t Timing) LongestSolve() time.Duration { return max(t.Deadline/10/Dispatches, t.solve) }

// beyondUsualSolve is how much longer a central solve takes than the usual deadline allows for.
func (t Timing) beyondUsualSolve() time.Duration { return max(t.solve-UsualDeadline/10/Dispatches, 0) }

// ShortForSolves reports whether the limits do not add up, in a pool in which one more solve costs more than an agent's silence.
func (t Timing) ShortForSolves() bool { return t.solve > t.Patience && !t.Fits() }

// LastRounds is the age until which the rounds may go on, though the pool hurries. Where the limits
// add up, the sum needs all the time from Hurry on. A pool that is ShortForSolves has room for only some of the sum's
// central solves, and the rounds may have what is left over: 13 s at 70,000 buses and a deadline of 60.
func (t Timing) LastRounds() time.Duration {
	if !t.ShortForSolves() {
		return 0
	}
	room := t.GiveUp - t.Hurry - Margin - (AnswersToEnd-AnswersToReseal)*t.answer()
	each := t.LongestSolve() + AnswersToReseal*t.answer()
	return t.Hurry + max(room, 0)%each
}

// solveTime is how long a central solve of a real grid takes with its check, on a replica with four cores. A witness makes
// its own solve while the leader does, so the check adds little. See journal/decisions/central-solve-at-scale.md.
func solveTime(settings pool.Settings, r *pool.Roster) time.Duration {
	// A larger grid also has a denser factor, and takes more iterations.
	const perBus, perPairOfBuses = 155 * time.Microsecond, time.Nanosecond
	buses := time.Duration(r.Extents.Total.Buses)
	if !settings.Market.Contingencies.On() {
		return buses * perBus
	}
	// Beside a series capacitor, each region's survey solves on the whole skeleton. The figures above include 400 of those.
	const perBusAndRegion, regionsIncluded = 25 * time.Nanosecond, 400
	regions := time.Duration(max(len(r.Agents)-regionsIncluded, 0))
	return buses * (perBus + buses*perPairOfBuses + regions*perBusAndRegion)
}
