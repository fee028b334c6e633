package contingency

import "math"

// Nearly every look at a near region finds nothing, and the next screening has nearly the same flows. So each entry of a near list
// remembers the most that the region's outages moved its line. Since then, that can have risen only by the line's reach times the
// growth of their strengths. A look is spared only if it would find nothing, so no finding depends on what is remembered.

// lookShare is how much of a line's room is left to the outages that a look passes over. The rest is for their growth.
const lookShare = 0.8

// A sighting is what a line's last look at a region found. It is zero if there has been none on this network.
type sighting struct {
	movedMW float32
	grownMW float32 // the region's count of that, then
}

func sightingOf(movedMW float64, grownMW float32) sighting { return sighting{topOf(movedMW), grownMW} }

// spares reports whether an entry's sighting shows that no outage of its region can use up some room.
func (n *nearRegion) spares(roomMW, grownMW float32) bool {
	const rounding = 1 + 1e-5
	return n.seen.movedMW != 0 && rounding*(n.seen.movedMW+float32(n.reach*(grownMW-n.seen.grownMW))) <= roomMW
}

// countGrowth adds to a region's count the most that any of its outages has grown in strength since the last screening.
// It rounds up, so that no growth is lost in a count that is already large.
func (c *Screener) countGrowth(regionIndex int, outages []ranked) {
	p, mostMW := c.patches[regionIndex], 0.0
	before, now := p.strengthsMW, make([]float64, len(p.branches))
	if before == nil {
		before = make([]float64, len(now))
	}
	for _, k := range outages {
		mostMW, now[k.index] = max(mostMW, k.strengthMW-before[k.index]), k.strengthMW
	}
	p.strengthsMW = now
	if mostMW != 0 {
		c.grownMW[regionIndex] = math.Nextafter32(c.grownMW[regionIndex]+topOf(mostMW), float32(math.Inf(1)))
	}
}
