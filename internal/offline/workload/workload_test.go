package workload

import (
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// Buses 1 and 2 are region 2, bus 3 is region 7, and bus 4 is isolated.
var sample = map[string]string{
	"case.m": `mpc.baseMVA = 100;
mpc.bus = [1 3 10 0 0 0 0; 2 1 20 0 0 0 1; 3 1 30 0 0 0 1; 4 4 40 0 0 0 1];
mpc.gen = [1 0 0 0 0 1 100 1 200 0];
mpc.branch = [1 2 0 .1 0 0 0 0 0 0 1; 2 3 0 .1 0 0 0 0 0 0 1; 1 3 0 0 0 0 0 0 0 5 0];
mpc.gencost = [2 0 0 3 0 20 5];`,
	"regions.csv":     "bus,region\n1,2\n2,2\n3,7\n4,2\n",
	"loads.csv":       "\ufeffinterval, bus, mw\r\n3,1,13\r\n\r\n2,1,12\r\n2.0,\"3\", 32\r\n2,4,1\r\n",
	"offers.csv":      "interval,gen,pmin,pmax,c2,c1\n3,1,5,100,0.5,-2\n",
	"outages.csv":     "interval,branch,status\n2,2,0\n4,2,1\n",
	"coordinates.csv": "bus,x,y\n1,0.5,-2\n",
	"scenario.json":   sampleScenario,
}

// folder writes the sample with some files replaced, or left out if empty.
func folder(t *testing.T, replaced map[string]string) string {
	dir, files := t.TempDir(), maps.Clone(sample)
	maps.Copy(files, replaced)
	for name, text := range files {
		if text != "" {
			must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o666))
		}
	}
	return dir
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func load(t *testing.T, path string, opts Options) *Workload {
	t.Helper()
	w, err := Load(path, opts)
	must(t, err)
	return w
}

func same(t *testing.T, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestInputsAreCumulativeAndStayInTheirRegion(t *testing.T) {
	w, tieOut := load(t, folder(t, nil), Options{}), []grid.Outage{{Branch: 2}}
	same(t, w.Inputs(2, 1), grid.Inputs{})
	same(t, w.Inputs(2, 2), grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: 12}}, Outages: tieOut})
	same(t, w.Inputs(7, 3), grid.Inputs{Loads: []grid.Load{{Bus: 3, MW: 32}}, Outages: tieOut})
	last := w.Regions(4)[0]
	same(t, []any{last.Buses[0].LoadMW, last.Gens[0].C1, last.Ties[0].InService}, []any{13.0, -2.0, true})
	last.Buses[1].LoadMW = -1
	same(t, w.Base()[0].Buses, []grid.Bus{{ID: 1, LoadMW: 10}, {ID: 2, LoadMW: 20}})
}

func TestAWrittenWorkloadReadsBackTheSame(t *testing.T) {
	w, dir := load(t, folder(t, nil), Options{}), t.TempDir()
	must(t, w.Write(dir))
	again := load(t, dir, Options{})
	same(t, again.Scenario, w.Scenario)
	same(t, again.Coordinates, map[int]Point{1: {0.5, -2}})
	for n := range 5 {
		same(t, again.Regions(n), w.Regions(n))
	}
	must(t, New(w.Case, w.RegionOf).Write(dir))
	same(t, load(t, dir, Options{}).Regions(3), w.Base()) // no older file survives
}

func filesIn(dir string) map[string][]byte {
	files := map[string][]byte{}
	for _, name := range schedule.Files() {
		files[name], _ = os.ReadFile(filepath.Join(dir, name)) // any may be missing
	}
	return files
}

func TestARegionsOwnFolderHoldsNothingOfTheOthers(t *testing.T) {
	whole := folder(t, nil)
	w, dir := load(t, whole, Options{}), t.TempDir()
	r := w.Base()[1]
	must(t, w.Schedule.Only(r).Write(dir))
	own, err := schedule.Parse(filesIn(dir), r)
	must(t, err)
	same(t, own.Inputs(r, 3), w.Inputs(7, 3))
	if _, err := schedule.Parse(filesIn(whole), r); err == nil || !strings.Contains(err.Error(), "loads.csv:2: region 7 has no bus 1") {
		t.Errorf("got %v", err)
	}
}

func TestRegionsComeFromTheRightPlace(t *testing.T) {
	dir := folder(t, map[string]string{"ada.csv": "1,1\n2,1\n3,3\n"})
	ids := func(path string, opts Options) (ids []int) {
		opts.IgnoreFaults = true
		for _, r := range load(t, path, opts).Base() {
			ids = append(ids, r.ID)
		}
		return ids
	}
	same(t, ids(dir, Options{}), []int{2, 7})
	same(t, ids(dir, Options{Regions: 3}), []int{1, 2, 3})
	same(t, ids(dir, Options{RegionsFile: filepath.Join(dir, "ada.csv")}), []int{1, 3})
	same(t, ids(filepath.Join(dir, "case.m"), Options{}), []int{1, 2})
	if _, err := Load(dir, Options{Regions: 4}); err == nil {
		t.Error("three buses made four regions")
	}
}

func TestWithoutAScenarioEveryChangeIsPlayed(t *testing.T) {
	same(t, load(t, folder(t, map[string]string{"scenario.json": ""}), Options{}).Scenario, DefaultScenario(4))
}

func TestAFileThatCannotBeReadIsNotTakenForNone(t *testing.T) {
	dir := folder(t, map[string]string{"offers.csv": ""})
	must(t, os.Symlink("gone.csv", filepath.Join(dir, "offers.csv")))
	if _, err := Load(dir, Options{}); err == nil {
		t.Error("a dangling link was taken for no offers")
	}
}

func TestBadFilesNameTheirLine(t *testing.T) {
	const loads, offers, outages = "interval,bus,mw\n", "interval,gen,pmin,pmax,c2,c1\n", "interval,branch,status\n"
	for want, text := range map[string]string{
		"regions.csv:4: bus 3 has no region":          "bus,region\n1,2\n2,2\n",
		"regions.csv:2: the case has no bus 9":        "bus,region\n9,2\n",
		"regions.csv:3: bus 1 is already in region 2": "bus,region\n1,2\n1,7\n",
		"regions.csv:1: region is 0":                  "1,0\n",
		"loads.csv:1: the header lacks the column mw": "bus,interval,kw\n",
		"loads.csv:2: this line has 2 values":         loads + "2,1",
		"loads.csv:2: interval is 0":                  loads + "0,1,5",
		"loads.csv:2: bus is 1.5":                     loads + "1,1.5,5",
		`loads.csv:3: mw is "NaN"`:                    loads + "\n2,1,NaN",
		"loads.csv:2: bus 1: the load is 1e+20":       loads + "2,1,1e20",
		"loads.csv:2: the case has no bus 9":          loads + "2,9,5",
		"loads.csv:2: extraneous or missing":          loads + `2,1,"5`,
		"offers.csv:2: the case has no generator 2":   offers + "2,2,0,0,0,0",
		"offers.csv:2: generator 1: pmin 9 is above":  offers + "2,1,9,8,0,0",
		"offers.csv:2: generator 1: the cost is conc": offers + "2,1,0,8,-1,0",
		"outages.csv:2: the case has no branch 4":     outages + "2,4,0",
		"outages.csv:2: status is 2":                  outages + "2,1,2",
		"outages.csv:2: branch 3: it shifts the pha":  outages + "2,3,1",
		"coordinates.csv:2: the case has no bus 9":    "bus,x,y\n9,0,0",
	} {
		name, _, _ := strings.Cut(want, ":")
		if _, err := Load(folder(t, map[string]string{name: text}), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

// FuzzCSV checks that whatever Load accepts, Regions can apply.
func FuzzCSV(f *testing.F) {
	formats := []string{"loads.csv", "offers.csv", "outages.csv", "regions.csv", "coordinates.csv"}
	for i, file := range formats {
		f.Add(uint8(i), sample[file])
	}
	f.Fuzz(func(t *testing.T, which uint8, text string) {
		name := formats[int(which)%len(formats)]
		w, err := Load(folder(t, map[string]string{name: text}), Options{IgnoreFaults: true})
		if err != nil {
			return
		}
		for _, n := range []int{1, 2, 3, w.Schedule.Last()} {
			w.Regions(n)
		}
	})
}
