package workload

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

const (
	ratingsHeader    = "interval,branch,rate_a,rate_c\n"
	interfacesHeader = "interval,interface,min_mw,max_mw\n"
)

// Branch 1 is a line of region 2, and branch 2 its tie to region 7.
var interfaceCase = sample["case.m"] + "\nmpc.if.map = [5 1; 1 -2; 1 1; 1 1];\nmpc.if.lims = [1 -15 25];\n"

func TestRatingsAndInterfaceLimitsStayUntilTheyAreReplaced(t *testing.T) {
	w, dir := load(t, folder(t, map[string]string{
		"case.m":         interfaceCase,
		"market.json":    `{"contingencies": [2, 1, 2]}`,
		"ratings.csv":    ratingsHeader + "3,2,,0\n2,2,40,50\n3,1,7,9\n",
		"interfaces.csv": interfacesHeader + "3,1,30,\n2,1,,Inf\n4,1,-Inf,0\n",
	}), Options{}), t.TempDir()
	must(t, w.Write(dir))
	none := grid.NoBound()
	for _, w := range []*Workload{w, load(t, dir, Options{})} {
		same(t, w.Market, grid.Market{Contingencies: grid.Contingencies{Branches: []int{1, 2}},
			Interfaces: []grid.Interface{{ID: 1, Branches: []int{-2, 1, 1}}, {ID: 5, Branches: []int{1}}}})
		for n, want := range map[int]struct {
			tie, line    [2]float64
			minMW, maxMW grid.Bound
		}{
			1: {minMW: -15, maxMW: 25},
			2: {tie: [2]float64{40, 50}, minMW: -15, maxMW: none},
			3: {[2]float64{40, 0}, [2]float64{7, 9}, 30, none},
			4: {[2]float64{40, 0}, [2]float64{7, 9}, -none, 0},
		} {
			regions := w.Regions(n)
			for i, r := range regions {
				same(t, [2]float64{r.Branch(2).LimitMW, r.Branch(2).EmergencyMW}, want.tie)
				same(t, [2]grid.Bound{r.Interfaces[0].MinMW, r.Interfaces[0].MaxMW}, [2]grid.Bound{want.minMW, want.maxMW})
				base := w.Base()[i]
				same(t, w.Schedule.Only(base).Inputs(base, n), w.Inputs(base.ID, n))
			}
			same(t, [2]float64{regions[0].Branch(1).LimitMW, regions[0].Branch(1).EmergencyMW}, want.line)
			same(t, regions[0].Interfaces[1], grid.Interface{ID: 5, Branches: []int{1}}.Unlimited())
			same(t, regions[1].Interfaces[0].Branches, []int{-2})
		}
	}
}

func TestBadRatingsAndInterfacesNameTheirLine(t *testing.T) {
	base := sample["case.m"] + "\n"
	for want, text := range map[string]string{
		"ratings.csv:2: the case has no branch 4":                        ratingsHeader + "1,4,5,5\n",
		"ratings.csv:3: branch 1: rate_c is -5 MW":                       ratingsHeader + "1,1,5,\n2,1,,-5\n",
		`ratings.csv:2: rate_a is "Inf"`:                                 ratingsHeader + "1,1,Inf,\n",
		`ratings.csv:2: branch is ""`:                                    ratingsHeader + "1,,1,1\n",
		"interfaces.csv:2: the case has no interface 2":                  interfacesHeader + "1,2,0,1\n",
		"interfaces.csv:2: interface 1: min_mw 2 is above max_mw 1":      interfacesHeader + "1,1,2,1\n",
		"interfaces.csv:2: interface 1: min_mw 26 is above max_mw 25":    interfacesHeader + "1,1,26,\n",
		"interfaces.csv:2: interface 5: min_mw 9 is above max_mw 8":      interfacesHeader + "3,5,9,\n2,5,,8\n",
		"interfaces.csv:2: interface 1: min_mw is +Inf":                  interfacesHeader + "1,1,Inf,Inf\n",
		`interfaces.csv:2: max_mw is "NaN"`:                              interfacesHeader + "1,1,,NaN\n",
		"case.m:6: interface 1: the case has no branch 4":                base + "mpc.if.map = [1 -4];",
		"case.m:7: interface 2 has limits, but no row in the map":        base + "mpc.if.map = [1 1];\nmpc.if.lims = [2 0 1];",
		"case.m:7: interface 1: min_mw 1 is above max_mw 0":              base + "mpc.if.map = [1 1];\nmpc.if.lims = [1 1 0];",
		"case.m:7: interface 1 is given limits twice":                    base + "mpc.if.map = [1 1];\nmpc.if.lims = [1 0 1; 1 0 2];",
		"case.m:7: mpc.if.map is computed":                               base + "mpc.if.map = [1 1];\nmpc.if.map(1, 2) = 2;",
		"case.m:6: mpc.if is computed":                                   base + "mpc.if = struct('map', [1 1]);",
		"market.json:1: contingencies: the case has no branch 4":         `{"contingencies": [4, 1]}`,
		"market.json:1: contingencies must be branch numbers from 1":     `{"contingencies": [0]}`,
		`market.json:1: contingencies is "some", but must be "all" or a`: `{"contingencies": "some"}`,
	} {
		file, _, _ := strings.Cut(want, ":")
		files := map[string]string{"case.m": interfaceCase}
		files[file] = text
		if _, err := Load(folder(t, files), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAnInterfaceWhoseBranchesTakeNoPartKeepsItsLimits(t *testing.T) {
	text := strings.Replace(sample["case.m"], "1 3 0 0 0 0 0 0 0 5 0]", "3 4 0 .1 0 0 0 0 0 0 1]", 1) + "\nmpc.if.map = [1 3];\nmpc.if.lims = [1 2 3];"
	w := load(t, folder(t, map[string]string{"case.m": text}), Options{})
	same(t, w.Regions(1)[0].Under(w.Market, nil).Interfaces, []grid.LimitedInterface{{Interface: grid.Interface{ID: 1}, MinMW: 2, MaxMW: 3}})
}
