package headers

import "tieline.dev/tieline/model/committing"

// Some regions may have two copies, each with half a vote: see committing/halves.go. Among the correct agents of a
// state, their first copies come first, then their standbys, and then the agents that have none.
//
// The standbys may have been enrolled while the replica ran, and vote only from some interval on. Two rules carry the
// sighting across that change:
//
//   - The handshake and the sighting are both counted by the voters of the interval that the replica signs for.
//   - A standby is seen only once it holds the outcome that seats it. It had no part in the earlier ones, so its
//     word that it has not confirmed them shows nothing.

const whole = 2 // halves of a region's vote

// A seating says whether the standbys vote.
type seating bool

const seated seating = true

func (c *config) seatingOf(interval uint8) seating { return interval >= c.seatedFrom }

func (c *config) halvesNeeded() int { return committing.HalvesNeeded(c.agents, c.quorum) }

func (c *config) firstStandby() int { return c.correctReplicas() + c.pairs }

func (c *config) isStandby(voter int) bool {
	return c.firstStandby() <= voter && voter < c.firstStandby()+c.pairs
}

// weight is how many halves a correct agent has.
func (c *config) weight(voter int, by seating) int {
	switch {
	case voter >= c.firstStandby()+c.pairs:
		return whole
	case by == seated:
		return 1
	case c.isStandby(voter):
		return 0
	}
	return whole
}

// seenAs is where a correct agent is seen to stand, and what that counts for.
func (c *config) seenAs(s *state, i int) (at voter, halves int) {
	at = s.v[i]
	if c.isStandby(i) && c.seatedFrom > 1 && !c.is("SEEN_BEFORE_SEATED") {
		at.locked = max(at.locked, c.seatedFrom-1)
	}
	if c.is("EITHER_COPY_IS_SEEN") && i < c.firstStandby()+c.pairs {
		return at, whole - c.weight(i, !seated) // the standby is heard first, and is taken for its region
	}
	return at, c.weight(i, c.seatingOf(c.interval))
}

// keepsHandshake reports whether a handshake in an interval will do for the next.
func (c *config) keepsHandshake(interval uint8) bool {
	return c.seatingOf(interval) == c.seatingOf(interval+1) || c.is("HANDSHAKE_OUTLASTS_SEATING")
}
