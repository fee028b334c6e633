package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// Rehearse works out ahead what a new network would cost the check of the region's own named contingencies, while
// its agent waits for the first round. The view needs only its Network and its Hidden. No check's result depends on this.
func (p *Patch) Rehearse(v *View) {
	if len(p.under.Named) == 0 || v.network(p.under) == nil {
		return
	}
	x, own := p.exposedTo(v.network(p.under), v.Capacities), p.holdingOf(v)
	busy := make([]Bitmap, len(p.skeleton.regions)) // the docket will say, but nearly every boundary bus is
	for j, e := range p.skeleton.regions {
		busy[j] = BitmapOf(len(e.Buses), func(int) bool { return true })
	}
	busy[p.regionIndex] = own.busy
	own.parts = slices.DeleteFunc(own.parts, func(part numberedPart) bool {
		named := p.under.Named[part.number-1]
		return len(named.Gens) > 0 || !part.isLocal(named) || x.audited[part.number] != nil
	})
	faults := make([]*fault, len(own.parts))
	dense.InRuns(len(faults), p.skeleton.tripNs(p.regionIndex), func(from, to int) {
		for i, part := range own.parts[from:to] {
			faults[from+i] = p.skeleton.newFault(part.number, p.under, []Part{part.Part}, busy, nil, nil).vetted(math.Inf(1))
		}
	})
	for _, f := range faults {
		x.audited[f.number] = f
	}
}
