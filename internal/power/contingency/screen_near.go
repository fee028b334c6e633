package contingency

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// A replica keeps no inverse of the skeleton, and no table of every branch by every region. It works with trails: see sparse/trail.go.
// The end that a branch's trail shares with a region's bounds its reach into that region. For nearly every region that bound is
// enough. The few others are near to the branch, and it keeps its shares at their ports.
//
// What is near depends on the branch's room and on the regions' strongest outages. Each list allows for more than it needs,
// and is extended when a flow outgrows that. So what a screening finds does not depend on the flows that came before.

const (
	tailStep    = 16   // places of a trail for each of its tails
	roomShare   = 0.7  // of its room, that a line leaves to the regions that are not near
	capRatio    = 1.25 // by which a region's strongest outage may grow
	staleRatio  = 8    // beyond which a list is too long to keep
	firstLook   = 0.02 // of its rating: the room that is presumed of a line that has less, until its worst outages are known
	leastRoomMW = 1e-6
)

// A nearRegion is one whose outages may matter to a branch. A replica has half a million, so it holds no pointer.
type nearRegion struct {
	index           int32
	reach           float32
	first           int32   // of its shares among the watch's: one for each port
	stale           float32 // 0, or else the shares are of an earlier network, and this bounds the reach of their errors: see screen_switching.go
	seen, seenNamed sighting
}

// A watch is what a replica knows of one branch.
type watch struct {
	tails  []float32
	near   []nearRegion // ascending
	shares []float64
	// No outage in any other region moves the branch by more than quietMW, unless it is stronger than that region's cap.
	quietMW float64
}

func (w *watch) find(regionIndex int) *nearRegion {
	at, found := slices.BinarySearchFunc(w.near, regionIndex, func(n nearRegion, j int) int { return int(n.index) - j })
	if !found {
		return nil
	}
	return &w.near[at]
}

// renew makes a watch's list afresh, with no unused memory. It adds some regions, whose shares are in another list.
func (s *Skeleton) renew(w *watch, added []nearRegion, addedShares []float64) {
	near, ports := slices.Concat(w.near, added), 0
	for _, n := range near {
		ports += len(s.ports[n.index])
	}
	shares, from := make([]float64, 0, ports), w.shares
	for i, n := range near {
		if i == len(w.near) {
			from = addedShares
		}
		near[i].first, shares = int32(len(shares)), append(shares, from[n.first:][:len(s.ports[n.index])]...)
	}
	slices.SortFunc(near, func(a, b nearRegion) int { return int(a.index - b.index) })
	w.near, w.shares = near, shares
}

// narrow reports whether the list must be extended for a branch that has so much room, and if so says how far.
func (w *watch) narrow(roomMW float64) bool {
	if w.tails == nil || !(w.quietMW > max(roomMW, 0)) {
		return false
	}
	w.quietMW = max(roomShare*roomMW, w.quietMW/staleRatio)
	if w.quietMW < leastRoomMW {
		w.quietMW = 0
	}
	return true
}

// tailsOf returns the length of a trail from every tailStep-th place on, rounded up.
func tailsOf(trail []float64) []float32 {
	tails, square := make([]float32, len(trail)/tailStep+1), 0.0
	for i := range slices.Backward(tails) {
		part := trail[i*tailStep : min((i+1)*tailStep, len(trail))]
		square += dense.Dot(part, part)
		tails[i] = float32(math.Sqrt(square) * (1 + 1e-5))
	}
	return tails
}

// A width bounds the trail of 1 MW sent between any two ports of a region: its tails, and each of its entries.
type width struct {
	tails   []float32
	entries []float64
}

func widthOf(trails *sparse.Trails) width {
	centre, apart, tails := make([]float64, trails.Length), make([]float64, trails.Length), make([]float32, trails.Length/tailStep+1)
	for _, trail := range trails.Of {
		dense.AddScaled(centre, 1/float64(len(trails.Of)), trail)
	}
	low, high := make([]float64, trails.Length), make([]float64, trails.Length)
	for _, trail := range trails.Of {
		copy(apart, trail)
		dense.AddScaled(apart, -1, centre)
		for i, tail := range tailsOf(apart) {
			tails[i] = max(tails[i], 2*tail)
		}
		for i, x := range apart {
			if x > high[i] {
				high[i] = x
			} else if x < low[i] {
				low[i] = x
			}
		}
	}
	dense.AddScaled(high, -1, low)
	return width{tails, high}
}

// cover extends the near lists for outages of some strengths, by region, and for each branch's room.
func (c *Screener) cover(topsMW []float32, roomMW func(p *watched, i int) float64) {
	var raised []int
	for j, top := range topsMW {
		if top > c.capsMW[j] {
			raised = append(raised, j)
		}
		if top > c.capsMW[j] || top < c.capsMW[j]/staleRatio {
			c.capsMW[j] = capRatio * top
		}
	}
	spread(len(c.runs), func(n int) {
		var fuller, others []int
		run := c.runs[n]
		p := c.patches[run.regionIndex]
		for i := run.from; i < run.to; i++ {
			w := &p.watches[i]
			if w.tails == nil {
				continue
			}
			mw := roomMW(p, i)
			if mw < w.quietMW {
				fuller, w.quietMW = append(fuller, i), roomShare*max(mw, 0)
				continue
			}
			if mw > staleRatio*w.quietMW {
				w.quietMW *= 2
				c.prune(w)
			}
			if !math.IsInf(w.quietMW, 1) {
				others = append(others, i)
			}
		}
		c.extend(p, fuller, c.everywhere)
		c.extend(p, others, raised)
	})
}

func (c *Screener) prune(w *watch) {
	before := len(w.near)
	w.near = slices.DeleteFunc(w.near, func(n nearRegion) bool { return c.quiet(w, float64(n.reach), int(n.index)) })
	if len(w.near) < before {
		c.skeleton.renew(w, nil, nil)
	}
}

func (c *Screener) quiet(w *watch, reach float64, regionIndex int) bool {
	return (reach+3*noFactor)*float64(c.capsMW[regionIndex]) <= w.quietMW
}
