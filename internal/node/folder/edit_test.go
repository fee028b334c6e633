package folder

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestAnEditIsCarriedToTheSameEquipmentAsFarAsItFits(t *testing.T) {
	was := &grid.Region{
		ID: 1, Buses: []grid.Bus{{ID: 1}, {ID: 2}},
		Gens:     []grid.Gen{{ID: 1, Bus: 1, MaxMW: 100}, {ID: 2, Bus: 1, MaxMW: 100}},
		Lines:    []grid.Branch{{ID: 1, From: 1, To: 2, MWPerRad: 100}},
		Reserves: []grid.ReserveOffer{{Gen: 1, Product: 1, MW: 5}},
	}
	coming := was.Clone() // a new first row has moved the units' numbers
	coming.Gens = []grid.Gen{{ID: 1, Bus: 2, MaxMW: 100}, {ID: 2, Bus: 1, MaxMW: 100}, {ID: 3, Bus: 1, MaxMW: 100, C2: 1}}
	coming.Reserves[0].Gen = 2

	is := was.Clone()
	is.Gens[0].MinMW, is.Gens[0].MaxMW, is.Gens[1].MaxMW, is.Gens[1].C1 = 150, 200, 50, 9
	is.Lines[0].ShiftMW, is.Lines[0].LimitMW = -30, 70
	is.Reserves = []grid.ReserveOffer{{Gen: 2, Product: 1, MW: 7}}
	is.Obligations = []grid.Obligation{{Requirement: grid.Requirement{Product: 1}, MW: 3}}

	want := coming.Clone()
	want.Gens[1].MinMW, want.Gens[1].MaxMW, want.Gens[2].MaxMW, want.Lines[0].LimitMW = 150, 200, 50, 70
	want.Reserves, want.Obligations = []grid.ReserveOffer{{Gen: 3, Product: 1, MW: 7}}, is.Obligations

	carried, path := Edit{was, is}.CarryTo(&RegionVersion{Region: coming}, nil), filepath.Join(t.TempDir(), RegionFile)
	if err := os.WriteFile(path, carried.Text, private); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadRegion(path); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v (%v), want %+v", got, err, want)
	}
	if left := []string{"cost of generator 2", "shift_mw of branch 1"}; !slices.Equal(carried.Left, left) {
		t.Errorf("it leaves %q, want %q", carried.Left, left)
	}
}

func TestAnEditThatAddsOrRemovesAnInterfaceIsCarriedOrNamed(t *testing.T) {
	without := &grid.Region{
		ID: 1, Buses: []grid.Bus{{ID: 1}, {ID: 2}}, Lines: []grid.Branch{{ID: 1, From: 1, To: 2, MWPerRad: 100}},
	}
	with, renumbered := without.Clone(), without.Clone()
	with.Interfaces = make([]grid.LimitedInterface, 1)
	with.Interfaces[0].ID, with.Interfaces[0].Branches = 5, []int{-1}
	renumbered.Lines[0].ID = 2

	for _, e := range []Edit{{without, with}, {with, without}} {
		got := e.CarryTo(&RegionVersion{Region: e.Was}, nil)
		if len(got.Region.Interfaces) != len(e.Is.Interfaces) || got.Left != nil {
			t.Errorf("got %+v and left %q, want %+v", got.Region.Interfaces, got.Left, e.Is.Interfaces)
		}
	}
	got := Edit{without, with}.CarryTo(&RegionVersion{Region: renumbered}, nil)
	if got.Left != nil || !slices.Equal(got.Region.Interfaces[0].Branches, []int{-2}) {
		t.Errorf("got %+v and left %q of an interface whose branch has another number", got.Region.Interfaces, got.Left)
	}
	renumbered.Lines = nil
	if got := (Edit{without, with}).CarryTo(&RegionVersion{Region: renumbered}, nil); !slices.Equal(got.Left, []string{"interface 5"}) {
		t.Errorf("it leaves %q of an interface whose branch has gone", got.Left)
	}
}
