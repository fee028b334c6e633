package casefile_test

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
)

const plainCase = gridtest.FourBuses

// wildCase says the same as plainCase, in every way that real files do.
const wildCase = `% mpc.bus = [ 1 2 3 ];  it's a comment, with an accent: é
function [s] = four()
%{
s.baseMVA = 1;
%{
%}
s.gen = [];
%}
s.version = "2"; s.baseMVA=1e2
s.bus_name = {
	'50% ] of ''it'''; "a ; b";
};
s.areas = [1 30]'; s.notes.zones = [1 1 ...
	1];
s.bus = [30, 3, 1e1, NaN, 1., 0, 1, 1.05 ; 10,1,+90,0,0,0,1,1 % a note ]
	20 1 5d1... the row goes on
	0 0 0 2 1   # as Octave has it

	40 4 70 0 0 0 2 1];
s.gencost = [2 0 0 4 0 .01 20 5; 2 0 0 2 -3 7; 2 0 0 1 9
	1 0 0 2 0 0 1 1; 2 0 0 0; 2 0 0 0];
s.gen = [
	30 0 0 Inf -Inf 1 100 1 200 10
	20 0 0 0 0 1 100 -1 80 0
	40 0 0 0 0 1 100 1 80 0
]
s.branch = [
	30 10 0 0.1 0 120 0 0 0 0 1;
	10 20 0 -0.25 0 Inf 0 0 2 90 1;
	30 20 0 0 0 40 0 0 0 0 0;
	20 40 0 0 0 40 0 0 0 0 1;
];
end`

func parse(t *testing.T, text string) *grid.Case {
	t.Helper()
	c, err := casefile.ParseCase("case.m", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

var twoRegions = map[int]int{10: 1, 30: 1, 20: 5, 40: 5}

func TestACaseIsSplitByTheDCModelsRules(t *testing.T) {
	ties := func(neighbour int) []grid.Tie {
		return []grid.Tie{
			{Branch: grid.Branch{ID: 2, From: 10, To: 20, InService: true, MWPerRad: -200, ShiftMW: 100 * math.Pi}, Neighbour: neighbour},
			{Branch: grid.Branch{ID: 3, From: 30, To: 20, MWPerRad: grid.BreakerMWPerRad, LimitMW: 40, EmergencyMW: 40}, Neighbour: neighbour}}
	}
	want := []*grid.Region{{
		ID: 1, Buses: []grid.Bus{{ID: 10, LoadMW: 90}, {ID: 30, LoadMW: 10, ShuntMW: 1}},
		Gens:  []grid.Gen{{ID: 1, Bus: 30, InService: true, MinMW: 10, MaxMW: 200, C2: 0.01, C1: 20, C0: 5}},
		Lines: []grid.Branch{{ID: 1, From: 30, To: 10, InService: true, MWPerRad: 1000, LimitMW: 120, EmergencyMW: 120}}, Ties: ties(5),
	}, {
		ID: 5, Buses: []grid.Bus{{ID: 20, LoadMW: 50}}, Gens: []grid.Gen{{ID: 2, Bus: 20, MaxMW: 80, C1: -3, C0: 7}}, Ties: ties(1),
	}}
	for i, got := range parse(t, plainCase).Split(twoRegions) {
		if !reflect.DeepEqual(got, want[i]) {
			t.Errorf("got %+v\nwant %+v", got, want[i])
		}
	}
}

func TestSyntaxDoesNotChangeTheGrid(t *testing.T) {
	for _, newline := range []string{"\n", "\r\n", "\r"} {
		if got, want := parse(t, strings.ReplaceAll(wildCase, "\n", newline)), parse(t, plainCase); !reflect.DeepEqual(got, want) {
			t.Errorf("with %q: got %+v\nwant %+v", newline, got, want)
		}
	}
}

func TestUnlimitedAndRetiredGeneratorsAreAccepted(t *testing.T) {
	gens := parse(t, strings.NewReplacer("1 200 10", "1 Inf 10", "0 80 0;", "0 0 30;").Replace(plainCase)).Gens
	if gens[0].MaxMW != grid.MaxMW || gens[1].MinMW != 0 {
		t.Errorf("got %+v", gens)
	}
}

func TestBadCasesNameTheirLine(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"mpc = four", "[baseMVA, bus] = four", "1: this is a MATPOWER version 1"},
		{"'2'", "'1'", "2: only MATPOWER version 2"},
		{"= 100", "= 0", "3: baseMVA must be one positive"},
		{"= 100", "= 50/3", "3: mpc.baseMVA must be given as plain"},
		{"10 1 90", "10 1 NaN", "6: bus 10: the load is NaN"},
		{"10 1 90", "10 1 9O", `6: "9O" in mpc.bus is not a number`},
		{"10 1 90", "10 1 90 - 1", `6: "-" in mpc.bus`},
		{"10 1 90", "10 1 90 0", "6: this row of mpc.bus has 8 columns"},
		{"10 1 90", "30 1 90", "6: bus 30 is listed twice"},
		{"10 1 90", "10.5 1 90", "6: the bus number 10.5"},
		{"10 1 90", "10 7 90", "6: bus 10: the type"},
		{"2;\n];", "2;\n]';", "4: mpc.bus is computed"},
		{"2;\n];", "2;\n", `10: "mpc.gen" in mpc.bus`},
		{"1 200 10", "1 200", "11: this row of mpc.gen has 9 columns"},
		{"1 200 10", "1 5 10", "11: generator 1: pmin 10 is above pmax 5"},
		{"1 200 10", "1 NaN 10", "11: generator 1: pmax is NaN"},
		{"1 200 10", "NaN 200 10", "11: generator 1: the status is NaN"},
		{"20 0 0 0 0", "21 0 0 0 0", "12: generator 2: bus 21 is not in"},
		{"30 10 0 0.1", "30 11 0 0.1", "16: branch 1: bus 11 is not in"},
		{"30 10 0 0.1", "30 30 0 0.1", "16: branch 1: both its ends"},
		{"10 20 0 -0.25", "10 20 0 0", "17: branch 2: it shifts the phase but has next to no reactance"},
		{"30 10 0 0.1", "30 10 0 Inf", "16: branch 1: the reactance is +Inf"},
		{"0 120", "0 -120", "16: branch 1: the limit is -120"},
		{"0 120", "0 NaN", "16: branch 1: the limit is NaN"},
		{"\t2 0 0 1 9 0 0;\n", "", "21: mpc.gencost has 2 rows"},
		{"3 0.01", "3 -0.01", "22: generator 1: the cost is concave"},
		{"3 0.01", "4 1 0.01", "22: generator 1: the cost must be a polynomial of degree 2"},
		{"3 0.01", "4 0.01", "22: generator 1: the cost's row"},
		{"2 0 0 3", "1 0 0 3", "22: generator 1: the cost's row does not hold as many points"},
		{"mpc.branch", "mpc.line", "26: the file ends without mpc.branch"},
		{"9 0 0;\n];", "9 0 0;\n];\nmpc.bus(:, 3) = 0;", "26: mpc.bus is computed"},
		{"9 0 0;\n];", "9 0 0;\n];\nmpc = scale_load(2, mpc);", "26: mpc is computed"},
		{"9 0 0;\n];", "9 0 0;\n];\nif 1, mpc.gen(1, 9) = 0; end", "26: mpc.gen is computed"},
		{"9 0 0;\n];", "9 0 0;\n];\nmpc.gen = [];", "26: mpc.gen is computed"},
		{"9 0 0;\n];", "9 0 0;\n];\nmpc.names = {", "26: a bracket that opens here"},
	} {
		_, err := casefile.ParseCase("case.m", []byte(strings.Replace(plainCase, c.old, c.new, 1)))
		if err == nil || !strings.HasPrefix(err.Error(), "case.m:"+c.want) {
			t.Errorf("%q: got %v, want %s", c.new, err, c.want)
		}
	}
}

// A case that is cut off just before its costs is a whole case without costs. It has the
// whole grid, and cannot be dispatched until it is given some.
func TestATruncatedCaseIsNeverDispatched(t *testing.T) {
	whole, _ := casefile.ParseCase("case.m", []byte(plainCase))
	for n := range strings.LastIndex(plainCase, "]") + 1 {
		c, err := casefile.ParseCase("case.m", []byte(plainCase[:n]))
		if err == nil && (!slices.Equal(c.Buses, whole.Buses) || !slices.Equal(c.Branches, whole.Branches) ||
			len(c.Gens) != len(whole.Gens) || c.Split(nil)[0].CheckPriced() == nil) {
			t.Errorf("the first %d bytes were accepted", n)
		}
	}
}

func FuzzParseCase(f *testing.F) {
	f.Add([]byte(plainCase))
	f.Add([]byte(wildCase))
	f.Add(casefile.Format(gridtest.Random(1, 12, 3).Case))
	located := regexp.MustCompile(`^case\.m:[1-9][0-9]*: [^\n]+$`)
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := casefile.ParseCase("case.m", data)
		if err != nil {
			if !located.MatchString(err.Error()) {
				t.Fatalf("the error %q is not one line that says where", err)
			}
			return
		}
		regionOf := map[int]int{}
		for _, b := range c.Buses {
			regionOf[b.ID] = b.Area + 1
		}
		for _, r := range c.Split(regionOf) {
			if err := r.Validate(); err != nil {
				t.Fatal(err)
			}
		}
		again := parse(t, string(casefile.Format(c)))
		again.References = c.References // the writer chooses its own
		if !reflect.DeepEqual(again, c) {
			t.Fatalf("wrote %+v\nread back %+v", c, again)
		}
	})
}

func TestACaseIsNeverReadAsAnotherGrid(t *testing.T) {
	for _, table := range []string{"branchdc", "convdc", "dcbranch", "dcconv", "switch"} {
		for statement, harmless := range map[string]bool{
			"mpc.%s = [10 20 1];":           false,
			"mpc.%s = [\n10 20 1;\n];":      false,
			"mpc.%s(1, :) = [10 20 1];":     false,
			"links = 1; mpc.%s = links;":    false,
			"if 1, mpc.%s = [10 20 1]; end": false,
			"mpc.%s = [];":                  true,
			"mpc.%s = [\n%% 10 20 1;\n];":   true,
			"%% mpc.%s = [10 20 1];":        true,
			"mpc.%s_name = {'a'};":          true,
		} {
			text := []byte(plainCase + fmt.Sprintf(statement, table))
			_, err := casefile.ParseCase("case.m", text, "another")
			var unmodelled *casefile.UnmodelledError
			if harmless && err != nil || !harmless && !(errors.As(err, &unmodelled) && unmodelled.Table == table) {
				t.Errorf("%q of %s: got %v", statement, table, err)
			}
			if c, err := casefile.ParseCase("case.m", text, table); err != nil || !reflect.DeepEqual(c, parse(t, plainCase)) {
				t.Errorf("%q of %s was not ignored: %v", statement, table, err)
			}
		}
	}
}

func TestCodeThatCouldChangeACaseIsNeverPassedOver(t *testing.T) {
	const costs = "mpc.gencost = ["
	for text, harmless := range map[string]bool{
		plainCase + "if 1, mpc = scale_load(2, mpc); end":                           false,
		plainCase + "[mpc, ok] = runpf(mpc);":                                       false,
		plainCase + "k = 2, mpc(1).bus(:, 3) = 0;":                                  false,
		plainCase + "if 1, mpc.('bus')(:, 3) = 0; end":                              false,
		plainCase + "eval('mpc.bus(:, 3) = 0;');":                                   false,
		plainCase + "load winter.mat":                                               false,
		plainCase + "winter_loads;":                                                 false,
		strings.Replace(plainCase, costs, "if 0\n"+costs, 1) + "end":                false,
		strings.Replace(plainCase, costs, "return\n"+costs, 1):                      false,
		strings.Replace(plainCase, costs, "function mpc = old(mpc)\n"+costs, 1):     false,
		strings.Replace(plainCase, "mpc.version", "mpc = case9;\nmpc.version", 1):   false,
		strings.Replace(plainCase, "mpc.version", "mpc = struct();mpc.version", 1):  true,
		plainCase + "define_constants;\nload = sum(mpc.bus(:, PD));\nreturn\nend\n": true,
	} {
		if _, err := casefile.ParseCase("case.m", []byte(text)); (err == nil) != harmless {
			t.Errorf("got %v for\n%s", err, text)
		}
	}
}

func TestATableOfTooManyRowsIsRefusedBeforeItFillsTheMemory(t *testing.T) {
	_, err := casefile.ParseCase("case.m", []byte("mpc.bus = ["+strings.Repeat("1;", 1<<20+1)+"];"))
	if err == nil || !strings.Contains(err.Error(), "has over 1048576 rows") {
		t.Errorf("got %v", err)
	}
}
