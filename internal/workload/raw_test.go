package workload

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/grid"
)

// rawFolder is a workload of the deployment guide's RAW file, and these other files.
func rawFolder(t *testing.T, files map[string]string) string {
	data, err := os.ReadFile("../../deploy/rehearsal.raw")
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
