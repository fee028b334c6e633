package cgmes

import (
	"cmp"
	"math"
	"math/cmplx"
)

// A tap is what a tap changer does at its present step.
type tap struct {
	ratio            float64
	shiftDeg         float64 // by which the voltage at its terminal leads that inside
	xFactor, rFactor float64 // of the transformer's impedance
}

const degree = math.Pi / 180

// tapOf takes the reactance of the changer's own end, and that of the whole branch as seen from there.
func (b *builder) tapOf(o *object, endOhms, branchOhms float64) tap {
	step, neutral := b.state(o, tapStep), b.number(o, neutralStep, 0)
	low, high := b.need(o, lowStep), b.need(o, highStep)
	if step < min(low, high) || step > max(low, high) {
		b.fail(o, "it is at step %g, but has only steps %g to %g", step, low, high)
	}
	if o.class != "RatioTapChanger" && b.flag(o, tapControlled, false) {
		b.remark("these phase shifters regulate, but are held at their steps", o)
	}
	if table := b.ref(o, tapTable); table != nil {
		t, rows := b.tapInTable(table, step)
		if rows == 1 {
			return t
		} else if rows > 1 || !o.has(ratioIncrement) {
			b.fail(o, "its table has %d rows for step %g", rows, step)
		}
		b.remark("these have no row for their step in their table, so their stepVoltageIncrement counts", o)
	}
	b.need(o, neutralStep)
	t := tap{ratio: 1, xFactor: 1, rFactor: 1}
	steps, mostSteps := step-neutral, max(math.Abs(high-neutral), math.Abs(low-neutral))
	var swing func(steps float64) float64 // the reactance grows with its square
	switch o.class {
	case "RatioTapChanger":
		t.ratio += steps * b.need(o, ratioIncrement) / 100
		return t
	case "PhaseTapChangerLinear":
		perStep := b.need(o, angleIncrement)
		t.shiftDeg, swing = steps*perStep, func(n float64) float64 { return math.Sin(n * perStep * degree / 2) }
	case "PhaseTapChangerSymmetrical":
		perStep := b.need(o, boostIncrement) / 100
		t.shiftDeg, swing = 2*math.Atan(steps*perStep/2)/degree, func(n float64) float64 { return math.Sin(math.Atan(n * perStep / 2)) }
	case "PhaseTapChangerAsymmetrical":
		ratio, angle := cmplx.Polar(1 + cmplx.Rect(steps*b.need(o, boostIncrement)/100, b.need(o, connectionAngle)*degree))
		t.ratio, t.shiftDeg, swing = ratio, angle/degree, func(n float64) float64 { return n }
	default:
		b.fail(o, "it has no table, and no formula is known for its class")
		return t
	}
	// xMin may be 0, missing or stale, and CGMES then has the end's own x count. An end with none says nothing of xMax's base.
	least, whole := endOhms, branchOhms
	if endOhms == 0 {
		least = cmp.Or(max(0, b.number(o, leastReactance, 0)), branchOhms)
		whole = least
	}
	most := b.number(o, mostReactance, 0)
	if least > 0 && most > least && swing(mostSteps) != 0 {
		share := swing(steps) / swing(mostSteps)
		t.xFactor += (most - least) * share * share / whole
	}
	return t
}

// tapInTable also counts the different rows that a step has.
func (b *builder) tapInTable(table *object, step float64) (t tap, rows int) {
	for _, row := range b.childrenBy(rowTable, table) {
		if b.need(row, rowStep) != step {
			continue
		}
		found := tap{ratio: b.number(row, rowRatio, 1), shiftDeg: b.number(row, rowAngle, 0),
			xFactor: 1 + b.number(row, rowReactance, 0)/100, rFactor: 1 + b.number(row, rowResistance, 0)/100}
		if found != t {
			t, rows = found, rows+1
		}
	}
	return t, rows
}
