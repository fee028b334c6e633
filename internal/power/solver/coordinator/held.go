package coordinator

import (
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// A stand-in states each line's flow by the boundary's angles, and an iteration of the central solve costs the square of
// each limit's terms. So a large held region enters that solve by its own buses and lines, as one that is present does.
// Its injections stay at its boundary, and each line keeps the flow that those put on it. The schedule is still checked
// against the stand-in. A liar's network may differ from that by more than rounding, so a try that fails is made again without it.

// mostHeldProducts is what a stand-in's limits may cost an iteration. That takes about a millisecond.
const mostHeldProducts = 1 << 16

// heldNetwork is the network by which an input enters the central solve, if it is such a region, and otherwise nil.
func (g guard) heldNetwork(in *model.Input) *interior.Network {
	s, products := in.StandIn, 0
	if s == nil || g.byStandIns {
		return nil
	}
	for _, l := range s.LineLimits {
		products += len(l.Terms) * len(l.Terms) / 2
	}
	if products <= mostHeldProducts {
		return nil
	}
	return interior.HeldNetwork(s)
}

func (c *copies) hasHeldNetwork() bool {
	return slices.ContainsFunc(c.in, func(in model.Input) bool { return c.heldNetwork(&in) != nil })
}
