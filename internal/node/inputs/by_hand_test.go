package inputs_test

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// owing has a region's file, and a CSV file for an interval, with an obligation for each product. A 0 is left out.
func owing(interval int, mws []float64) (*grid.Region, string) {
	r, text := TwoBuses(), "interval,region,zone,product,mw\n"
	for i, mw := range mws {
		if mw > 0 {
			r.Obligations = append(r.Obligations, obligation(0, i+1, mw).Obligations[0].Obligation)
			text += fmt.Sprintf("%d,7,0,%d,%v\n", interval, i+1, mw)
		}
	}
	return r, text
}

func TestAFileUnderTheProductsNewNumbersLosesNoFigureThatEqualsAnOldOne(t *testing.T) {
	three := []grid.Product{upward("regulation", 5), upward("spinning", 10), upward("standing", 30)}
	two := three[1:]
	for _, c := range []struct {
		from, to      []grid.Product
		before, after []float64
		want          string
	}{
		{two, three, []float64{30, 30}, []float64{10, 30, 30}, "map[1:10 2:30 3:30]"},
		{two, three, []float64{30, 30}, []float64{30, 30, 30}, "map[1:30 2:30 3:30]"},
		{two, three, []float64{30, 30}, []float64{0, 30, 30}, "map[2:30 3:30]"},
		{three, two, []float64{30, 30, 80}, []float64{30, 80}, "map[1:30 2:80]"},
		{three, two, []float64{30, 30, 30}, []float64{30, 30}, "map[1:30 2:30]"},
		// These are only trimmed, or have one new figure.
		{three, two, []float64{80, 20, 50}, []float64{0, 20, 50}, "map[1:20 2:50]"},
		{two, three, []float64{80, 20}, []float64{0, 20}, "map[3:20]"},
		{three, two, []float64{80, 20, 50}, []float64{80, 25, 50}, "map[2:25]"},
	} {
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
				default:
					a.Expect(a.WriteFile("obligations.csv", oldRows), nil)
					a.enrol(3, TwoBuses(), c.to...)
					if how == "past rows" {
						a.runTo(4)
					}
					a.Expect(a.WriteFile("obligations.csv", newRows), nil)
				}
				a.runTo(5)
				a.expectReserves(c.want + " map[]")
				a.Restart()
				a.expectReserves(c.want + " map[]")
			})
		}
	}
}
