package model

import (
	"testing"

	"tieline.dev/tieline/internal/wire"
)

func TestOnlySaneEnergiesOfARegionsOwnGeneratorsAreValid(t *testing.T) {
	honest := func() *Outputs {
		return &Outputs{Gens: []Output{{3, -40}, {9, 0}}, Energies: []Energy{{3, 61.5}, {9, 0}}, AdderPerH: -1212.7}
	}
	var read Outputs
	if err := wire.Decode(wire.Encode(honest()), &read); err != nil || read.Validate() != nil || !read.Equal(honest()) {
		t.Fatalf("it reads back as %+v: %v", read, err)
	}
	for lie, tell := range map[string]func(*Outputs){
		"another's generator":   func(o *Outputs) { o.Energies[0].Gen = 4 },
		"one twice":             func(o *Outputs) { o.Energies[0].Gen = 9 },
		"too much":              func(o *Outputs) { o.Energies[0].MWh = 2e8 },
		"too fine":              func(o *Outputs) { o.Energies[0].MWh = 1e-7 },
		"too fine a cost":       func(o *Outputs) { o.AdderPerH = 1e-5 },
		"a cost, with no store": func(o *Outputs) { o.Energies = nil },
	} {
		o := honest()
		tell(o)
		if o.Validate() == nil || o.Equal(honest()) {
			t.Errorf("%s passes", lie)
		}
	}
}

func TestAStartsEnergyMustBeSaneAndOfAnEarlierInterval(t *testing.T) {
	starts := Starts{{Gen: 9, MW: 48}}
	if err := (StartEnergies{{9, 25, 4}}).Validate(starts, 5); err != nil {
		t.Error(err)
	}
	for _, bad := range []StartEnergies{{{8, 25, 4}}, {{9, 2e8, 4}}, {{9, 25, 0}}, {{9, 25, 5}}, {{9, 25, 4}, {9, 25, 4}}} {
		if bad.Validate(starts, 5) == nil {
			t.Errorf("%v is taken", bad)
		}
	}
}
