package clearing

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// A activeSet solves one market. Few of its thousands of rows ever bind, so it
// solves for a working set, looks at all rows, admits those that are breached,
// and repeats.
type activeSet struct {
	problem *market.Problem
	point   *market.Point
	factors *ShiftFactors
	dual    dual
	members []int           // the market's row behind each of the dual's
	member  []bool          // by the market's row
	scaled  []scaledFactors // by member
}

// runActiveSet solves the market, starting from the multipliers of an earlier one. If
// it runs out of passes or work, the point that it returns will fail the check.
func runActiveSet(m *market.Problem, warm map[market.RowKey]float64, factors *ShiftFactors) *market.Point {
	c := &activeSet{problem: m, point: m.NewPoint(), factors: factors, dual: dual{budget: m.Budget}, member: make([]bool, len(m.Rows))}
	var start []int
	for j := range m.Rows {
		r := &m.Rows[j]
		if multiplier := warm[r.Key]; (multiplier != 0 || j < len(m.Roots)) && !math.IsInf(r.HighMW, 1) && len(start) < model.MaxWorkingSet {
			start, c.point.Multipliers[j] = append(start, j), min(max(multiplier, -r.Ceiling), r.Ceiling)
		}
	}
	// The old multipliers alone say little about which other rows are breached,
	// so the first step comes before the first survey.
	m.Reprice(c.point)
	m.Flow(c.point)
	c.admit(c.cull(start))
	quiet, lastMW := 0, math.Inf(1)
	for range maxPasses {
		c.step()
		breached, worstMW := c.survey()
		if c.dual.work >= m.Budget || len(c.members)+len(breached) > model.MaxWorkingSet {
			break
		}
		if len(breached) > 0 {
			c.admit(breached, scaleFactors(c.problem, breached, factors.of(m, breached)))
			quiet, lastMW = 0, math.Inf(1)
			continue
		}
		stalled := worstMW > lastMW/2
		quiet++
		if quiet == maxRefinement || (worstMW <= check.ExactMW || stalled) && check.WorstFault(m, c.point).Excess <= check.IssuedExcess/100.0 {
			break
		}
		lastMW = worstMW
	}
	m.Work += c.dual.work
	return c.point
}

// cull lets go of the rows of a warm start that have so much room that each, by itself,
// would give up its multiplier. In the second round of a cold interval that is most of
// them, and the work grows with the square of their number. A wrong guess costs only
// time, since the row is then breached and comes back.
func (c *activeSet) cull(start []int) (kept []int, scaled []scaledFactors) {
	p, all := c.point, scaleFactors(c.problem, start, c.factors.of(c.problem, start))
	var idle []int
	for k, j := range start {
		roomMW := c.problem.Rows[j].HighMW - c.problem.FlowMW(p, j)
		if p.Multipliers[j] < 0 {
			roomMW = c.problem.FlowMW(p, j) - c.problem.Rows[j].LowMW
		}
		if v := all[k].values; j >= len(c.problem.Roots) && roomMW > math.Abs(p.Multipliers[j])*dense.Dot(v, v) {
			idle = append(idle, j)
		} else {
			kept, scaled = append(kept, j), append(scaled, all[k])
		}
	}
	if len(idle) < 2*rowsPerPass { // too few to pay for new prices and flows
		return start, all
	}
	for _, j := range idle {
		p.Multipliers[j] = 0
	}
	c.problem.Reprice(p)
	c.problem.Flow(p)
	return kept, scaled
}

// step solves for the working set, and brings the whole point in line.
func (c *activeSet) step() {
	p := c.point
	for i, j := range c.members {
		c.dual.rows[i].flowMW, c.dual.rows[i].change = c.problem.FlowMW(p, j), 0
	}
	c.dual.solve()
	change := make([]float64, len(c.problem.Rows))
	for i, j := range c.members {
		p.Multipliers[j], change[j] = c.dual.rows[i].multiplier, c.dual.rows[i].change
	}
	if !c.problem.Stiff && dense.Largest(change) < 1e-3*dense.Largest(p.Multipliers) {
		nudge(c.problem, p, change)
	} else {
		c.problem.Reprice(p)
	}
	c.problem.Flow(p)
}

// survey returns the worst rows outside the working set, and the worst breach
// inside it.
func (c *activeSet) survey() (breached []int, worstMW float64) {
	severity := map[int]float64{}
	for j := range c.problem.Rows {
		if mw := c.problem.BreachMW(c.point, j); c.member[j] {
			if c.point.Multipliers[j] != 0 || mw > activateMW {
				worstMW = max(worstMW, mw)
			}
		} else if mw > check.AdmitMW || j < len(c.problem.Roots) && mw > 0 {
			breached, severity[j] = append(breached, j), mw/(c.problem.Rows[j].HighMW-c.problem.Rows[j].LowMW)
		}
	}
	slices.SortStableFunc(breached, func(a, b int) int { return cmp.Compare(severity[b], severity[a]) })
	return breached[:min(len(breached), rowsPerPass)], worstMW
}

// admit adds rows to the working set.
func (c *activeSet) admit(rows []int, scaled []scaledFactors) {
	old, d := len(c.members), &c.dual
	c.members = append(c.members, rows...)
	c.scaled = append(c.scaled, scaled...)
	d.response = extendResponse(d.response, c.scaled)
	for _, im := range scaled {
		c.problem.Meter.Add(int64(len(c.scaled))*int64(im.end-im.start), market.BlockedProductNs)
	}
	for k, j := range rows {
		r, multiplier := &c.problem.Rows[j], c.point.Multipliers[j]
		c.member[j] = true
		d.rows = append(d.rows, dualRow{lowMW: r.LowMW, highMW: r.HighMW, ceiling: r.Ceiling, multiplier: multiplier})
		if (multiplier != 0 || r.LowMW == r.HighMW) && math.Abs(multiplier) < r.Ceiling && d.work < d.budget {
			d.work += int64(len(d.active) * len(d.active) / 2) // a warm start may bring thousands
			d.activate(old+k, math.Copysign(1, multiplier))
		}
	}
}

// nudge moves the prices by a small change of the multipliers. reprice would
// round them afresh, and a steep supply line turns that 14th digit into watts.
// Wide prices need no nudging, and must follow the multipliers to the last digit.
func nudge(m *market.Problem, p *market.Point, change []float64) {
	p.WidePrices().Add(priceChanges(m, change, m.Net(change)))
	m.PinRoots(p)
}
