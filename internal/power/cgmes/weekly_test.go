package cgmes_test

import (
	"fmt"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/cgmestest"
	"tieline.dev/tieline/internal/power/cgmes"
	"tieline.dev/tieline/internal/power/register"
	"tieline.dev/tieline/internal/power/schedule"
)

func TestTheNewPartOfABusIsNotBidALoadThatItsFeedStillCounts(t *testing.T) {
	m := small(cgmestest.Version3)
	m.Nodes(400, "B2")
	m.Busbar("main", "B")
	m.Busbar("reserve", "B2")
	m.Switch("coupler", "B", "B2")
	m.Load("D2", "B2", 7)
	m.Line("A-B2", "A", "B2", 10)
	last := read(t, m)
	m.Set("coupler", "Switch.open=true")
	next := readFiles(t, cgmes.Options{Last: last.regions()[0]}, m.Files())
	matched, err := register.Match(last.regions()[0], next.regions()[0], register.Options{From: 5})
	if err != nil || len(matched.Questions) > 0 {
		t.Fatal(err, matched.Questions)
	}
	whole, added := last.bus("B"), next.bus("B2")
	if whole.LoadMW != 107 || added.LoadMW != 7 {
		t.Fatalf("the whole bus was %+v, and its new part is %+v", whole, added)
	}
	fed, err := schedule.Parse(map[string][]byte{"loads.csv": fmt.Appendf(nil, "interval,bus,mw\n1,%d,%g\n", whole.ID, whole.LoadMW)}, matched.Region)
	if err != nil {
		t.Fatal(err)
	}
	if unfed := fed.Unfed(matched.Region, 5); !slices.Equal(unfed, []int{added.ID}) {
		t.Errorf("the buses that wait for a load are %v, and the new one is %d", unfed, added.ID)
	}
}
