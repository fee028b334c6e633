package workload

import (
	"strings"
	"testing"
)

func TestAFileWhoseNameIsNearlyRightIsNotPassedOver(t *testing.T) {
	for name, right := range map[string]string{
		"Loads.csv": "loads.csv", "LOADS.CSV": "loads.csv", "load.csv": "loads.csv", "laods.csv": "loads.csv", "loads.csv ": "loads.csv",
		"ramps.csv.txt": "ramps.csv", "ramps.xlsx": "ramps.csv", "telemetry": "telemetry.csv", "markets.json": "market.json",
	} {
		if _, err := Load(folder(t, map[string]string{name: "x"}), Options{}); err == nil || !strings.Contains(err.Error(), name+" would not be read: name it "+right) {
			t.Errorf("%q: %v", name, err)
		}
	}
	for _, name := range []string{"expected.json", "README.md", "NOTICE", "case9.m", "loads.xlsx", "ramps.csv.old", "ramps.csv.tmp", "ramps.csv~", ".ramps.csv"} {
		load(t, folder(t, map[string]string{name: "x"}), Options{})
	}
}

func TestNothingMayBeGivenTwiceForOneInterval(t *testing.T) {
	for name, text := range map[string]string{
		"loads.csv":     "interval,bus,mw\n2,1,5\n3,1,5\n2,1,5\n",
		"offers.csv":    "interval,gen,pmin,pmax,c2,c1\n2,1,0,5,0,1\n3,1,0,5,,\n2,1,0,6,,\n",
		"ramps.csv":     "interval,gen,up,down\n2,1,1,1\n3,1,1,1\n2,1,2,2\n",
		"telemetry.csv": "interval,gen,mw\n2,1,5\n3,1,5\n2,1,6\n",
		"outages.csv":   "interval,branch,status\n2,1,0\n3,1,1\n2,1,1\n",
	} {
		_, err := Load(folder(t, map[string]string{name: text}), Options{})
		if err == nil || !strings.Contains(err.Error(), name+":4: ") || !strings.HasSuffix(err.Error(), " 1 is given twice, here and on line 2") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
