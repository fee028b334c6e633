package message

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// sameExportMW is how far two members' figures for one export may be apart, as when one has rounded it.
const sameExportMW = 0.01

// OtherInterchange describes the first export of an outside network for which a neighbour gave another figure
// than the region, in this dispatch. It is empty if there is none. The equivalent of a network joins its gateways,
// so those who hold them are neighbours. Only what the dispatch commits to counts, and not a leader's word.
func (f *Final) OtherInterchange(r *pool.Roster, region int) string {
	opened, err := f.openWithoutLists(r, region)
	if err != nil {
		return ""
	}
	ownMW := map[int]float64{}
	for _, x := range opened[region].Boundary.Interchange {
		ownMW[x.Network] = x.ExportMW
	}
	differs := func(figures []grid.Interchange, whose string) string {
		for _, x := range figures {
			if mw, shared := ownMW[x.Network]; shared && math.Abs(x.ExportMW-mw) > sameExportMW {
				what := fmt.Sprintf("outside network %d export", x.Network)
				if x.IsLink() {
					what = fmt.Sprintf("link %d carry", x.Network-grid.LinkFigures)
				}
				return fmt.Sprintf("in interval %d this region's interchange had %s %.10g MW, but %s had %.10g MW", f.Head.Interval, what, mw, whose, x.ExportMW)
			}
		}
		return ""
	}
	for _, o := range slices.Concat(f.Inclusions, f.Partners) {
		if !f.Head.Covers(o.Leaf.Region) {
			continue // no agent has signed its boundary values
		}
		if text := differs(o.Boundary.Interchange, fmt.Sprintf("region %d's", o.Leaf.Region)); text != "" {
			return text
		}
	}
	return differs(f.Outputs.Ruled, "the dispatch, for want of a second member to confirm that,")
}
