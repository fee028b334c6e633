package inputs_test

import (
	"fmt"
	"testing"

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

func TestReserveFiguresGoWithTheirProductToItsNewNumber(t *testing.T) {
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
				a.expectReserves("map[1:11 2:22] map[2:5]")
				a.expectReserves("map[1:22] map[1:5]")
				a.runTo(12)
				a.Restart()
				a.Expect(a.WriteLoads("12,1,11\n"), nil)
				a.expectReserves("map[1:22] map[1:5]")
				a.Expect(a.Put(13, 0, obligation(0, 1, 33)), nil)
				a.expectReserves("map[1:33] map[1:5]")
				a.runTo(20)
				a.enrol(0, r, third, second)
				a.expectReserves("map[2:33] map[2:5]")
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

func TestInputsThatAreListedAndSentAgainStayWithTheirProduct(t *testing.T) {
	first, second := upward("regulation", 5), upward("spinning", 10)
	a, in := newAmended(t, TwoBuses(), first, second), obligation(0, 1, 11)
	in.Obligations = append(in.Obligations, obligation(0, 2, 22).Obligations...)
	a.Expect(a.Put(1, 0, in), nil)
	a.enrol(2, TwoBuses(), second)
	a.runTo(3)
	held, err := a.Held()
	a.Expect(err, nil)
	a.Expect(a.Put(3, 0, held[0].Inputs), nil)
	a.expectReserves("map[1:22] map[]")
}

func TestANewVaultKeepsTheRegionsOwnFiguresWithTheirProduct(t *testing.T) {
	r, _ := owing(1, []float64{80})
	a := newAmended(t, r, upward("spinning", 10))
	a.enrol(0, r, upward("regulation", 5), upward("spinning", 10))
	a.LoseUnwritten()
	a.Vault = new(Vault)
	a.Restart()
	a.expectReserves("map[2:80] map[]")
}
