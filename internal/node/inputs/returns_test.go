package inputs_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/power/grid"
)

// toBeLent has a plant with a curve and an outage, which is to pass to another region in interval 3.
func toBeLent(t *testing.T) *amended {
	a := newAmended(t, changed(plant))
	a.Expect(a.Put(1, 0, plantsNeeds), nil)
	a.Expect(a.Put(2, 0, grid.Inputs{Curves: plantsCurve.Curves, Outages: []grid.Outage{{Branch: 9}}}), nil)
	a.enrol(3, TwoBuses())
	return a
}

// callOff amends the pool with the file that 'pool recut' makes of the plant before it has gone.
func (a *amended) callOff(from uint64) {
	r := changed(plant)
	r.Register = grid.Register{Edition: "undone", Buses: grid.Entries{{ID: 50, Stays: true}},
		Gens: grid.Entries{{ID: 5, Stays: true}}, Branches: grid.Entries{{ID: 9, Stays: true}}}
	a.unmatched = true
	a.enrol(from, r)
}

func TestAUnitWhoseGoingIsCalledOffTooLateDoesNotReturnOnItsOldInputs(t *testing.T) {
	for name, until5 := range map[string]func(*amended){
		"amended late":   func(a *amended) { a.runTo(5); a.callOff(0) },
		"scheduled late": func(a *amended) { a.callOff(5); a.runTo(5) },
		"while its agent is away": func(a *amended) {
			a.Dispatch(1)
			a.Dispatch(2)
			a.open = 5
			a.callOff(5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := toBeLent(t)
			until5(a)
			a.ExpectLoads(5, false)
			a.Restart()
			a.ExpectLoads(5, false)
			a.expectWarning("the cost of interval 2 for generator 5 is from before a change of owner")
			a.Expect(a.Put(5, 0, plantsNeeds), nil)
			a.expectBid(`"pmax":77`, `!"price":900`, `!"branch":9`)

			a.unmatched = false
			a.enrol(0, changed(newLine, plant))
			a.expectBid(`"pmax":77`, `!"price":900`, `!"branch":9`)
		})
	}
}

func TestAUnitWhoseGoingIsCalledOffInTimeKeepsItsInputs(t *testing.T) {
	a := toBeLent(t)
	a.runTo(2)
	a.callOff(0)
	a.runTo(5)
	a.Restart()
	a.expectBid(`"price":900`, `"branch":9`)
}
