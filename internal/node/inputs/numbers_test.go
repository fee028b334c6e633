package inputs_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestAPlannedOutageNeverPassesToAnotherBranchWithItsNumber(t *testing.T) {
	named := func(names ...string) *grid.Region {
		r := TwoBuses()
		r.Lines = nil
		for i, name := range names {
			r.Lines = append(r.Lines, grid.Branch{ID: i + 1, From: 1, To: 2, InService: true, MWPerRad: 100})
			r.Names.Branches = append(r.Names.Branches, grid.Name{ID: i + 1, Name: name})
		}
		return r
	}
	rerouted := named("Spur")
	rerouted.Buses, rerouted.Lines[0].To = append(rerouted.Buses, grid.Bus{ID: 3}), 3
	for what, c := range map[string]struct {
		edited *grid.Region
		fits   bool
	}{
		"a new circuit before it": {named("New", "Coast"), false},
		"another in its place":    {rerouted, false},
		"a new circuit after it":  {named("Coast", "New"), true},
		"a new name":              {named("Shore"), true},
	} {
		f := newFixture(t)
		err := f.StartOn(named("Coast"), inputs.Rules{})
		f.Expect(err, nil)
		f.Expect(f.Put(9, 0, LineOut), nil)
		for range 2 {
			err = f.StartOn(c.edited, inputs.Rules{})
			if (err == nil) != c.fits || err != nil && !strings.Contains(err.Error(), "branch 1") {
				t.Errorf("%s: got %v", what, err)
			}
		}
	}
}
