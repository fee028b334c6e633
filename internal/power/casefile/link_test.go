package casefile_test

import (
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
)

const linkedCase = `function mpc = linked
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1; 2 1 100 0 0 0 1; 3 4 0 0 0 0 1];
mpc.gen = [1 0 0 0 0 1 100 1 200 0];
mpc.branch = [1 2 0 0.1 0 0 0 0 0 0 1];
mpc.gencost = [2 0 0 2 10 0];
`

func TestMatpowersLinksAreReadWrittenAndDealtOut(t *testing.T) {
	text := linkedCase + `mpc.dcline = [
1 2 1 60 0 0 0 1 1 0 50 0 0 0 0 1 0.02
2 1 1 -5 0 0 0 1 1 -30 30 0 0 0 0 0.5 0
1 2 0 9 0 0 0 1 1 9 9 0 0 0 0 1 0
1 3 1 9 0 0 0 1 1 9 9 0 0 0 0 1 0];
mpc.dclinecost = [2 0 0 2 3 1; 2 0 0 2 0 0; 2 0 0 2 0 0; 2 0 0 2 0 0];`
	c := parse(t, text)
	want := []grid.CaseLink{
		{ID: 1, From: 1, To: 2, InService: true, MaxMW: 50, ScheduledMW: 50, Loss0MW: 1, Loss1: 0.02, C1: 3, C0: 1},
		{ID: 2, From: 2, To: 1, InService: true, MinMW: -29.5, MaxMW: 30, ScheduledMW: -5, Loss0MW: 0.5},
	}
	if !reflect.DeepEqual(c.Links[:2], want) || len(c.Links) != 4 {
		t.Errorf("the links are %+v", c.Links)
	}
	if again := parse(t, string(casefile.Format(c))); !reflect.DeepEqual(again, c) {
		t.Errorf("the written case has %+v", again.Links)
	}
	regions := c.Split(map[int]int{1: 1, 2: 2})
	dealt := []grid.Link{c.Links[0].Between(1, 2), c.Links[1].Between(2, 1), c.Links[2].Between(1, 2)} // the last ends at an isolated bus
	if !reflect.DeepEqual(regions[0].Links, dealt) || !reflect.DeepEqual(regions[1].Links, dealt) || len(c.Remarks) != 0 {
		t.Errorf("the regions have %+v and %+v, with the remarks %q", regions[0].Links, regions[1].Links, c.Remarks)
	}
	if without, err := casefile.ParseCase("case.m", []byte(text), "dcline"); err != nil || !reflect.DeepEqual(without, parse(t, linkedCase)) {
		t.Errorf("the links were not ignored: %v", err)
	}
}

func TestBadLinksNameTheirLine(t *testing.T) {
	for statement, want := range map[string]string{
		"mpc.dcline = [1 9 1 0 0 0 0 1 1 0 5 0 0 0 0 0 0];":     "bus 9 is not in",
		"mpc.dcline = [1 2 1 0 0 0 0 1 1 -5 5 0 0 0 0 0 0.51];": "may not run backwards",
		"mpc.dcline = [1 2 1 0 0 0 0 1 1 6 5 0 0 0 0 0 0];":     "is above max_mw",
		"mpc.dcline = [1 2 1 0 0 0 0 1 1 0 NaN 0 0 0 0 0 0];":   "max_mw is",
		"mpc.dcline = [1 2 1 0 0 0 0 1 1 0 5 0 0 0 0 -1 0];":    "LOSS0 is",
		"mpc.dcline = [1 2 1 0 0 0 0 1 1 0 5 0 0 0 0 0 1];":     "LOSS1 is",

		"mpc.dcline = [1 2 1];":           "needs at least 17",
		"mpc.dclinecost = [2 0 0 2 3 1];": "there are 0 links",
		"mpc.dcline(1, :) = [1 2 1];":     "by code",
		"if 1, mpc.dcline = [1 2 1]; end": "by code",
	} {
		_, err := casefile.ParseCase("case.m", []byte(linkedCase+statement))
		if err == nil || !strings.HasPrefix(err.Error(), "case.m:7: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", statement, err, want)
		}
	}
}

// Each link carries 1 kA through 10 ohms. A VSC converter then loses 1 MW, or its least of 2 MW.
func TestARawLinkTakesItsScheduleAndDeliversThatLessItsLosses(t *testing.T) {
	for _, c := range []struct {
		section, records string
		takenMW          [2]float64
	}{
		{"dc", "'L',1,10,510,500\n1\n2", [2]float64{510, -500}},
		{"dc", "'L',1,10,-500,500\n1\n2", [2]float64{510, -500}},
		{"dc", "'L',2,10,1000,500\n1\n2", [2]float64{510, -500}},
		{"dc", "'L',1,10,500,500,0,10\n2\n1", [2]float64{-490, 500}}, // the voltage is held at the rectifier
		{"dc", "'L',1,0,80,0\n1\n2", [2]float64{80, -80}},
		{"dc", "'L',0,10,510,500\n1\n2", [2]float64{}},
		{"vsc", "'L',1,10\n1,1,1,300,1,500,0.5\n2,2,1,288,1,500,0.5,2000", [2]float64{301, -288}},
		{"vsc", "'L',1,10\n1,2,1,-311,1,500,0.5\n2,1,1,300,1,500,0.5", [2]float64{311, -299}},
		{"vsc", "'L',1,10\n1,2,1,-100\n2,2,1,97", [2]float64{100, -97}},
		{"vsc", "'L',1,10\n1,0,1,300\n2,2,1,288", [2]float64{}},
	} {
		read := parseRaw(t, 33, map[string]string{c.section: c.records})
		takenMW := map[int]float64{}
		for _, l := range read.Split(nil)[0].Links {
			for side, mw := range l.InjectionsMW(l.MinMW) {
				if l.InService && l.MinMW == l.MaxMW {
					takenMW[l.Buses()[side]] -= mw
				}
			}
		}
		if len(read.Links) != 1 || !near(takenMW[1], c.takenMW[0]) || !near(takenMW[2], c.takenMW[1]) {
			t.Errorf("%q gives %+v", c.records, read.Links)
		}
	}
}

func TestALinkOutOfThePoolCountsOnceAtEachEnd(t *testing.T) {
	c := parseRaw(t, 33, map[string]string{"gen": "2,'1',<G>,1,,200,0", "load": "2,'1',1,,,100", "branch": "1,2,'1',0,0.1", "dc": "'L',1,0,80,0\n1\n2"})
	x, err := c.PutOutside(map[int]int{1: 1, 2: 2, 3: 1}, []int{2})
	if err != nil {
		t.Fatal(err)
	}
	if buses := x.Case.Split(x.RegionOf)[0].Buses; buses[0].ShuntMW != 80 || buses[1].LoadMW+buses[1].ShuntMW != 0 {
		t.Errorf("the pool has the buses %+v", buses)
	}
}

func TestALinkMayHaveNoLimits(t *testing.T) {
	c := parse(t, linkedCase+"mpc.dcline = [1 2 1 0 0 0 0 1 1 -Inf Inf 0 0 0 0 0 0];")
	if l := c.Links[0]; l.MinMW != -grid.MaxMW || l.MaxMW != grid.MaxMW {
		t.Errorf("the link is %+v", l)
	}
}
