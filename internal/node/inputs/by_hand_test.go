package inputs_test

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

var (
	threeProducts = []grid.Product{regulation, spinning, upward("standing", 30)}
	twoProducts   = threeProducts[1:]
)

// A rewriting is of a file's obligations, when the products change.
type rewriting struct {
	from, to      []grid.Product
	before, after []float64
}

// play makes it in each kind of file. The last interval that covered the region is the one before that which is open.
func (c rewriting) play(t *testing.T, then func(*amended)) {
	for _, how := range []string{"region.json", "coming region.json", "past rows", "coming rows"} {
		t.Run(fmt.Sprint(how, c.before, c.after), func(t *testing.T) {
			interval := 1
			if how == "coming rows" {
				interval = 3
			}
			oldRegion, oldRows := owing(interval, c.before)
			newRegion, newRows := owing(interval, c.after)
			a := newAmended(t, TwoBuses(), c.from...)
			switch how {
			case "region.json":
				a.enrol(0, oldRegion, c.from...)
				a.enrol(0, oldRegion, c.to...)
				a.enrol(0, newRegion, c.to...)
			case "coming region.json":
				a.enrol(0, oldRegion, c.from...)
				a.enrol(3, newRegion, c.to...)
				a.runTo(3)
			default:
				a.Expect(a.WriteFile("obligations.csv", oldRows), nil)
				a.enrol(3, TwoBuses(), c.to...)
				if how == "past rows" {
					a.runTo(3)
				}
				a.Expect(a.WriteFile("obligations.csv", newRows), nil)
				a.runTo(3)
			}
			then(a)
		})
	}
}

func TestAFileThatMayOrMayNotBeUnderTheProductsNewNumbersIsNotBid(t *testing.T) {
	for _, c := range []rewriting{
		{twoProducts, threeProducts, []float64{30, 30}, []float64{10, 30, 30}},
		{twoProducts, threeProducts, []float64{30, 30}, []float64{30, 30, 30}},
		{twoProducts, threeProducts, []float64{30, 30}, []float64{0, 30, 30}},
		{threeProducts, twoProducts, []float64{30, 30, 30}, []float64{30, 30}},
		// These are only trimmed, or have one new figure.
		{threeProducts, twoProducts, []float64{80, 20, 50}, []float64{0, 20, 50}},
		{twoProducts, threeProducts, []float64{80, 20}, []float64{0, 20}},
		{threeProducts, twoProducts, []float64{80, 20, 50}, []float64{80, 25, 50}},
	} {
		c.play(t, func(a *amended) {
			covered := a.open - 1
			a.sitOutTo(5, covered)
			a.Restart()
			a.sitOutTo(6, covered)
		})
	}
}

func TestARenumberedFileLosesNoFigureThatEqualsADroppedProducts(t *testing.T) {
	rewriting{threeProducts, twoProducts, []float64{30, 30, 80}, []float64{30, 80}}.play(t, func(a *amended) {
		a.expectWarning("give those figures anew for zone 0 and product 1")
		a.Restart()
		a.sitOutTo(5, a.open-1)
		a.Expect(a.Put(5, 0, obligation(0, 1, 30)), nil)
		a.expectReserves("map[1:30 2:80] map[]")
	})
}

func TestAFileLosesNoFigureThatMovesToANumberWhichWasGivenUpEarlier(t *testing.T) {
	standing := threeProducts[2]
	for name, between := range map[string][]grid.Product{"dropped": {spinning}, "replaced": {spinning, standing}} {
		t.Run(name, func(t *testing.T) {
			_, oldRows := owing(1, []float64{30, 30})
			_, newRows := owing(1, []float64{0, 30})
			a := newAmended(t, TwoBuses(), spinning, regulation)
			a.Expect(a.WriteFile("obligations.csv", oldRows), nil)
			a.enrol(0, TwoBuses(), between...)
			a.expectReserves("map[1:30] map[]")
			a.enrol(0, TwoBuses(), standing, spinning)
			a.Expect(a.WriteFile("obligations.csv", newRows), nil)
			a.sitOutTo(4, 1)
			a.Expect(a.WriteFile("obligations.csv", newRows+"4,7,0,2,30\n"), nil)
			a.expectReserves("map[2:30] map[]")
		})
	}
}

func TestInputsThatAreListedAndSentAgainPassToNoOtherProduct(t *testing.T) {
	a := newAmended(t, TwoBuses(), spinning)
	a.Expect(a.Put(1, 0, obligation(0, 1, 22)), nil)
	a.enrol(2, TwoBuses(), regulation, spinning)
	a.runTo(2)
	held, err := a.Held()
	a.Expect(err, nil)
	a.Expect(a.Put(2, 0, held[0].Inputs), nil)
	a.sitOutTo(4, 1)
}
