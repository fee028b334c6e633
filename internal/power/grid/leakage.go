package grid

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// A Leakage is what the conductance at one end of a line draws from its bus.
// It is a part of that bus's ShuntMW while the line is in service, and of nothing while it is out.
type Leakage struct {
	Branch int     `json:"branch"`
	Bus    int     `json:"bus"`
	MW     float64 `json:"mw"`
	// InShunt says that the bus's ShuntMW has it now. The line's status may have been changed since, by an input or an edit.
	InShunt bool `json:"in_shunt,omitempty"`
}

// followStatuses brings the buses' ShuntMW level with the leaking lines' statuses.
func (r *Region) followStatuses() {
	// A bus with no load is idle, so no rounding may stay behind when its last line opens.
	const roundingMW = 1e-9
	r.Leakages = slices.Clone(r.Leakages)
	for i, l := range r.Leakages {
		line, bus := r.Branch(l.Branch), find(r.Buses, l.Bus)
		switch {
		case line == nil || bus == nil: // r is only a part of a region
			continue
		case line.InService == l.InShunt:
			continue
		case line.InService:
			bus.ShuntMW += l.MW
		default:
			bus.ShuntMW -= l.MW
		}
		r.Leakages[i].InShunt = line.InService
		if math.Abs(bus.ShuntMW) < roundingMW {
			bus.ShuntMW = 0
		}
	}
}

func (r *Region) checkLeakages() error {
	for _, l := range r.Leakages {
		var err error
		if line := r.Branch(l.Branch); line == nil || !r.hasBus(l.Bus) {
			err = fmt.Errorf("it has a leakage at bus %d, but the region lacks one of the two", l.Bus)
		}
		if err := cmp.Or(err, Within("its leakage", l.MW, MaxMW)); err != nil {
			return About("branch", l.Branch, err)
		}
	}
	return nil
}

// dealLeakages gives each to the region of its bus. owner has the region of each bus that takes part.
func (c *Case) dealLeakages(owner map[int]*Region) {
	for _, l := range c.Leakages {
		if r := owner[l.Bus]; r != nil && r.HasBranch(l.Branch) {
			r.Leakages = append(r.Leakages, l)
		}
	}
}
