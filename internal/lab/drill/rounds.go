package drill

import (
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A roundCount counts one interval's rounds as they go by on the links. The
// numbers in their headers will not do, since those jump after a restart.
type roundCount struct {
	places  map[signed.Slot]int // 1 for the first round begun, and so on
	repeats int

	copies  map[copyTo]int  // how often an agent has been sent a round
	reached map[nthCopy]int // how many agents have been sent a round so often
}

type copyTo struct {
	round signed.Slot
	agent pool.Party
}

type nthCopy struct {
	round signed.Slot
	n     int
}

// begin notes a round, and reports whether it is new.
func (c *roundCount) begin(round signed.Slot) bool {
	if c.places[round] > 0 {
		return false
	}
	if c.places == nil {
		c.places = map[signed.Slot]int{}
	}
	c.places[round] = len(c.places) + 1
	return true
}

// place is a round's place in the interval, or the next if it has not begun.
func (c *roundCount) place(round signed.Slot) int {
	if place := c.places[round]; place > 0 {
		return place
	}
	return c.begun() + 1
}

// copied notes that one of so many agents was sent a round's update. The round
// has been repeated once most of them have been sent it again, by any replica.
// Anything less is help for those that missed it.
func (c *roundCount) copied(round signed.Slot, agent pool.Party, agents int) {
	if c.copies == nil {
		c.copies, c.reached = map[copyTo]int{}, map[nthCopy]int{}
	}
	c.copies[copyTo{round, agent}]++
	nth := nthCopy{round, c.copies[copyTo{round, agent}]}
	if c.reached[nth]++; nth.n > 1 && c.reached[nth] == agents/2+1 {
		c.repeats++
	}
}

// forgetCopies frees the memory of an interval that has been reported.
func (c *roundCount) forgetCopies() { c.copies, c.reached = nil, nil }

// begun is how many different rounds have begun.
func (c *roundCount) begun() int { return len(c.places) }

// sent is how many times a round has been sent out, repeats included.
func (c *roundCount) sent() int { return c.begun() + c.repeats }
