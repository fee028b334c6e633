package contingency

import (
	"fmt"
	"math"

	"tieline.dev/tieline/internal/power/dense"
)

// Flows are a region's own, by line.
type Flows struct {
	MW, RatesMW []float64
	Give
	// Elsewhere says that the pool has a contingency that is not one of the region's lines.
	Elsewhere bool
	Search
}

// Screen returns the worst outages inside the region, for each line that they leave nearly full.
func (v *Survey) Screen(f Flows) []Finding { return v.screen(f, isScreened, false) }

// breaches is Screen for a check, which has no use for a pair that is within its rating and its line's overload.
func (v *Survey) breaches(f Flows, counts func(*lane) bool) []Finding {
	return v.screen(f, counts, true)
}

func isScreened(o *lane) bool { return o.screened }

func isChecked(o *lane) bool { return o.swing != 0 }

// A screening is the search for each line's worst outages.
type screening struct {
	Flows
	lines []worst
	// These are by row. The floor of a line that has no rating is infinite.
	sizeMW, floorMW []float64
}

// screen looks at those of the survey's outages that count.
func (v *Survey) screen(f Flows, counts func(*lane) bool, onlyOver bool) (found []Finding) {
	order := v.inside.layout().lines
	s := &screening{Flows: f, lines: make([]worst, len(v.lines)), sizeMW: make([]float64, len(order)), floorMW: make([]float64, len(order))}
	for l, line := range v.lines {
		if f.RatesMW[l] == 0 {
			s.lines[l].floorMW = math.Inf(1)
			continue
		}
		s.lines[l] = *newWorst(f.Give, line.id, f.RatesMW[l]).after(f.Search, v.inside.equivalent.Region)
		if onlyOver {
			s.lines[l].floorMW = s.lines[l].fullMW
		}
		if f.Elsewhere && line.unmoved() {
			s.lines[l].note(0, 0, f.MW[l])
		}
	}
	for row, l := range order {
		s.sizeMW[row], s.floorMW[row] = math.Abs(f.MW[l]), s.lines[l].floorMW
	}
	lowest, groups := len(v.lines), v.measured()
	// Floors rise most at first, and each rise spares blocks. So the waves of groups that are searched side by side begin small.
	const mostAtOnce = 64
	threats := make([]threat, min(1+len(groups)/2, mostAtOnce))
	for first := 0; first < len(groups); {
		wave := groups[first:min(first+min(1+first/2, mostAtOnce), len(groups))]
		dense.InRuns(len(wave), 2*len(order), func(from, to int) {
			for i := from; i < to; i++ {
				v.findThreat(&threats[i], s, wave[i], counts)
			}
		})
		for i, g := range wave {
			if t := &threats[i]; len(t.lanes) > 0 {
				lowest = min(lowest, g.outages[t.lanes[0]])
				s.noteThreat(t, g, order)
			}
		}
		first += len(wave)
	}
	for l := range s.lines {
		if v.inside.stub[l] && lowest < len(v.lines) { // no outage moves it, so the first stands for all
			s.lines[l].note(v.lines[lowest].id, 0, f.MW[l])
		}
		found = append(found, s.lines[l].findings(f.RatesMW[l])...)
	}
	return found
}

// A threat is those of a group's outages that count, and the rows that they take above their floors.
type threat struct {
	lanes, rows []int
	blocks      []*dense.Lanes // of those rows
	lostMW      dense.Lanes
}

// findThreat passes over a line's block if its bound shows that no outage takes it above its floor.
// Rounding never makes a smaller sum the larger, so that is certain. It uses the memory of t.
func (v *Survey) findThreat(t *threat, s *screening, g *group, counts func(*lane) bool) {
	*t = threat{lanes: t.lanes[:0], rows: t.rows[:0], blocks: t.blocks[:0]}
	for i := range g.lanes {
		if counts(&g.lanes[i]) {
			t.lanes, t.lostMW[i] = append(t.lanes, i), s.MW[g.outages[i]]
		}
	}
	if len(t.lanes) == 0 {
		return
	}
	mostMW, doubted := dense.Largest(t.lostMW[:]), t.rows
	sizeMW, floorMW := s.sizeMW[:len(g.bounds)], s.floorMW[:len(g.bounds)]
	for row, b := range g.bounds {
		if !(sizeMW[row]+float64(b.value()*mostMW) <= floorMW[row]) {
			doubted = append(doubted, row)
		}
	}
	t.rows = doubted[:0]
	order := v.inside.layout().lines
	for at, factors := range v.blocks(g, doubted) {
		if row := doubted[at]; t.exceeds(factors, s.MW[order[row]], floorMW[row]) {
			t.rows, t.blocks = append(t.rows, row), append(t.blocks, factors)
		}
	}
}

func (t *threat) exceeds(factors *dense.Lanes, flowMW, floorMW float64) bool {
	for i, factor := range factors {
		if math.Abs(flowMW+float64(factor*t.lostMW[i])) > floorMW {
			return true
		}
	}
	return false
}

// noteThreat takes the line of each row.
func (s *screening) noteThreat(t *threat, g *group, order []int) {
	for at, factors := range t.blocks {
		row := t.rows[at]
		l := order[row]
		w, flowMW := &s.lines[l], s.MW[l]
		for _, i := range t.lanes {
			if mw := flowMW + float64(factors[i]*t.lostMW[i]); math.Abs(mw) > w.floorMW && g.outages[i] != l {
				w.note(g.lanes[i].id, factors[i], mw)
				if g.bounds[row] == 0 { // the rest leave it alone too, and have higher numbers
					break
				}
			}
		}
		s.floorMW[row] = w.floorMW
	}
}

// Loading is a pair's flow over its rating, or 0 if it is no pair of this region.
func (v *Survey) Loading(f Flows, n Name) float64 {
	l, found := v.inside.line(n.Line)
	k, inner := v.inside.line(n.Outage)
	if !found || f.RatesMW[l] == 0 || n.Outage != 0 && (!inner || !v.screens(k)) {
		return 0
	}
	mw := f.MW[l]
	if inner {
		mw += v.factor(k, l) * f.MW[k]
	}
	return n.Side() * mw / f.RatesMW[l]
}

// Parts returns the lines whose flows make up one of the pairs that Screen finds, and what each counts for.
func (v *Survey) Parts(n Name) (lines []int, weights []float64) {
	l, _ := v.inside.line(n.Line)
	if k, inner := v.inside.line(n.Outage); inner {
		return []int{l, k}, []float64{n.Side(), n.Side() * v.factor(k, l)}
	}
	return []int{l}, []float64{n.Side()}
}

// Fullness is Loading with the line's overload added to its rating, so that every pair which binds has 1.
func (v *Survey) Fullness(f Flows, n Name) float64 {
	loading := v.Loading(f, n)
	if loading == 0 {
		return 0
	}
	l, _ := v.inside.line(n.Line)
	return loading / (1 + f.OverMW(n.Line)/f.RatesMW[l])
}

// Skips reports whether a pair is of two of the region's lines, and its outage is none that the region screens for.
func (v *Survey) Skips(n Name) bool {
	_, own := v.inside.line(n.Line)
	k, inner := v.inside.line(n.Outage)
	return own && inner && !v.screens(k)
}

// NearlyFull reports whether a pair is worth keeping for the next interval.
func (v *Survey) NearlyFull(f Flows, n Name) bool { return v.Loading(f, n) >= nearlyFull }

// Check sees that every line holds after the loss of any other line of the region, at the flows
// of unrounded outputs. The tolerance is a multiple of what the seal allows.
func (v *Survey) Check(f Flows, toleranceFactor float64) error {
	findings := v.breaches(f, isScreened)
	for i, found := range findings {
		findings[i].BreachMW -= toleranceFactor * v.refinedMW(f, found.Name)
	}
	return checkFindings(findings, toleranceFactor*signedMW)
}

// refinedMW is that of a pair which the survey has found.
func (v *Survey) refinedMW(f Flows, n Name) float64 {
	l, _ := v.inside.line(n.Line)
	k, inner := v.inside.line(n.Outage)
	if !inner {
		return 0
	}
	return refinedMW(v.factor(k, l), v.lane(k).blur(), f.MW[k])
}

// CheckRounded is Check for the outputs as they are published, and the outages that count as checked.
func (v *Survey) CheckRounded(f Flows, toleranceFactor float64) error {
	return checkFindings(v.breaches(f, isChecked), toleranceFactor*RoundedMW)
}

func checkFindings(findings []Finding, toleranceMW float64) error {
	for _, found := range findings {
		if !(found.BreachMW <= toleranceMW) {
			return fmt.Errorf("branch %d is %.3g MW over its emergency rating after the loss of branch %d", found.Line, found.BreachMW, found.Outage)
		}
	}
	return nil
}

// CheckExact is Check for the flows that were scheduled, finely enough to see a relaxation.
func (v *Survey) CheckExact(f Flows, toleranceFactor float64) error {
	for _, found := range v.breaches(f, isScreened) {
		l, _ := v.inside.line(found.Line)
		toleranceMW := exactToleranceMW(0, f.MW[l], 0)
		if k, inner := v.inside.line(found.Outage); inner {
			// A round states the factor by a sum in another order.
			factor, stated := v.factor(k, l), 0.0
			if lost := v.lane(k).branch; factor != 0 {
				stated = lost.lodf(v.through(v.lines[l], lost) + v.inside.coupling(k, l))
			}
			toleranceMW = exactToleranceMW(factor, f.MW[l], f.MW[k]) + 2*math.Abs((stated-factor)*f.MW[k]) + v.refinedMW(f, found.Name)
		}
		if !(found.BreachMW <= toleranceFactor*toleranceMW) {
			return fmt.Errorf("branch %d is %.3g MW over its relaxed emergency rating after the loss of branch %d", found.Line, found.BreachMW, found.Outage)
		}
	}
	return nil
}
