package inputs_test

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestACurveThatSetsAUnitsLimitIsHeldToTheBoundOnCapacity(t *testing.T) {
	for name, send := range map[string]func(f *fixture, n uint64, mw float64) error{
		"requests": func(f *fixture, n uint64, mw float64) error {
			return f.Put(n, 0, grid.Inputs{Curves: []grid.OfferCurve{{Gen: 2, Points: grid.Curve{{MW: mw, Price: 9}}}}})
		},
		"files": func(f *fixture, n uint64, mw float64) error {
			return f.WriteFile("curves.csv", fmt.Sprintf("interval,gen,mw,price\n%d,2,%g,9\n", n, mw))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, r := newFixture(t), TwoBuses()
			r.Gens = append(r.Gens, grid.Gen{ID: 2, Bus: 2, InService: true, Unrated: true})
			f.Rules.MaxCapacityJumpMW = 20
			f.Expect(f.StartOn(r, f.Rules), nil)
			f.Expect(f.Put(3, 0, limitOf(1, 10)), nil)
			f.Expect(f.Put(1, 0, Load(1, 11)), nil)
			f.Expect(send(f, 2, 60), nil) // the first limit is no jump
			f.Dispatch(2)
			f.Expect(send(f, 3, 60000), inputs.ErrBeyondBound)
			f.Expect(send(f, 3, 60), nil) // though the planned derating is beyond the bound
			f.Dispatch(3)
			f.Expect(send(f, 4, 0.06), inputs.ErrBeyondBound)
			f.Expect(send(f, 4, 75), nil)
		})
	}
}
