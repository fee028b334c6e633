package operator

import "maps"

// The program of format 1 wrote down no bid, but only the date of the inputs that it last bid. By today's rule each of its
// disks would therefore look old, and after an upgrade every region would sit out. So the intervals in which that program may
// have taken part are judged by its own rule: inputs are lost if a dispatch has a later date for them than the disk has.

// inheritance is what the store has from format 1. That program can still read it, should the operator go back before the switch.
type inheritance struct {
	FormerDate uint64 `json:"bid,omitempty"`       // what that program wrote down
	Inherited  uint64 `json:"inherited,omitempty"` // the last interval that it may have opened
}

// accountsFor reports whether the disk has the inputs with which format 1's program had the region covered in an interval.
func (h inheritance) accountsFor(covered, dated uint64) bool {
	return covered <= h.Inherited && dated <= h.FormerDate
}

// Inherit is for an agent whose data folder was last written in format 1, and must come before Passed. through is the
// last interval that the agent may then have opened. If the write fails, a later start may take the disk for an old one.
func (in *Inputs) Inherit(through uint64) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.progress.Inherited >= through {
		return nil
	}
	in.progress.Inherited = through
	in.progress.Uncounted = true // so that the pool gets a note of these inputs, which an older copy of the folder lacks
	// Format 1 let any request date the inputs, so an outage that was planned then would pass old loads off as fresh.
	next := maps.Clone(in.given)
	for interval, g := range next {
		if aside(statedLists(&g.Inputs)...) {
			next[interval] = newGiven(g.Inputs, g.Restates, true).succeeding(g)
		}
	}
	return in.write(next)
}
