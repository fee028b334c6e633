package coordinator

import (
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// Anyone may have kept a round that an honest leader signed in format 1, and can offer it as a proof. It must then
// be held to the rules that its leader had. This file restates such a round so that today's rules mean what those did.
// Nothing here is used for a solve, or by a witness.

// restatedRound returns the inputs of a round with any crossed limits of format 1 settled. The inputs of a
// central solve stay as they are, since the limits that count there are in its boundary values: see restatedBoundaries.
func restatedRound(in []model.Input) []model.Input {
	if !model.InFormat1(in) || slices.ContainsFunc(in, func(x model.Input) bool { return x.Report != nil && model.Discloses(x.Report) }) {
		return in
	}
	in = slices.Clone(in)
	ratings := make([]*model.Ratings, len(in))
	for i := range in {
		if x := &in[i]; x.StandIn != nil {
			x.StandIn = new(*x.StandIn)
		} else if x.Report != nil {
			x.Report = new(*x.Report)
		} else {
			return in // the market turns such inputs away
		}
		ratings[i] = in[i].Ratings()
	}
	uncross(ratings)
	return in
}

// restatedBoundaries is restatedRound for the boundary values of a central solve.
func restatedBoundaries(in []model.Input, boundaries map[int]*model.Boundary) map[int]*model.Boundary {
	if !model.InFormat1(in) {
		return boundaries
	}
	restated, ratings := map[int]*model.Boundary{}, make([]*model.Ratings, len(in))
	for i, x := range in {
		restated[x.Region] = new(*boundaries[x.Region])
		ratings[i] = &restated[x.Region].Ratings
	}
	uncross(ratings)
	return restated
}

// uncross gives the regions, which are in order, new lists of interfaces. Where the limits of one crossed, format 1 took
// the lowest upper limit for both, and listed both under the first region that gave it.
func uncross(ratings []*model.Ratings) {
	sharers := map[int][]*grid.LimitedInterface{}
	for _, r := range ratings {
		r.Interfaces = slices.Clone(r.Interfaces)
		for k := range r.Interfaces {
			f := &r.Interfaces[k]
			sharers[f.ID] = append(sharers[f.ID], f)
		}
	}
	for _, all := range sharers {
		lowest := all[0]
		for _, f := range all {
			if f.MaxMW < lowest.MaxMW {
				lowest = f
			}
		}
		if slices.ContainsFunc(all, func(f *grid.LimitedInterface) bool { return f.MinMW > lowest.MaxMW }) {
			for _, f := range all {
				f.MinMW = -grid.NoBound()
			}
			lowest.MinMW = lowest.MaxMW
		}
	}
}

// restatedSums is pairSums for a round that is being judged. In format 1 each pair had a sum, even if another made the same limit.
func restatedSums(in []model.Input, pairs []contingency.Pair, priceCap float64) (sums []model.Sum) {
	if !model.InFormat1(in) {
		return pairSums(pairs, priceCap)
	}
	for alone := range slices.Chunk(pairs, 1) {
		sums = append(sums, pairSums(alone, priceCap)...)
	}
	return sums
}
