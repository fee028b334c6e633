package limits

import (
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

// LongestSolve (1.5 s) is what the sum allows each central solve with its check. It is longer beyond 9,000 buses.
func (t Timing) LongestSolve() time.Duration { return max(t.Deadline/10/Dispatches, t.solve) }

// ShortForSolves reports whether the limits do not add up, in a pool in which one more solve costs more than an agent's silence.
func (t Timing) ShortForSolves() bool { return t.solve > t.Patience && !t.Fits() }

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
