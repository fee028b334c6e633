package workload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestSettingsThatCouldBeReadInTwoWaysAreRefused(t *testing.T) {
	for _, c := range []struct{ file, text, want string }{
		{"scenario.json", "{\"intervals\": 1,\n\"intervals\": 2}", `scenario.json:2: "intervals" is given twice`},
		{"scenario.json", `{"Intervals": 1}`, `no key called "Intervals"`},
		{"market.json", `{"reserves": [{"direction": "up", "direction": "down"}]}`, "given twice"},
		{"market.json", `{"named_contingencies": [{"name": "a", "gens": [2], "gens": [1]}]}`, "given twice"},
	} {
		if _, err := Load(folder(t, map[string]string{c.file: c.text}), Options{}); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %s", c.text, err, c.want)
		}
	}
}

func TestACasesUpwardReserveIsNotGivenToADownwardProduct(t *testing.T) {
	c := &grid.Case{Reserves: grid.CaseReserves{Zones: [][]int{{1}}, RequiredMW: []float64{10}}}
	_, err := readMarket(folder(t, map[string]string{"market.json": `{"reserves": [{"direction": "down"}]}`}), c)
	if err == nil || !strings.Contains(err.Error(), "list an upward product first") {
		t.Errorf("got %v", err)
	}
}

func TestAFileOfRegionsMayGiveBusesByName(t *testing.T) {
	c := &grid.Case{Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 7}}}, Names: grid.Names{Buses: grid.NameList{{ID: 7, Name: "Mill"}}}}
	regionOf, err := readRegions(filepath.Join(folder(t, map[string]string{"cut.csv": "Mill,2\n"}), "cut.csv"), c)
	must(t, err)
	same(t, regionOf, map[int]int{7: 2})
}

func TestOnlyARunsOwnPoolFileIsReplaced(t *testing.T) {
	dir := t.TempDir()
	for _, writesPool := range []bool{true, false, true, true} {
		f, err := NewResultFolder(dir)
		must(t, err)
		if writesPool {
			must(t, f.WritePool([]byte("a drill's")))
		}
	}
	must(t, os.WriteFile(filepath.Join(dir, poolFile), []byte("a real pool's"), 0o666))
	if _, err := NewResultFolder(dir); err == nil {
		t.Error("a drill would replace a real pool's file")
	}
}
