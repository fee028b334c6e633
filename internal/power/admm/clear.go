package admm

import (
	"cmp"
	"math"
	"slices"
)

const (
	admitMW       = 1e-8 // a row that is breached by less stays out of the working set
	nearMW        = 1e-5 // an auction admits more rows once the active ones are this near their bounds
	exactMW       = 1e-8 // refinement ends at this error, or when it stops paying
	maxRefinement = 12   // passes in a row that admit nothing
)

// A clearing solves one market. Few of its thousands of rows ever bind, so it
// solves for a working set, looks at all rows, admits those that are breached,
// and repeats.
type clearing struct {
	*market
	point   *point
	factors *shiftFactors
	dual    dual
	members []int   // the market's row behind each of the dual's
	member  []bool  // by the market's row
	images  []image // by member
}

// clear solves the market, starting from the multipliers of an earlier one. If
// it runs out of passes or work, the point that it returns will fail the check.
func (m *market) clear(warm map[rowKey]float64, factors *shiftFactors) *point {
	c := &clearing{market: m, point: m.newPoint(), factors: factors, dual: dual{budget: m.budget}, member: make([]bool, len(m.rows))}
	var start []int
	for j := range m.rows {
		r := &m.rows[j]
		if multiplier := warm[r.key]; (multiplier != 0 || j < len(m.roots)) && !math.IsInf(r.highMW, 1) && len(start) < maxWorkingSet {
			start, c.point.multipliers[j] = append(start, j), min(max(multiplier, -r.ceiling), r.ceiling)
		}
	}
	// The old multipliers alone say little about which other rows are breached,
	// so the first step comes before the first survey.
	m.reprice(c.point)
	m.flow(c.point)
	c.admit(c.cull(start))
	quiet, lastMW := 0, math.Inf(1)
	for range maxPasses {
		c.step()
		breached, worstMW := c.survey()
		if c.dual.work >= m.budget || len(c.members)+len(breached) > maxWorkingSet {
			break
		}
		if len(breached) > 0 {
			c.admit(breached, c.imagesOf(breached, factors.of(m, breached)))
			quiet, lastMW = 0, math.Inf(1)
			continue
		}
		stalled := worstMW > lastMW/2
		if quiet++; quiet == maxRefinement || (worstMW <= exactMW || stalled) && m.fault(c.point).excess <= issuedExcess/100.0 {
			break
		}
		lastMW = worstMW
	}
	m.work += c.dual.work
	return c.point
}

// cull lets go of the rows of a warm start that have so much room that each, by itself,
// would give up its multiplier. In the second round of a cold interval that is most of
// them, and the work grows with the square of their number. A wrong guess costs only
// time, since the row is then breached and comes back.
func (c *clearing) cull(start []int) (kept []int, images []image) {
	p, all := c.point, c.imagesOf(start, c.factors.of(c.market, start))
	var idle []int
	for k, j := range start {
		roomMW := c.rows[j].highMW - c.flowMW(p, j)
		if p.multipliers[j] < 0 {
			roomMW = c.flowMW(p, j) - c.rows[j].lowMW
		}
		if v := all[k].values; j >= len(c.roots) && roomMW > math.Abs(p.multipliers[j])*dot(v, v) {
			idle = append(idle, j)
		} else {
			kept, images = append(kept, j), append(images, all[k])
		}
	}
	if len(idle) < 2*rowsPerPass { // too few to pay for new prices and flows
		return start, all
	}
	for _, j := range idle {
		p.multipliers[j] = 0
	}
	c.reprice(p)
	c.flow(p)
	return kept, images
}

// step solves for the working set, and brings the whole point in line.
func (c *clearing) step() {
	p := c.point
	for i, j := range c.members {
		c.dual.rows[i].flowMW, c.dual.rows[i].change = c.flowMW(p, j), 0
	}
	c.dual.solve()
	change := make([]float64, len(c.rows))
	for i, j := range c.members {
		p.multipliers[j], change[j] = c.dual.rows[i].multiplier, c.dual.rows[i].change
	}
	if !c.wide && largest(change) < 1e-3*largest(p.multipliers) {
		c.nudge(p, change)
	} else {
		c.reprice(p)
	}
	c.flow(p)
}

// survey returns the worst rows outside the working set, and the worst breach
// inside it.
func (c *clearing) survey() (breached []int, worstMW float64) {
	severity := map[int]float64{}
	for j := range c.rows {
		if mw := c.breachMW(c.point, j); c.member[j] {
			if c.point.multipliers[j] != 0 || mw > activateMW {
				worstMW = max(worstMW, mw)
			}
		} else if mw > admitMW || j < len(c.roots) && mw > 0 {
			breached, severity[j] = append(breached, j), mw/(c.rows[j].highMW-c.rows[j].lowMW)
		}
	}
	slices.SortStableFunc(breached, func(a, b int) int { return cmp.Compare(severity[b], severity[a]) })
	return breached[:min(len(breached), rowsPerPass)], worstMW
}

// admit adds rows to the working set.
func (c *clearing) admit(rows []int, images []image) {
	old, d := len(c.members), &c.dual
	c.members = append(c.members, rows...)
	c.images = append(c.images, images...)
	d.response = extendResponse(d.response, c.images)
	for _, im := range images {
		c.meter.add(int64(len(c.images))*int64(im.end-im.start), blockedProductNs)
	}
	for k, j := range rows {
		r, multiplier := &c.rows[j], c.point.multipliers[j]
		c.member[j] = true
		d.rows = append(d.rows, dualRow{lowMW: r.lowMW, highMW: r.highMW, ceiling: r.ceiling, multiplier: multiplier})
		if (multiplier != 0 || r.lowMW == r.highMW) && math.Abs(multiplier) < r.ceiling && d.work < d.budget {
			d.work += int64(len(d.active) * len(d.active) / 2) // a warm start may bring thousands
			d.activate(old+k, math.Copysign(1, multiplier))
		}
	}
}
