package casefile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// slopeRounding is how far, in $/MWh, a slope of a piecewise linear cost may be below an
// earlier one. Cases print dollars to a few digits, so equal slopes come out slightly apart.
const slopeRounding = 1e-3

// readCosts ignores a second set of rows, which prices reactive power. A case with no
// costs at all leaves them to the operators' inputs.
func (p *parser) readCosts(gens []grid.Gen) error {
	costs := p.tables["gencost"]
	if costs == nil {
		for i := range gens {
			gens[i].Unpriced = true
		}
		return nil
	}
	if n := len(costs.rows); n != len(gens) && n != 2*len(gens) {
		return p.errorAt(costs.line, "%s.gencost has %d rows, but there are %d generators", p.result, n, len(gens))
	}
	columns := usualLength(costs.rows)
	for i := range gens {
		r := costs.rows[i]
		if err := cmp.Or(grid.About("generator", i+1, setCost(&gens[i], r.values, columns)), gens[i].Validate()); err != nil {
			return p.errorAt(r.line, "%w", err)
		}
	}
	return nil
}

// usualLength is the length that most rows have, and the shortest of those that tie.
func usualLength(rows []row) (usual int) {
	count := map[int]int{}
	for _, r := range rows {
		n := len(r.values)
		count[n]++
		if count[n] > count[usual] || count[n] == count[usual] && n < usual {
			usual = n
		}
	}
	return usual
}

// setCost lets a row be longer than its cost only by the zeros that pad it to the table's
// columns. Any other value there, such as a decimal comma makes, has shifted the rest.
func setCost(g *grid.Gen, v []float64, columns int) error {
	set, width, what := setPolynomial, 1, "coefficients"
	switch v[costModel] {
	case polynomialModel:
	case piecewiseLinearModel:
		set, width, what = setSteps, 2, "points"
	default:
		return fmt.Errorf("the cost model is %g, but must be 1 (piecewise linear) or 2 (a polynomial)", v[costModel])
	}
	if len(v) < costFirst || !isWhole(v[costCount], 0, float64((len(v)-costFirst)/width)) {
		return fmt.Errorf("the cost's row does not hold as many %s as its fourth column says", what)
	}
	end := costFirst + width*int(v[costCount])
	if len(v) > end && len(v) != columns || slices.ContainsFunc(v[end:], func(x float64) bool { return x != 0 }) {
		return fmt.Errorf("the cost's row has %d values, but its %g %s end at value %d: is there a comma for a decimal point?", len(v), v[costCount], what, end)
	}
	return set(g, v[costFirst:end])
}

func setPolynomial(g *grid.Gen, coefficients []float64) error {
	terms := append([]float64{0, 0, 0}, coefficients...)
	n := len(terms) - 3
	for _, c := range terms[:n] {
		if c != 0 {
			return errors.New("the cost must be a polynomial of degree 2 at most")
		}
	}
	g.C2, g.C1, g.C0 = terms[n], terms[n+1], terms[n+2]
	return nil
}

// setSteps takes pairs of MW and $/h. Each segment between them is one step of the curve.
func setSteps(g *grid.Gen, pairs []float64) error {
	if len(pairs) < 4 {
		return errors.New("a piecewise linear cost needs at least two points")
	}
	var steps grid.Curve
	price := math.Inf(-1)
	for i := 2; i < len(pairs); i += 2 {
		fromMW, toMW := pairs[i-2], pairs[i]
		slope := (pairs[i+1] - pairs[i-1]) / (toMW - fromMW)
		if !(toMW > fromMW) {
			return fmt.Errorf("point %d of the cost is at %g MW, but must be above the %g MW before it", i/2+1, toMW, fromMW)
		}
		if err := grid.Within(fmt.Sprint("the cost's slope up to point ", i/2+1), slope, grid.MaxPenalty); err != nil {
			return err
		}
		switch {
		case slope > price:
			price, steps = slope, append(steps, grid.Point{MW: fromMW, Price: slope}, grid.Point{MW: toMW, Price: slope})
		case price-slope < slopeRounding:
			steps[len(steps)-1].MW = toMW
		default:
			return fmt.Errorf("the cost is not convex: its slope falls from %g to %g $/MWh after point %d", price, slope, i/2)
		}
	}
	if len(steps) > grid.MaxCurvePoints {
		return fmt.Errorf("the cost has %d slopes, but may have at most %d", len(steps)/2, grid.MaxCurvePoints/2)
	}
	g.Curve = steps
	if err := steps.Validate(); err != nil {
		return err
	}
	g.C0 = pairs[1] - g.CostPerH(pairs[0])
	return nil
}

// costRow is g's row of gencost. Its curve, if any, must be of steps, as setSteps makes them.
func costRow(g grid.Gen) []float64 {
	if len(g.Curve) == 0 {
		return []float64{polynomialModel, 0, 0, 3, g.C2, g.C1, g.C0}
	}
	row := []float64{piecewiseLinearModel, 0, 0, 0}
	for i, p := range g.Curve {
		if i == 0 || p.MW > g.Curve[i-1].MW {
			row = append(row, p.MW, g.CostPerH(p.MW))
			row[costCount]++
		}
	}
	return row
}
