package clearing

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

const (
	nearMW        = 1e-5 // an auction admits more rows once the active ones are this near their bounds
	maxRefinement = 12   // passes in a row that admit nothing
)

// A activeSet solves one market. Few of its thousands of rows ever bind, so it
// solves for a working set, looks at all rows, admits those that are breached,
// and repeats.
type activeSet struct {
	*market.Problem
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
	c := &activeSet{Problem: m, point: m.NewPoint(), factors: factors, dual: dual{budget: m.Budget}, member: make([]bool, len(m.Rows))}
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
			c.admit(breached, scaleFactors(c.Problem, breached, factors.of(m, breached)))
			quiet, lastMW = 0, math.Inf(1)
			continue
		}
		stalled := worstMW > lastMW/2
		if quiet++; quiet == maxRefinement || (worstMW <= check.ExactMW || stalled) && check.WorstFault(m, c.point).Excess <= check.IssuedExcess/100.0 {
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
	p, all := c.point, scaleFactors(c.Problem, start, c.factors.of(c.Problem, start))
	var idle []int
	for k, j := range start {
		roomMW := c.Rows[j].HighMW - c.FlowMW(p, j)
		if p.Multipliers[j] < 0 {
			roomMW = c.FlowMW(p, j) - c.Rows[j].LowMW
		}
		if v := all[k].values; j >= len(c.Roots) && roomMW > math.Abs(p.Multipliers[j])*dense.Dot(v, v) {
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
	c.Reprice(p)
	c.Flow(p)
	return kept, scaled
}

// step solves for the working set, and brings the whole point in line.
func (c *activeSet) step() {
	p := c.point
	for i, j := range c.members {
		c.dual.rows[i].flowMW, c.dual.rows[i].change = c.FlowMW(p, j), 0
	}
	c.dual.solve()
	change := make([]float64, len(c.Rows))
	for i, j := range c.members {
		p.Multipliers[j], change[j] = c.dual.rows[i].multiplier, c.dual.rows[i].change
	}
	if !c.Wide && dense.Largest(change) < 1e-3*dense.Largest(p.Multipliers) {
		nudge(c.Problem, p, change)
	} else {
		c.Reprice(p)
	}
	c.Flow(p)
}

// survey returns the worst rows outside the working set, and the worst breach
// inside it.
func (c *activeSet) survey() (breached []int, worstMW float64) {
	severity := map[int]float64{}
	for j := range c.Rows {
		if mw := c.BreachMW(c.point, j); c.member[j] {
			if c.point.Multipliers[j] != 0 || mw > activateMW {
				worstMW = max(worstMW, mw)
			}
		} else if mw > check.AdmitMW || j < len(c.Roots) && mw > 0 {
			breached, severity[j] = append(breached, j), mw/(c.Rows[j].HighMW-c.Rows[j].LowMW)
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
		c.Meter.Add(int64(len(c.scaled))*int64(im.end-im.start), market.BlockedProductNs)
	}
	for k, j := range rows {
		r, multiplier := &c.Rows[j], c.point.Multipliers[j]
		c.member[j] = true
		d.rows = append(d.rows, dualRow{lowMW: r.LowMW, highMW: r.HighMW, ceiling: r.Ceiling, multiplier: multiplier})
		if (multiplier != 0 || r.LowMW == r.HighMW) && math.Abs(multiplier) < r.Ceiling && d.work < d.budget {
			d.work += int64(len(d.active) * len(d.active) / 2) // a warm start may bring thousands
			d.activate(old+k, math.Copysign(1, multiplier))
		}
	}
}

// metered runs one try at clearing, with budgets that end it when the meter's limit is reached.
func metered(m *market.Problem, isAuction bool, try func() *market.Point) *market.Point {
	eachNs := market.MultiplicationNs
	if m.Wide && isAuction {
		eachNs *= market.WideAuction
	}
	left, before := int64(min(float64(m.Meter.Limit-m.Meter.Spent)/eachNs, MaxCentralWork)), m.Work
	m.Budget, m.AuctionBudget = min(m.Budget, left), min(m.AuctionBudget, before+left)
	p := try()
	m.Meter.Add(m.Work-before, eachNs)
	return p
}

// meterSolves counts some solves with the network's factor.
func meterSolves(m *market.Problem, count int) {
	eachNs := float64(market.SparseEntryNs)
	if m.Wide {
		eachNs *= market.WideSolve
	}
	m.Meter.Add(int64(count)*int64(m.Factor.Size()+len(m.Island)), eachNs)
}

// nudge moves the prices by a small change of the multipliers. reprice would
// round them afresh, and a steep supply line turns that 14th digit into watts.
// Wide prices need no nudging, and must follow the multipliers to the last digit.
func nudge(m *market.Problem, p *market.Point, change []float64) {
	p.WidePrices().Add(priceChanges(m, change))
	m.PinRoots(p)
}

// priceChanges returns how a change of the multipliers moves each bus's price.
func priceChanges(m *market.Problem, change []float64) sparse.Vector {
	x, atRoots := m.Pull(change), make([]float64, len(m.Roots))
	dense.AddScaled(atRoots, -1, change[:len(m.Roots)])
	x.Solve(m.Factor, sparse.Plain(atRoots))
	return x
}

// Solve returns a point that clears the market, unless it runs out of work.
func Solve(m *market.Problem, warm map[market.RowKey]float64, factors *ShiftFactors) *market.Point {
	if m.AnyReport(model.HasBids) || m.FirstSum() < len(m.Rows) {
		return metered(m, true, func() *market.Point { return runAuction(m, warm, factors) })
	}
	return metered(m, false, func() *market.Point { return runActiveSet(m, warm, factors) })
}
