package workload

import (
	"maps"
	"strings"
	"testing"
)

const storesHeader = "interval,gen,min_mwh,max_mwh,charge,discharge\n"

func withStore(t *testing.T, replaced map[string]string) string {
	files := map[string]string{
		"market.json": `{"ramp_minutes": 5}`, "curves.csv": "", "offers.csv": "interval,gen,pmin,pmax,c2,c1\n1,1,-60,60,0,0\n",
		"stores.csv": storesHeader + "2,1,10,50,0.9,0.8\n3,1,,40,,\n", "energy.csv": "interval,gen,mwh\n2,1,25\n",
		"worth.csv": "interval,gen,mwh,price\n2,1,10,80\n2,1,50,0\n",
	}
	maps.Copy(files, replaced)
	return folder(t, files)
}

func TestAStoreIsReadAndWrittenBack(t *testing.T) {
	w, dir := load(t, withStore(t, nil), Options{}), t.TempDir()
	must(t, w.Write(dir))
	for n := range 4 {
		same(t, load(t, dir, Options{}).Inputs(2, n+1), w.Inputs(2, n+1))
	}
	before, read, later := w.Regions(1)[0].Store(1), w.Regions(2)[0].Store(1), w.Regions(3)[0].Store(1)
	if before != nil || *read.ReadingMWh != 25 || later.ReadingMWh != nil || *later.MinMWh != 10 || *later.MaxMWh != 40 || len(later.Worth) != 2 {
		t.Errorf("it is %+v, %+v and then %+v", before, read, later)
	}
}

func TestABadStoreIsNamedWithItsLine(t *testing.T) {
	for _, c := range []struct{ file, text, want string }{
		{"stores.csv", storesHeader + "2,1,10,50,90,80\n", "stores.csv:2: generator 1: charge is 90, but must be an efficiency"},
		{"stores.csv", storesHeader + "2,1,10,50,0.9,\n", "stores.csv:2: generator 1: a store's first entry needs all"},
		{"stores.csv", storesHeader + "3,1,60,,,\n2,1,10,50,1,1\n", "stores.csv:2: generator 1: min_mwh 60 is above max_mwh 50"},
		{"stores.csv", storesHeader + "2,1,-1,50,1,1\n", "stores.csv:2: generator 1: min_mwh is -1"},
		{"stores.csv", storesHeader + "2,7,0,50,1,1\n", "stores.csv:2: the case has no generator 7"},
		{"stores.csv", storesHeader + "2,1,0,50,1,1\n2,1,0,50,1,1\n", "is given twice"},
		{"energy.csv", "interval,gen,mwh\n2,1,5\n1,1,5\n", "energy.csv:3: generator 1: it has a reading or a worth, but is not a store"},
		{"energy.csv", "interval,gen,mwh\n2,1,5\n2,1,5\n", "is given twice"},
		{"worth.csv", "interval,gen,mwh,price\n1,1,5,5\n", "worth.csv:2: generator 1: it has a reading or a worth"},
		{"worth.csv", "interval,gen,mwh,price\n2,1,5,5\n2,1,6,6\n", "worth.csv:3: generator 1: point 2 of its worth: the price rises"},
		{"worth.csv", "interval,gen,mwh,price\n2,1,5,5\n2,1,4,5\n", "worth.csv:3: generator 1: point 2 of its worth: mwh falls"},
		{"worth.csv", "interval,gen,mwh,price\n" + strings.Repeat("2,1,5,5\n", 31), "worth.csv:32: generator 1: its worth has 31 points"},
		{"curves.csv", "interval,gen,mw,price\n" + strings.Repeat("4,1,5,5\n", 31), "curves.csv:2: generator 1: its curve has 31 points"},
		{"offers.csv", "interval,gen,pmin,pmax,c2,c1\n4,1,5,60,,\n", "offers.csv:2: generator 1: its limits are 5 to 60 MW"},
		{"market.json", "{}", "market.json: a store needs the market's ramp_minutes"},
		{"market.json", `{"reserves": [{"direction": "up", "hold_minutes": -1}]}`, "its hold_minutes are -1"},
		{"market.json", `{"reserves": [{"direction": "up", "hold_minutes": 0}]}`, "its hold_minutes are 0"},
	} {
		if _, err := Load(withStore(t, map[string]string{c.file: c.text}), Options{}); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %s", err, c.want)
		}
	}
}
