package takeback

import (
	"math"
	"slices"
)

// A region allows each unit a small move that its price does not explain. A take-back that needs more is untilted, so that its
// prices do explain it: see model.TakeBack.

// findMagnified tries for a whole take-back that returns all that the tilt has drawn. That cannot be cut.
func (t *Taker) findMagnified() bool {
	t.untilted, t.causesMW, t.shiftMW = true, slices.Clone(t.wholeMW), make([]float64, len(t.movers))
	for n, v := range t.movers {
		if !v.AsGoodAsFlat() {
			t.causesMW[n] = t.drawnMW[n]
		}
	}
	t.lowerPrices(t.tilts())
	return len(t.hold(t.solve())) == 0 && len(t.untilt(nil)) == 0
}

// farOff lists the movers that are to be evened by more than a plain take-back may.
func (t *Taker) farOff() (list []int) {
	for n, v := range t.movers {
		if v.Flat() && math.Abs(t.wholeMW[n]) > v.EvenMW(v.TakenMW) {
			list = append(list, n)
		}
	}
	return list
}

// movesFar reports whether the last Solve has a move that an untilted take-back can make only with its tilted prices.
func (t *Taker) movesFar() bool {
	for n, v := range t.movers {
		mw, _ := t.equations.Move(n)
		if _, mostMW := v.MayMoveMW(v.TakenMW, 0, true); math.Abs(mw) > Tolerance*mostMW {
			return true
		}
	}
	return false
}

// untilt keeps the moves of the last Solve, and has each flat mover's price fall by the tilt at which it ends.
// Those in falls have their prices fall by so much instead. It returns the inputs that would not accept that.
func (t *Taker) untilt(falls map[int]float64) (objectors []int) {
	prices := t.tilts()
	for n, v := range t.movers {
		mw, price := t.equations.Move(n)
		if fall, set := falls[n]; set {
			prices[n] = price + fall
		} else if v.Flat() {
			prices[n] += price + mw/v.BackSlope(v.TakenMW)
		}
	}
	t.lowerPrices(t.lowerPrices(prices))
	t.untilted = true
	for _, b := range t.solve() {
		objectors = append(objectors, t.equations.Owner(b.Figure))
	}
	for n, v := range t.movers {
		if t.strays(n) {
			objectors = append(objectors, v.Input)
		}
	}
	return objectors
}

// lowerPrices adds the shift that comes nearest to lowering the flat movers' prices by so much, and returns what is left.
// The rising offers hold a little back.
func (t *Taker) lowerPrices(by []float64) (left []float64) {
	movesMW := t.equations.Discount(by)
	for n, slope := range t.slopes() {
		t.shiftMW[n] += float64(slope*by[n]) - movesMW[n]
	}
	return t.flatPrices(movesMW)
}

func (t *Taker) tilts() []float64 {
	tilts := make([]float64, len(t.movers))
	for n, v := range t.movers {
		tilts[n] = v.TiltAt(v.TakenMW)
	}
	return tilts
}

// flatPrices returns the changes of price that would move the flat movers by so much, and zero for the others.
func (t *Taker) flatPrices(movesMW []float64) []float64 {
	prices := make([]float64, len(t.movers))
	for n, v := range t.movers {
		if v.Flat() {
			prices[n] = movesMW[n] / v.BackSlope(v.TakenMW)
		}
	}
	return prices
}
