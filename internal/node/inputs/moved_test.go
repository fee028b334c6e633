package inputs_test

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// expectReserves dispatches the open interval, and checks what the region owes and offers, by product.
func (a *amended) expectReserves(want string) {
	a.Helper()
	a.runTo(a.open + 1)
	data, owed, offered := a.Used(a.open-1), map[int]float64{}, map[int]float64{}
	for _, o := range data.Obligations {
		if o.MW > 0 {
			owed[o.Product] = o.MW
		}
	}
	for _, o := range data.Reserves {
		if o.MW > 0 {
			offered[o.Product] = o.MW
		}
	}
	if got := fmt.Sprint(owed, offered); got != want {
		a.Fatalf("interval %d has %s, want %s", a.open-1, got, want)
	}
}

func withReserves(r *grid.Region) {
	r.Obligations = []grid.Obligation{obligation(0, 1, 11).Obligations[0].Obligation, obligation(0, 2, 22).Obligations[0].Obligation}
	r.Reserves = []grid.ReserveOffer{{Gen: 1, Product: 2, MW: 5}}
}

func TestNoReserveFigureIsBidUnderANumberThatHasMovedUntilItIsGivenAgain(t *testing.T) {
	for name, give := range map[string]func(*amended) *grid.Region{
		"requests": func(a *amended) *grid.Region {
			in := obligation(0, 1, 11)
			in.Obligations = append(in.Obligations, obligation(0, 2, 22).Obligations...)
			in.Reserves = []grid.ReserveSetting{{Gen: 1, Product: 2, MW: new(5.0)}}
			a.Expect(a.Put(1, 0, in), nil)
			return TwoBuses()
		},
		"files": func(a *amended) *grid.Region {
			a.PlaceFile("reserves.csv", "interval,gen,product,mw,price\n1,1,2,5,\n")
			a.Expect(a.WriteFile("obligations.csv", "interval,region,zone,product,mw\n1,7,0,1,11\n1,7,0,2,22\n"), nil)
			return TwoBuses()
		},
		"region.json": func(*amended) *grid.Region { return changed(withReserves) },
	} {
		for _, names := range [][3]string{{"regulation", "spinning", "standing"}, {}} {
			t.Run(fmt.Sprint(name, names), func(t *testing.T) {
				first, second, third := upward(names[0], 5), upward(names[1], 10), upward(names[2], 30)
				a := newAmended(t, TwoBuses(), first, second)
				r := give(a)
				a.enrol(0, r, first, second)
				a.enrol(2, r, second)
				a.expectWarning("would sit out interval 2")
				a.expectReserves("map[1:11 2:22] map[2:5]")
				a.sitOutTo(12, 1)
				a.Restart()
				a.Expect(a.Put(12, 0, obligation(0, 1, 33)), nil)
				a.sitOutTo(13, 1)
				a.Expect(a.Put(13, 0, grid.Inputs{Reserves: []grid.ReserveSetting{{Gen: 1, Product: 1, MW: new(5.0), Price: new(0.0)}}}), nil)
				a.runTo(20)
				a.expectReserves("map[1:33] map[1:5]")
				a.enrol(0, r, third, second)
				a.sitOutTo(22, 20)
			})
		}
	}
}

func TestANewProductDoesNotTakeADroppedOnesFiguresInTheRegionsFile(t *testing.T) {
	r, first, down := changed(withReserves), upward("regulation", 5), grid.Product{Name: "down", Direction: "down"}
	a := newAmended(t, r, first, upward("spinning", 10))
	a.runTo(2)
	a.enrol(0, r, first, down)
	a.expectReserves("map[1:11] map[]")
	a.expectWarning("the obligations in region.json for zone 0 and product 2")

	edited := r.Clone()
	edited.Obligations[1].MW = 7
	a.enrol(0, edited, first, down)
	a.expectReserves("map[1:11 2:7] map[]")
}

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

var spinning, regulation = upward("spinning", 10), upward("regulation", 5)

func TestARegionThatAnswersBeforeAMoveMissesNoInterval(t *testing.T) {
	a := newAmended(t, TwoBuses(), regulation, spinning)
	a.Expect(a.Put(1, 0, obligation(0, 2, 22)), nil)
	a.enrol(3, TwoBuses(), spinning)
	a.Expect(a.Put(3, 0, obligation(0, 1, 22)), nil)
	a.expectWarning("")
	a.runTo(9)
	a.expectReserves("map[1:22] map[]")
}

func TestNoLaterChangeHasAnOldFigureReadUnderTheNewNumbers(t *testing.T) {
	r, rows := owing(1, []float64{80})
	for name, play := range map[string]func(*amended){
		"another row is removed": func(a *amended) {
			a.enrol(0, TwoBuses(), spinning, regulation)
			a.Expect(a.WriteFile("obligations.csv", rows+"1,7,0,2,5\n"), nil)
			a.enrol(0, TwoBuses(), regulation, spinning)
			a.Expect(a.WriteFile("obligations.csv", rows), nil)
		},
		"it was written while the agent was down": func(a *amended) {
			a.Flush()
			a.Restore(nil)
			a.PlaceFile("obligations.csv", rows)
			a.enrol(0, TwoBuses(), regulation, spinning)
			a.Restart()
		},
		"the agent was down, and is upgraded": func(a *amended) {
			a.Expect(a.Put(1, 0, obligation(0, 1, 80)), nil)
			a.Flush()
			a.Restore(nil)
			a.enrol(0, TwoBuses(), regulation, spinning)
			a.upgrade(nil)
		},
		"it is changed in an enrolled file": func(a *amended) {
			a.enrol(0, r, spinning)
			a.enrol(0, r, regulation, spinning)
			next, _ := owing(1, []float64{90})
			newLine(next)
			a.enrol(0, next, regulation, spinning)
		},
		"its unit gets another number": func(a *amended) {
			a.enrol(0, changed(namedUnit(6, 1, "Gas")), spinning)
			a.Expect(a.WriteFile("reserves.csv", "interval,gen,product,mw,price\n1,Gas,1,9,1\n"), nil)
			a.enrol(0, changed(namedUnit(6, 1, "Gas")), regulation, spinning)
			a.enrol(0, changed(namedUnit(7, 1, "Gas")), regulation, spinning)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAmended(t, TwoBuses(), spinning)
			play(a)
			a.sitOutTo(2, 0)
		})
	}
}

func TestNoAmendmentMayGiveAReserveNumberAnotherMeaning(t *testing.T) {
	of := func(products ...grid.Product) grid.ReserveRules { return grid.ReserveRules{Products: products} }
	zoned := func(zones ...[]int) grid.ReserveRules { return grid.ReserveRules{Zones: zones} }
	slow := upward("slow", 30)
	for allowed, histories := range map[bool][][]grid.ReserveRules{
		true: {
			{of(), of(spinning)}, {of(spinning), of(spinning, slow)}, {of(spinning, slow), of(spinning)},
			{of(spinning, slow), of(), of(spinning, slow)}, {of(spinning), of(upward("spin", 10))},
			{of(spinning), of(upward("spinning", 15))}, {zoned([]int{1, 2}), zoned([]int{2, 3}, []int{4})},
			{of(spinning, slow), of(slow), of(slow)}, // which an older program let through
		},
		false: {
			{of(spinning), of(regulation, spinning)}, {of(spinning, slow), of(slow)}, {of(spinning), of(slow)},
			{of(spinning, slow), of(spinning), of(spinning, regulation)}, {of(upward("", 5), upward("", 10)), of(upward("", 10))},
			{zoned([]int{1, 2}, []int{2, 3}), zoned([]int{2, 3})},
		},
	} {
		for _, h := range histories {
			if err := inputs.CheckReserveNumbers(h[:len(h)-1], h[len(h)-1]); (err == nil) != allowed {
				t.Errorf("%+v: %v", h, err)
			}
		}
	}
}
