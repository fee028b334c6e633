package contingency

import (
	"math"

	"tieline.dev/tieline/internal/power/dense"
)

// An event is a guarded fault at some flows.
type event struct {
	*fault
	kind    kind
	flowsMW []float64   // by member
	sentMW  []float64   // likewise: in the whole network, these move every other branch as the event does, but for the pickup
	risen   []float64   // by unit: the share of their capacities by which the survivors in its island rise
	sizeMW  float64     // of all the flows
	inflows [][]float64 // by part: the MW that its members put in at each of its region's ports, or nil
	// Unless it is felt everywhere, the event moves no line by more than strengthMW times its greatest reach into
	// one of the parts' regions. If it loses a unit, a lever takes the place of the reach.
	strengthMW float64
}

func (f *fault) at(flowMW func(k *lost) float64) *event {
	cells := make([]float64, 2*len(f.members))
	e := &event{fault: f, flowsMW: cells[:len(f.members)], sentMW: cells[len(f.members):]}
	for i := range f.members {
		e.flowsMW[i] = flowMW(&f.members[i])
		e.sizeMW += math.Abs(e.flowsMW[i])
	}
	for i := range f.opened {
		for k, mw := range e.flowsMW[:len(f.opened)] {
			e.sentMW[i] += float64(f.gains[i][k] * mw)
		}
	}
	e.pickUp()
	e.inflows = make([][]float64, len(f.parts))
	for part := range f.parts {
		e.inflows[part] = f.inflow(e.sentMW, part)
		unitsMW, roundingMW := e.sentFrom(part)
		// What the units lose is as if it were lost at the hub, and moved from there.
		movedMW := max(transferMW(e.inflows[part])+unitsMW/2, unitsMW) + roundingMW
		e.strengthMW = max(e.strengthMW, float64(len(f.parts))*movedMW)
	}
	return e
}

// sentFrom returns what the units of one part lose, and how far rounding may have moved that part's inflow.
func (e *event) sentFrom(part int) (unitsMW, roundingMW float64) {
	const rounding = 1e-4 // of what is sent, for all that cancels in an inflow
	sentMW := 0.0
	for i := range e.members {
		switch mw := math.Abs(e.sentMW[i]); {
		case e.members[i].part != part:
		case i < len(e.opened):
			sentMW += float64(mw * e.members[i].branch.leaving())
		default:
			unitsMW += mw
		}
	}
	return unitsMW, float64(rounding * sentMW)
}

// movedBy is what an event's part in the region at an index moves a branch by, given its shares at that region's ports.
func (e *event) movedBy(regionIndex int, shares []float64) float64 {
	for i := range e.parts {
		if e.parts[i].Index == regionIndex {
			return dense.Dot(e.inflows[i], shares)
		}
	}
	return 0
}
