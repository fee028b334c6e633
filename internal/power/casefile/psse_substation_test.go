package casefile_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
)

// Bus 2 has two bars. The first has line 1-2 and two loads, and the second has line 2-3 and a unit.
// The switches are the coupler, and the breakers of line 1-2, of the first load and of the unit.
func twoBars(open ...int) map[string]string {
	substation := "7,'S'\n1,'',2\n2,'',2\n3,'',2\n4,'',2\n5,'',2\n0\n"
	for i, nodes := range []string{"1,2", "1,3", "1,4", "2,5"} {
		substation += fmt.Sprintf("%s,'1','B%d',2,%s\n", nodes, i, map[bool]string{false: "1,1,0.001", true: "0,1,0.001,70"}[slices.Contains(open, i)])
	}
	return map[string]string{
		"load": "2,'1',1,,,50\n2,'2',1,,,7", "gen": "2,'1',<G>,1,,80,0", "branch": "1,2,'1',0,0.1\n3,2,'1',0,0.1",
		"substation": substation + "0\n2,3,'B',1,'1'\n2,4,'L','1'\n2,1,'L','2'\n2,2,'B',3,'1'\n2,5,'M','1'\n0",
	}
}

func TestSwitchesSayWhereEquipmentIsConnected(t *testing.T) {
	const split = 1_000_002_001
	for _, c := range []struct {
		open         []int
		line, unit   bool
		loadMW       float64
		secondBar    int
		remarksAbout string
	}{
		{nil, true, true, 57, 2, ""},
		{[]int{0}, true, true, 57, split, "2/2"},
		{[]int{1}, false, true, 57, 2, "branch 1-2-1"},
		{[]int{2}, true, true, 7, 2, "load 2-1"},
		{[]int{3}, true, false, 57, 2, "generator 2-1"},
	} {
		read := parseRaw(t, 35, twoBars(c.open...))
		checkRegions(t, read)
		first, second, unit := branchCalled(t, read, "1-2-1"), branchCalled(t, read, "3-2-1"), read.Gens[0]
		if first.InService != c.line || first.To != 2 || !second.InService || second.To != c.secondBar ||
			unit.InService != c.unit || unit.Bus != c.secondBar || unit.ID != 2001 || read.Buses[1].LoadMW != c.loadMW {
			t.Errorf("with %v open: %+v", c.open, read)
		}
		if remarks := strings.Join(read.Remarks, ""); (remarks == "") != (c.open == nil) || !strings.HasSuffix(remarks, c.remarksAbout) {
			t.Errorf("with %v open, the remarks are %q", c.open, remarks)
		}
	}
	read := parseRaw(t, 34, twoBars(0))
	if b := branchCalled(t, read, "B0"); b.InService || b.From != 2 || b.To != split || b.LimitMW != 70 || read.Buses[3].Beside != 2 || read.Buses[3].Area != 2 {
		t.Errorf("the open coupler is %+v, to %+v", b, read.Buses[3])
	}
}

func TestAClosedSwitchJoinsTwoBusesAndADeadNodeJoinsNothing(t *testing.T) {
	c := parseRaw(t, 35, map[string]string{"gen": "1,'1',<G>,1,,80,0",
		"substation": "1,'S'\n1,'',1\n2,'',2\n3,'',1,0\n0\n1,2,'1','Coupler',2,1\n1,3,'1','',2,1\n0\n1,3,'M','1'\n0"})
	if b := branchCalled(t, c, "Coupler"); !b.InService || b.From != 1 || b.To != 2 || c.Gens[0].InService {
		t.Errorf("the coupler is %+v, and the unit %+v", b, c.Gens[0])
	}
}

func TestOneWindingCanBeSwitchedOut(t *testing.T) {
	c := parseRaw(t, 35, map[string]string{"transformer": "2,1,3,'1',1,1,1,0,0,2,'T1',1\n0,0.1,,0,0.2,,0,0.35\n1\n1\n1",
		"substation": "1,'S'\n1,'',1\n2,'',1,0\n0\n0\n1,2,'3',3,2,'1'\n0"})
	var windings []int
	for w, want := range []bool{true, false, true} {
		b := branchCalled(t, c, fmt.Sprint("2-1-3-1/", w+1))
		if windings = append(windings, b.ID); b.InService != want {
			t.Errorf("winding %d is %+v", w+1, b)
		}
	}
	if slices.Sort(windings); len(c.Transformers) != 1 || !slices.Equal(c.Transformers[0].Branches, windings) || c.Transformers[0].Star != c.Buses[3].ID {
		t.Errorf("the transformers are %+v", c.Transformers)
	}
}

func TestSubstationsThatDoNotFitTheRestOfTheFileAreRefused(t *testing.T) {
	for want, change := range map[string][2]string{
		"generator 2-9 has this terminal, but is not in the file": {"'M','1'", "'M','9'"},
		"substation 7 has no node 6":                              {"2,5,'M'", "2,6,'M'"},
		"node 5 belongs to bus 2":                                 {"2,5,'M'", "1,5,'M'"},
		"the terminal of load 2-1 at bus 2 is listed twice":       {"'L','2'", "'L','1'"},
		`a terminal's type is "X"`:                                {"'M'", "'X'"},
	} {
		records := twoBars(3)
		records["substation"] = strings.Replace(records["substation"], change[0], change[1], 1)
		if _, err := casefile.ParseRaw("case.raw", rawFile(35, records), casefile.RawOptions{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
		if c, err := casefile.ParseRaw("case.raw", rawFile(35, records), casefile.RawOptions{Ignored: []string{"substation"}}); err != nil || !c.Gens[0].InService {
			t.Errorf("the substation cannot be ignored: %v", err)
		}
	}
}

func TestASplitBusKeepsItsNumberWhenAnotherBreakerOpens(t *testing.T) {
	nodes := []int{2, 3, 100, 101, 201}
	numbersWith := func(open ...int) map[string]int {
		var listed, switches, terminals string
		loads, lines := []string{"2,'A',1,,,1", "2,'B',1,,,1", "2,'C',1,,,1"}, []string{}
		for i, n := range nodes {
			listed += fmt.Sprintf("%d,'',2\n", n)
			switches += fmt.Sprintf("1,%d,'1','',2,%d\n", n, map[bool]int{false: 1}[slices.Contains(open, n)])
			terminals += fmt.Sprintf("2,%d,'L','%d'\n2,%[1]d,'B',1,'%[2]d'\n", n, i)
			loads, lines = append(loads, fmt.Sprintf("2,'%d',1,,,5", i)), append(lines, fmt.Sprintf("1,2,'%d',0,0.1", i))
		}
		terminals += "2,1,'L','A'\n2,1,'L','B'\n2,1,'L','C'\n"
		c := parseRaw(t, 35, map[string]string{"load": strings.Join(loads, "\n"), "branch": strings.Join(lines, "\n"),
			"substation": "7,'S'\n1,'',2\n" + listed + "0\n" + switches + "0\n" + terminals + "0"})
		numbers := map[string]int{}
		for _, n := range c.Names.Buses {
			numbers[n.Name] = n.ID
		}
		return numbers
	}
	together := numbersWith(nodes...)
	for _, n := range nodes {
		name := fmt.Sprint("2/", n)
		displaced := n == 100 // it asks for node 3's number
		if alone := numbersWith(n)[name]; together[name] == 0 || (alone != together[name]) != displaced {
			t.Errorf("%s has the number %d alone, and %d among %v", name, alone, together[name], together)
		}
	}
}

func TestARatingOnAClosedSwitchKeepsTheLoadsAndWhatIsCutOff(t *testing.T) {
	for _, open := range [][]int{nil, {0}, {1}, {2}, {3}, {0, 1}, {0, 3}} {
		records := twoBars(open...)
		plain := parseRaw(t, 35, records)
		records["substation"] = strings.ReplaceAll(records["substation"], ",1,1,0.001\n", ",1,1,0.001,70\n")
		rated := parseRaw(t, 35, records)
		checkRegions(t, rated)
		state := func(c *grid.Case) string {
			loadMW := 0.0
			for _, b := range c.Buses {
				loadMW += b.LoadMW
			}
			return fmt.Sprint(loadMW, c.Gens[0].InService, branchCalled(t, c, "1-2-1").InService, branchCalled(t, c, "3-2-1").InService)
		}
		if state(plain) != state(rated) {
			t.Errorf("with %v open: %s with no ratings, and %s with", open, state(plain), state(rated))
		}
		if open == nil && (len(rated.Branches) != 6 || branchCalled(t, rated, "B0").LimitMW != 70) {
			t.Errorf("the four switches should be branches: %+v", rated.Branches)
		}
	}
}

func TestTheBarsOfABusKeepTheirNumbersWhenTheirRatedCouplerOpens(t *testing.T) {
	loads := func(status int) (byBus string) {
		c := parseRaw(t, 35, map[string]string{
			"load": "2,'1',1,,,50", "gen": "2,'1',<G>,1,,80,0", "branch": "1,2,'1',0,0.1\n3,2,'1',0,0.1\n3,2,'2',0,0.1",
			"substation": fmt.Sprintf("7,'S'\n1,'',2\n2,'',2\n0\n1,2,'1','C',2,%d,1,0.001,70\n0\n", status) +
				"2,1,'B',1,'1'\n2,1,'L','1'\n2,2,'B',3,'1'\n2,2,'B',3,'2'\n2,2,'M','1'\n0",
		})
		for _, b := range c.Buses {
			byBus += fmt.Sprint(b.ID, ":", b.LoadMW, " ")
		}
		return byBus
	}
	if closed, open := loads(1), loads(0); closed != open {
		t.Errorf("closed, the loads are %s, and open %s", closed, open)
	}
}
