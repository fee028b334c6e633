package corrections

import (
	"fmt"
	"sync"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Answered counts the reruns in which an agent has answered a round, by correction. A quorum's leave could otherwise be
// shown again after every dispatch, and a liar could draw out more of the region's offers each time.
// It is safe for concurrent use, and its zero value is empty.
type Answered struct {
	mu     sync.Mutex
	roster pool.Hash // a correction lapses with its roster, and so can its count
	counts map[pool.Hash]int
}

// Check returns nil unless the agent has answered in MaxTries reruns of a correction since it started.
func (a *Answered) Check(c *signed.Correction) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.counts[c.Digest()] >= MaxTries {
		return fmt.Errorf("it has solved interval %d again %d times for this correction, which must be proposed anew", c.First.Interval, MaxTries)
	}
	return nil
}

// Note counts one for a verified correction.
func (a *Answered) Note(c *signed.Correction) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.counts == nil || a.roster != c.Roster {
		a.roster, a.counts = c.Roster, map[pool.Hash]int{}
	}
	a.counts[c.Digest()]++
}
