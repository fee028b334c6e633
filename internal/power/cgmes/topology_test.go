package cgmes_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/cgmestest"
	"tieline.dev/tieline/internal/power/cgmes"
	"tieline.dev/tieline/internal/power/grid"
)

// station adds to B a second bar, with a coupler and 30 MW of load, and a line M whose bay may choose either bar.
func station() *model {
	m := small(cgmestest.Version3)
	m.Nodes(400, "B2", "bay", "end")
	m.Busbar("bar 1", "B")
	m.Busbar("bar 2", "B2")
	m.Switch("coupler", "B", "B2")
	m.Load("E", "B2", 30)
	m.Line("N", "A", "B2", 40)
	m.Line("M", "A", "end", 40)
	m.Switch("breaker", "end", "bay")
	m.Switch("a selector", "bay", "B")
	m.Switch("b selector", "bay", "B2")
	m.Set("a selector", "Switch.open=true", "Switch.normalOpen=true")
	return m
}

func TestEachWayToOpenASwitchPartsItsBars(t *testing.T) {
	if r := read(t, station()); len(r.Buses) != 2 || len(r.Branches) != 3 || r.loadMW() != 130 {
		t.Errorf("with the coupler closed: %+v", r.Case)
	}
	for _, how := range [][2]string{{"coupler", "Switch.open=true"}, {"coupler", "Equipment.inService=false"}, {"coupler-2", "ACDCTerminal.connected=false"}} {
		m := station()
		m.Set(how[0], how[1])
		r := read(t, m)
		if r.bus("bar 1").LoadMW != 100 || r.bus("bar 2").LoadMW != 30 || r.branch("M").To != r.bus("bar 2").ID || len(r.Branches) != 3 {
			t.Errorf("with %v: %+v", how, r.Case)
		}
	}
}

func TestALineThatIsSwitchedOutStaysAtItsBusAndKeepsEveryNumber(t *testing.T) {
	m := station()
	m.Set("coupler", "Switch.open=true")
	before := read(t, m)
	for _, open := range []string{"breaker", "b selector"} {
		m.Set(open, "Switch.open=true")
		after, want := read(t, m), before.branch("M")
		if want.InService = false; after.branch("M") != want || !after.Names.Equal(&before.Names) {
			t.Errorf("with the %s open too, the line is %+v, and the buses are %v", open, after.branch("M"), after.Names.Buses)
		}
	}
}

func TestARetainedOrRatedSwitchIsABranch(t *testing.T) {
	m := station()
	m.Limit("rating", "CurrentLimit", "coupler-1", "patl", 1000)
	coupler := read(t, m).branch("coupler")
	near(t, "the coupler's limit", coupler.LimitMW, 692.820)
	if coupler.MWPerRad != grid.BreakerMWPerRad || !coupler.InService {
		t.Errorf("the coupler is %+v", coupler)
	}
	unrated := cgmes.Options{Ignored: []string{"switch-rating"}}
	if r := readFiles(t, unrated, m.Files()); len(r.Buses) != 2 {
		t.Errorf("without its rating, the buses are %v", r.Names.Buses)
	}
	m.Set("coupler", "Switch.retained=true", "Switch.open=true")
	if readFiles(t, unrated, m.Files()).branch("coupler").InService {
		t.Error("an open coupler is in service")
	}
}

func TestSwitchesCountAndNotAStaleTP(t *testing.T) {
	m := station()
	m.Set("coupler", "Switch.open=true")
	m.Add("TopologicalNode", "both")
	m.Set("B", "ConnectivityNode.TopologicalNode=#both")
	m.Set("B2", "ConnectivityNode.TopologicalNode=#both")
	r := read(t, m)
	near(t, "the second bar's load", r.bus("bar 2").LoadMW, 30)
	r.remarks("TP joins nodes that no closed switch does")
}

func TestTPJoinsNodesWhoseSwitchesWereNotExported(t *testing.T) {
	m := small(cgmestest.Version3)
	m.Nodes(400, "beside")
	m.Load("E", "beside", 30)
	m.Add("TopologicalNode", "both")
	m.Set("B", "ConnectivityNode.TopologicalNode=#both")
	m.Set("beside", "ConnectivityNode.TopologicalNode=#both")
	near(t, "the load", read(t, m).bus("B").LoadMW, 130)
}

func TestWhatIsCutOffTakesNoPart(t *testing.T) {
	m := small(cgmestest.NodeBreaker)
	m.Nodes(400, "plant", "village", "works")
	m.Unit("H", "plant", 50, 100)
	m.Line("to plant", "A", "plant", 1)
	m.Set("to plant-1", "ACDCTerminal.connected=false")
	m.Load("V", "village", 9)
	m.Line("to village", "B", "village", 1)
	m.Set("to village", "Equipment.inService=false")
	m.Load("W", "works", 5)
	m.Switch("to works", "B", "works")
	m.Set("to works", "Switch.open=true")
	m.Equipment("SeriesCompensator", "bypassed", []string{"B", "B"}, "SeriesCompensator.x=-5")
	r := read(t, m)
	if r.unit("H").InService || !r.unit("G").InService || r.loadMW() != 100 {
		t.Errorf("got %+v", r.Case)
	}
	r.remarks("taken to be off: SynchronousMachine “H”")
	r.remarks("left out: ConformLoad “V”")
	r.remarks("SeriesCompensator “bypassed”")
}

func TestABusKeepsItsKeyWhenItsOtherBarGetsMoreBays(t *testing.T) {
	m := small(cgmestest.Version3)
	m.Nodes(400, "B2")
	m.Busbar("main", "B")
	m.Busbar("reserve", "B2")
	m.Switch("coupler", "B", "B2")
	last := read(t, m)
	for _, name := range []string{"D1", "D2", "D3", "D4"} {
		m.Load(name, "B2", 1)
	}
	next := readFiles(t, cgmes.Options{Last: last.regions()[0]}, m.Files())
	if was, is := last.bus("B"), next.bus("B"); is.ID != was.ID || is.LoadMW != was.LoadMW+4 {
		t.Errorf("the bus was %+v, and is %+v", was, is)
	}
}
