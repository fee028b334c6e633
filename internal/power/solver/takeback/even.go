package takeback

import (
	"maps"
	"math"
	"slices"
)

// One region can have offers that cannot be evened, or a tilt that cannot be taken out of its prices. It is then passed
// over, so that it keeps no other region's offers off their shares. Its own stay as a plain take-back would leave them.

// eveningTries bounds how often more regions are passed over.
const eveningTries = 3

// findEvened tries for a take-back that evens shares which are far off. It holds and cuts as a plain one does.
func (t *Taker) findEvened() bool {
	defer func(wholeMW []float64) { t.wholeMW = wholeMW }(slices.Clone(t.wholeMW))
	for range eveningTries {
		far := t.farOff()
		if len(far) == 0 {
			return false
		}
		wholeMW, unheld := slices.Clone(t.wholeMW), maps.Clone(t.unheld)
		t.findPlain()
		t.wholeMW, t.unheld = wholeMW, unheld
		objectors := t.untiltPlain(nil)
		if len(objectors) == 0 {
			return true
		}
		objectors = t.cutShort(far)
		if len(objectors) == 0 {
			objectors = t.untiltPlain(t.levelFalls(far))
		}
		if len(objectors) == 0 {
			return true
		}
		if !t.passOver(objectors) {
			return false
		}
	}
	return false
}

// untiltPlain is untilt, for the take-back that findPlain last ended with.
func (t *Taker) untiltPlain(falls map[int]float64) (objectors []int) {
	if t.untilted {
		t.untilted = false
		t.solve()
	}
	t.shiftMW = make([]float64, len(t.movers))
	return t.untilt(falls)
}

// cutShort returns the inputs of those movers whose evening has been cut.
func (t *Taker) cutShort(movers []int) (inputs []int) {
	for _, n := range movers {
		if t.causesMW[n] != t.wholeMW[n] {
			inputs = append(inputs, t.movers[n].Input)
		}
	}
	return inputs
}

// levelFalls has the prices of the flat movers that are not far off fall as that of the one which is furthest.
// Prices that all fall alike change no shadow price, so no full line magnifies that.
func (t *Taker) levelFalls(far []int) map[int]float64 {
	furthest := far[0]
	for _, n := range far {
		if math.Abs(t.wholeMW[n]) > math.Abs(t.wholeMW[furthest]) {
			furthest = n
		}
	}
	falls, fall := map[int]float64{}, t.movers[furthest].TiltAt(t.movers[furthest].TakenMW+t.wholeMW[furthest])
	for n, v := range t.movers {
		if _, isFar := slices.BinarySearch(far, n); v.Flat() && !isFar {
			falls[n] = fall
		}
	}
	return falls
}

// passOver leaves some inputs' flat movers where they are, and reports whether any was to be evened.
func (t *Taker) passOver(inputs []int) (changed bool) {
	passed := map[int]bool{}
	for _, input := range inputs {
		passed[input] = true
	}
	for n, v := range t.movers {
		if v.Flat() && passed[v.Input] && t.wholeMW[n] != 0 {
			t.wholeMW[n], changed = 0, true
		}
	}
	return changed
}
