package folder

import (
	"os"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

func TestAWorkloadsFilesDateAnIntervalInWhichOnlyAnOfferChanges(t *testing.T) {
	r := &grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1, LoadMW: 10}}, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true}, {ID: 2, Bus: 1}}}
	whole, dir := new(schedule.Schedule), t.TempDir()
	whole.Add(1, grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: 11}}})
	whole.Add(2, grid.Inputs{Offers: []grid.Offer{{Gen: 1, Limits: &grid.Limits{MaxMW: 90}}, {Gen: 2, Limits: &grid.Limits{MaxMW: 80}}}})
	if err := ownSchedule(whole, r).Write(dir); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{
		"loads.csv":  "interval,bus,mw\n1,1,11\n2,1,11\n",
		"offers.csv": "interval,gen,pmin,pmax,c2,c1\n2,1,0,90,,\n2,2,0,80,,\n", // a unit that is off keeps its offer
	} {
		if got, _ := os.ReadFile(filepath.Join(dir, name)); string(got) != want {
			t.Errorf("%s is %q, want %q", name, got, want)
		}
	}
}
