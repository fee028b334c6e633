package inputs_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

func TestAMistypedZoneOrProductIsTurnedAway(t *testing.T) {
	f := newFixture(t)
	withZones := func(zones ...[]int) {
		terms := TermsOf(f.Region(), 0)
		terms.Reserves = grid.ReserveRules{Products: []grid.Product{{Direction: grid.Up}}, Zones: zones}
		f.Amend(inputs.Outlook{Present: terms})
	}
	obliged := func(zone int, mw float64) grid.Inputs {
		o := grid.Obligation{Requirement: grid.Requirement{Zone: zone, Product: 1}, MW: mw}
		return grid.Inputs{Obligations: []grid.ObligationSetting{{Region: f.Region().ID, Obligation: o}}}
	}
	withZones([]int{1})
	f.Expect(f.Put(1, 0, obliged(7, 50)), inputs.ErrInvalid)
	f.Expect(f.Put(1, 0, obliged(7, 0)), nil)
	f.Expect(f.Put(1, 0, obliged(1, 50)), nil)
	f.Expect(f.WriteFile("reserves.csv", "interval,gen,product,mw,price\n1,1,2,10,5\n"), inputs.ErrInvalid)
	f.Expect(f.WriteFile("reserves.csv", "interval,gen,product,mw,price\n1,1,1,10,5\n"), nil)
	withZones()
	f.Expect(f.Put(1, 0, obliged(1, 50)), nil) // a repeat stays harmless
	f.Expect(f.Put(2, 0, obliged(1, 50)), inputs.ErrInvalid)
}
