package workload

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// rawFolder is a workload of the deployment guide's RAW file, and these other files.
func rawFolder(t *testing.T, files map[string]string) string {
	data, err := os.ReadFile("../../../deploy/rehearsal.raw")
	must(t, err)
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "case.raw"), data, 0o666))
	for name, text := range files {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o666))
	}
	return dir
}

const rawOffers = "interval,gen,pmin,pmax,c2,c1\n1,101-1,0,300,0.01,18\n1,101002,0,150,0.02,24\n1,harbour,0,250,0.02,35\n"

func TestAWorkloadMayHaveARawCaseAndUseItsNames(t *testing.T) {
	files := map[string]string{
		"offers.csv":  rawOffers,
		"outages.csv": "interval,branch,status\n2,PORT COUPLER,0\n",
		"market.json": `{"contingencies": ["102-201-1"]}`,
		"regions.csv": "101,1\n102,5\n103,1\n104,1\n201,2\n202,2\n203,2\n301,2\n302,2\n303,2\n",
	}
	if err := load(t, rawFolder(t, files), Options{}).CheckPriced(); !errors.Is(err, grid.ErrUnpriced) {
		t.Errorf("with a unit that has no offer: %v", err)
	}
	files["curves.csv"] = "interval,gen,mw,price\n1,PLAINS (302-1),0,30\n"
	w := load(t, rawFolder(t, files), Options{})
	must(t, w.CheckPriced())
	same(t, w.Case.Names.Branches.Of(w.Market.Contingencies.Branches[0]), "RIDGE-PORT (102-201-1)")
	same(t, w.Case.Names.Branches.Of(w.Inputs(2, 2).Outages[0].Branch), "PORT COUPLER (201-202-@1)")
	same(t, len(w.Base()[2].Buses), 2) // bus 102, and the star point of its transformer

	for want, file := range map[string][2]string{
		`offers.csv:5: "DAM" could be generator 101001 or generator 101002`: {"offers.csv", rawOffers + "2,DAM,0,1,,\n"},
		"offers.csv:5: gen 101001 is given twice":                           {"offers.csv", rawOffers + "1,101001,0,1,,\n"},
		`no branch is called "1-2-3"`:                                       {"market.json", `{"contingencies": ["1-2-3"]}`},
		"has both case.m and case.raw":                                      {"case.m", ""},
	} {
		if _, err := Load(rawFolder(t, map[string]string{file[0]: file[1]}), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestCoordinatesOfBusesOutsideThePoolAreLeftOut(t *testing.T) {
	dir := rawFolder(t, map[string]string{"coordinates.csv": "bus,x,y\n101,1,2\n302,3,4\n"})
	w := load(t, dir, Options{Outside: []int{3}})
	if _, inPool := w.RegionOf[302]; inPool || len(w.Coordinates) != 1 || w.Coordinates[101] != (Point{1, 2}) {
		t.Errorf("the pool's buses are %v, and their places %v", w.RegionOf, w.Coordinates)
	}
}

func TestAnOutsideRegionsScheduleBecomesLoadsAtItsGateways(t *testing.T) {
	const interchange = "interval,network,export_mw\n"
	dir := rawFolder(t, map[string]string{
		"offers.csv":      rawOffers,
		"loads.csv":       "interval,bus,mw\n2,EAST GATE,160\n4,301,5\n",
		"interchange.csv": interchange + "3,3,70\n",
	})
	w := load(t, dir, Options{Outside: []int{3}})
	must(t, w.CheckPriced())
	// Of what unit 302-1 makes, 3/7 appears at bus 301, which is region 1's, and 4/7 at bus 303.
	for n, want := range map[int][2]float64{1: {0, 90}, 2: {0, 160}, 3: {0, 160}, 4: {5, 160}} {
		outputMW := want[0] + want[1] + 70*float64(n/3)
		for i, r := range w.Regions(n) {
			base := w.Base()[i]
			same(t, w.Schedule.Only(base).Inputs(base, n), w.Inputs(base.ID, n))
			gateway := r.Buses[slices.IndexFunc(r.Buses, func(b grid.Bus) bool { return b.ID == 301+2*i })]
			shiftMW := float64(1-2*i) * r.Branch(grid.FirstEquivalent).ShiftMW // which acts as a transfer from 301 to 303
			if gotMW, wantMW := gateway.LoadMW+gateway.ShuntMW+shiftMW, want[i]-outputMW*float64(3+i)/7; math.Abs(gotMW-wantMW) > 1e-9 {
				t.Errorf("in interval %d bus %d takes %g MW, not %g", n, gateway.ID, gotMW, wantMW)
			}
		}
	}
	for want, file := range map[string][2]string{
		"interval 2: outside network 3 is to export 500 MW":    {"interchange.csv", interchange + "2,3,500\n"},
		"interchange.csv:2: the case has no outside network 2": {"interchange.csv", interchange + "2,2,5\n"},
		"the equivalent of that network is fixed":              {"outages.csv", "interval,branch,status\n2,301-302-1,0\n"},
		"is outside the pool":                                  {"market.json", `{"contingencies": ["301-302-1"]}`},
	} {
		if _, err := Load(rawFolder(t, map[string]string{file[0]: file[1]}), Options{Outside: []int{3}}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAFoldersCaseMayBeRawxAndAnotherFormatIsNamed(t *testing.T) {
	const rawx = `{"network": {"caseid": {"fields": ["rev"], "data": [35]}, "bus": {"fields": ["ibus"], "data": [[1]]}}}`
	for name, want := range map[string]string{"case.rawx": "<nil>", "case.RAWX": "<nil>", "case.epc": "is a PSLF case"} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(rawx), 0o666))
		if _, err := Load(dir, Options{}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %s", name, err, want)
		}
	}
}

func TestAJSONFileMayHaveAMarkAndAWrongByteIsNamed(t *testing.T) {
	w := load(t, rawFolder(t, map[string]string{
		"market.json": "\ufeff" + `{"ramp_minutes": 5}`, "scenario.json": "\xff\xfe" + strings.Join(strings.Split(`{"intervals":3}`, ""), "\x00") + "\x00",
	}), Options{})
	same(t, []any{w.Market.RampMinutes, w.Scenario.Intervals}, []any{5.0, 3})
	_, err := Load(rawFolder(t, map[string]string{"market.json": "{\n\"reserves\": [{\"name\": \"r\xe9serve\"}]}"}), Options{})
	if !strings.Contains(fmt.Sprint(err), "market.json:2: this line has a byte that is not UTF-8") {
		t.Error(err)
	}
}
