package takeback

import (
	"maps"
	"math"
	"slices"
)

// A region allows each unit a small move that its price does not explain. A take-back that needs more is untilted, so that its
// prices do explain it: see model.TakeBack.

// findMagnified tries for a whole take-back that returns all that the tilt has drawn. That cannot be cut.
func (t *Taker) findMagnified() bool {
	t.untilted, t.causesMW, t.shiftMW = true, slices.Clone(t.wholeMW), make([]float64, len(t.movers))
	for n, v := range t.movers {
		if !v.AsGoodAsFlat() || t.format3 && !v.Flat() {
			t.causesMW[n] = t.drawnMW[n]
		}
	}
	t.lowerPrices(t.tilts())
	return len(t.hold(t.solve())) == 0 && t.untilt()
}

// findEvened tries for a take-back that evens shares which are far off. It holds and cuts as a plain one does.
func (t *Taker) findEvened() bool {
	if len(t.farOff()) == 0 {
		return false
	}
	wholeMW, unheld := slices.Clone(t.wholeMW), maps.Clone(t.unheld)
	t.findPlain()
	t.wholeMW, t.unheld, t.shiftMW = wholeMW, unheld, make([]float64, len(t.movers))
	return t.untilt()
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
// It reports whether the regions would accept that.
func (t *Taker) untilt() bool {
	prices := t.tilts()
	for n, v := range t.movers {
		if v.Flat() {
			mw, price := t.equations.Move(n)
			prices[n] += price + mw/v.BackSlope(v.TakenMW)
		}
	}
	t.lowerPrices(t.lowerPrices(prices))
	t.untilted = true
	if len(t.solve()) > 0 {
		return false
	}
	for n := range t.movers {
		if t.strays(n) {
			return false
		}
	}
	return true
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
