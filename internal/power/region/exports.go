package region

import (
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// spans returns the region's bounds on its exports, by piece of its equivalent.
func (r *Region) spans() []model.Span {
	n := r.Network
	piece, first := n.Equivalent.Pieces()
	leastMW, mostMW := slices.Clone(r.IdleMW), slices.Clone(r.IdleMW)
	for _, u := range r.Units {
		leastMW[u.BusIndex] += u.MinMW
		mostMW[u.BusIndex] += u.MaxMW
	}
	leastMW, mostMW = n.Spread(n.Vector(leastMW), sparse.Vector{}), n.Spread(n.Vector(mostMW), sparse.Vector{})
	spans := make([]model.Span, len(first))
	for bus, at := range piece {
		spans[at].LeastMW += leastMW[bus]
		spans[at].MostMW += mostMW[bus]
	}
	for i := range spans { // rounding must not make it seem that the piece cannot come to zero
		if r.Data.SurplusPrice > 0 {
			spans[i].LeastMW = min(spans[i].LeastMW, 0)
		}
		if r.Data.ShortagePrice > 0 {
			spans[i].MostMW = max(spans[i].MostMW, 0)
		}
	}
	return spans
}

// statedExports are the spans that every report states. A pool that never curtails is told none.
func (r *Region) statedExports() []model.Span {
	if !model.Curtails(r.Data.Penalties) {
		return nil
	}
	return r.exports
}
