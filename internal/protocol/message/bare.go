package message

import (
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// Over half of a large region's copy of a dispatch is what its agent has just sent: its prices and its boundary values.
// So the copy travels bare of those, and the agent puts them back from its result. It then checks the whole against the
// leader's header as ever. So a bare copy can hide nothing, and is worth no more to a liar than a copy that it withholds.
//
// An agent that has lost its result cannot read a bare copy. Nor could it have sealed a whole one.

// leastBareBuses is the smallest region for which that is worth it: about 10 kB.
const leastBareBuses = 500

// Bare returns a region's copy as it travels.
func (f *Final) Bare(region int) *Final {
	if len(f.Outputs.Prices) < leastBareBuses {
		return f
	}
	return f.with(region, new(model.Result))
}

// IsBare reports whether the copy lacks its reader's boundary values, and so its prices too.
func (f *Final) IsBare(region int) bool {
	at := f.inclusionOf(region)
	return at >= 0 && f.Inclusions[at].Boundary.Region == 0
}

// Restored undoes Bare, given the region's result. The copy has yet to be opened.
func (f *Final) Restored(region int, own *model.Result) *Final {
	if !f.IsBare(region) {
		return f
	}
	return f.with(region, own)
}

// with takes a copy that has the region's inclusion.
func (f *Final) with(region int, own *model.Result) *Final {
	other := *f
	other.Inclusions = slices.Clone(f.Inclusions)
	other.Inclusions[f.inclusionOf(region)].Boundary = own.Boundary
	other.Outputs.Prices, other.Outputs.Parts = own.Outputs.Prices, own.Outputs.Parts
	return &other
}

func (f *Final) inclusionOf(region int) int {
	return slices.IndexFunc(f.Inclusions, func(o dispatch.Inclusion) bool { return o.Leaf.Region == region })
}
