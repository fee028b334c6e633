package cgmes_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/cgmestest"
	"tieline.dev/tieline/internal/power/cgmes"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
)

func member(region int, neighbours ...cgmes.Neighbour) cgmes.Options {
	return cgmes.Options{Region: region, Neighbours: neighbours}
}

func is(region int, name string) cgmes.Neighbour { return cgmes.Neighbour{Region: region, Name: name} }

func cut(t *testing.T, o cgmes.Options, models ...*model) *grid.Region {
	t.Helper()
	regions := readFiles(t, o, cgmestest.Together(models...)).regions()
	return regions[slices.IndexFunc(regions, func(r *grid.Region) bool { return r.ID == o.Region })]
}

func TestOperatorsWhoReadOnlyTheirOwnFilesCutWhatTheWholeModelHas(t *testing.T) {
	for _, style := range cgmestest.Styles {
		north, south, boundary := cgmestest.Pair(style)
		whole := read(t, north, south, boundary)
		own := []*grid.Region{cut(t, member(1, is(2, "tso-south")), north, boundary), cut(t, member(2, is(1, "X1"), is(1, "X2")), south, boundary)}
		if !reflect.DeepEqual(own, whole.regions()) || len(own[0].Ties) != 2 {
			t.Errorf("%s: apart they have\n%+v\n%+v\nand together %+v", style, own[0], own[1], whole.Case)
		}
		near(t, "the load", whole.loadMW(), 460) // only the injection at X3 is left
		near(t, "the load of the north alone", read(t, north, boundary).loadMW(), 111+22+60)
	}
}

func TestABusBranchModelMeetsANodeBreakerModel(t *testing.T) {
	north, _, boundary := cgmestest.Pair(cgmestest.NodeBreaker)
	boundary.Add("TopologicalNode", "X1 in TP", "TopologicalNode.boundaryPoint=true")
	boundary.Set("X1", "ConnectivityNode.TopologicalNode=#X1 in TP")
	south := cgmestest.New(cgmestest.BusBranch, "south")
	south.Nodes(380, "S")
	south.Line("half", "X1 in TP", "S", 19)
	ours, theirs := cut(t, member(1, is(2, "X1")), north, boundary), cut(t, member(2, is(1, "TSO-North")), south, boundary)
	if len(ours.Ties) != 1 || ours.Ties[0].Branch != theirs.Ties[0].Branch {
		t.Errorf("the ties are %+v and %+v", ours.Ties, theirs.Ties)
	}
	near(t, "a half at its own voltage", theirs.Lines[0].MWPerRad, 380*380/19)
}

func TestAHalfThatIsOpenLeavesTheTieAndNoInjection(t *testing.T) {
	north, south, boundary := cgmestest.Pair(cgmestest.Version3)
	north.Set("N1-X1-2", "ACDCTerminal.connected=false")
	north.Set("N2-X3-2", "ACDCTerminal.connected=false")
	r := read(t, north, south, boundary)
	if r.branch("N1-X1").InService || !r.branch("X1").InService || r.loadMW() != 400 {
		t.Errorf("got %+v", r.Case)
	}
}

func TestAPointMayEndInASwitchAndHaveManyLinesAndOperators(t *testing.T) {
	north, south, boundary := cgmestest.Pair(cgmestest.Version3)
	north.Line("second", "N2", "X1", 5)
	west := cgmestest.New(cgmestest.Version3, "west")
	west.Nodes(400, "W")
	west.Load("works", "W", 7)
	west.Switch("gate", "W", "X1")
	west.Injection("west-X1", "X1", -7)
	whole := read(t, north, south, west, boundary)
	own := cut(t, member(3, is(1, "X1"), is(2, "X1")), west, boundary)
	if !reflect.DeepEqual(own, whole.regions()[2]) || len(own.Ties) != 2 || len(own.Lines) != 1 || whole.loadMW() != 467 {
		t.Errorf("the west has %+v, of %+v", own, whole.Case)
	}
}

func TestTwoOperatorsUnderOneAuthorityAreOneRegionWithNoInjectionBetweenThem(t *testing.T) {
	north, south, boundary := cgmestest.Pair(cgmestest.Version3)
	r := readFiles(t, cgmes.Options{}, replace("south_EQ.xml", "south.example", "north.example")(cgmestest.Together(north, south, boundary)))
	if len(r.regions()) != 1 || r.loadMW() != 460 {
		t.Errorf("got %+v", r.Case)
	}
}

func TestTheTwoSidesOfADCLinkAreNotJoined(t *testing.T) {
	for style, mark := range map[cgmestest.Style][2]string{
		cgmestest.Version3: {"X2-point", "BoundaryPoint.isDirectCurrent=true"}, cgmestest.BusBranch: {"X2", "IdentifiedObject.description=HVDC North-South"},
	} {
		north, south, boundary := cgmestest.Pair(style)
		boundary.Set(mark[0], mark[1])
		if r := read(t, north, south, boundary); len(r.regions()[0].Ties) != 1 || r.loadMW() != 460+22-20 {
			t.Errorf("%s: got %+v", style, r.Case)
		}
	}
}

func TestAWrongBoundarySetOrNeighbourIsNamed(t *testing.T) {
	north, _, boundary := cgmestest.Pair(cgmestest.Version3)
	files := cgmestest.Together(north, boundary)
	refused(t, member(1, is(2, "TSO-Sud")), files, `"TSO-Sud"`, "The parties are TSO-Far, TSO-North, TSO-South")
	refused(t, member(1, is(1, "TSO-South")), files, "region 1 is the model's own")
	refused(t, member(1000), files, "from 1 to 999")
	other := cgmestest.New(cgmestest.Version3, "boundary")
	other.Point("X1", "TSO-North", "TSO-South")
	refused(t, member(1), cgmestest.Together(north, other), "(N2-X2): its Terminal.ConnectivityNode is X2, which no file defines", "boundary set")
	north.Add("ConnectivityNode", "X2", "IdentifiedObject.name=", "ConnectivityNode.TopologicalNode=#T") // only TP speaks of it
	north.Add("TopologicalNode", "T")
	refused(t, member(1), cgmestest.Together(north, other), "is X2, which no file defines")
	refused(t, member(1), boundary.Files(), "add its EQ file")
}

func TestTheNextModelKeepsItsNeighboursUnlessTheyAreTakenBack(t *testing.T) {
	north, south, boundary := cgmestest.Pair(cgmestest.Version3)
	first := cut(t, member(4, is(2, "TSO-South")), north, boundary)
	if next := cut(t, cgmes.Options{Region: 4, Last: first}, north, boundary); !reflect.DeepEqual(first, next) {
		t.Errorf("the next file is %+v", next)
	}
	next := cut(t, cgmes.Options{Region: 4, Last: first, Neighbours: []cgmes.Neighbour{is(0, "X2")}}, north, boundary)
	if len(next.Ties) != 1 {
		t.Errorf("the ties are %+v", next.Ties)
	}
	readFiles(t, cgmes.Options{Region: 4, Last: first}, cgmestest.Together(south, boundary)).remarks("another operator's files")
}

func TestNoFigureOrNumberDependsOnTheOrder(t *testing.T) {
	for _, style := range cgmestest.Styles {
		m := cgmestest.Large(style, "large", 20)
		first := read(t, m)
		m.Shuffle(1)
		if second := read(t, m); !reflect.DeepEqual(first.Case, second.Case) {
			t.Errorf("%s: shuffled, the model is another", style)
		}
	}
}

// rivals returns two mRIDs that ask for one number, of which the first gets it.
func rivals(t *testing.T) (string, string) {
	m := small(cgmestest.Version3)
	for i := range 2000 {
		m.Equipment("ExternalNetworkInjection", fmt.Sprint("u", i), []string{"A"})
	}
	names := read(t, m).MRIDs.Gens
	for i, n := range names[1:] {
		if before := names[i]; n.ID == before.ID+1 {
			alone := small(cgmestest.Version3)
			alone.Unit(n.Name, "A", 0, 1)
			if read(t, alone).unit(n.Name).ID == before.ID {
				return before.Name, n.Name
			}
		}
	}
	t.Fatal("no two mRIDs hash alike")
	return "", ""
}

func TestANewUnitThatHashesLikeAnOldOneTakesNeitherItsNumberNorAQuestion(t *testing.T) {
	winner, old := rivals(t)
	m := small(cgmestest.Version3)
	m.Unit(old, "A", 0, 1)
	first := cut(t, member(1), m)
	m.Unit(winner, "A", 0, 1)
	m.Set("L-1", "ACDCTerminal.sequenceNumber=3") // the line is turned round, and renamed
	m.Set("L", "IdentifiedObject.name=1-2-3")
	matched, err := register.Match(first, cut(t, member(1), m), register.Options{})
	if err != nil || len(matched.Questions) > 0 {
		t.Fatal(err, matched.Questions)
	}
	was, _ := first.Directory().Gen.Find(old)
	kept, _ := matched.Region.Directory().Gen.Find(old)
	added, _ := matched.Region.Directory().Gen.Find(winner)
	if kept != was || added == was || added/grid.RegionBlock != 1 || !slices.Equal(matched.Region.Lines, first.Lines) {
		t.Errorf("unit %d is now %d, the new one is %d, and the lines are %+v", was, kept, added, matched.Region.Lines)
	}
}
