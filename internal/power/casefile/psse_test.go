package casefile_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
)

var rawSections = []string{"bus", "load", "shunt", "gen", "branch", "switch", "transformer", "area", "dc", "vsc",
	"correction", "mtdc", "sections", "zone", "transfer", "owner", "facts", "switched", "gne", "induction", "substation"}

// rawFile writes a file of three buses and these further records, by section. In a record,
// <R> stands for the ratings 100, 110 and 120, <N> for a branch's name, and <G> and <W> for the fields
// of a generator and a winding that lie before the status and the table in that version. Each comma gets a blank after it, and · is one that does not.
func rawFile(version int, records map[string]string) []byte {
	words := map[int]*strings.Replacer{
		32: strings.NewReplacer("<R>", "100,110,120", "<N>", "", "<G>", ",,,,,,,,,,,", "<W>", ",,,,,"),
		33: strings.NewReplacer("<R>", "100,110,120", "<N>", "", "<G>", ",,,,,,,,,,,", "<W>", ",,,,,"),
		34: strings.NewReplacer("<R>", "100,110,120,,,,,,,,,", "<N>", "'Coast line',", "<G>", ",,,,,,,,,,,", "<W>", ",,,,,"),
		35: strings.NewReplacer("<R>", "100,110,120,,,,,,,,,", "<N>", "'Coast line',", "<G>", ",,,,,,,,,,,,", "<W>", ",,,,,,"),
	}[version]
	text := fmt.Sprintf("0, 100.0, %d / a comment\r\nit's a title\n\n", version)
	if version > 33 {
		text += "GENERAL, THRSHZ=0.0001\n0 / end\n"
	}
	text += "1,'North  ',230,3,1\n2 'A/B· C' 115 2 2\n3,,13.8\n"
	for _, section := range rawSections {
		if version <= 33 && (section == "switch" || section == "substation") {
			continue
		}
		if records[section] != "" {
			text += words.Replace(records[section]) + "\n"
		}
		text += "0 / end of " + section + "\n"
	}
	return []byte(strings.NewReplacer(",", ", ", "·", ",").Replace(text) + "Q\n")
}

func parseRaw(t *testing.T, version int, records map[string]string) *grid.Case {
	t.Helper()
	c, err := casefile.ParseRaw("case.raw", rawFile(version, records), casefile.RawOptions{})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func branchCalled(t *testing.T, c *grid.Case, name string) grid.Branch {
	t.Helper()
	id, err := c.Names.Directory().Branch.Find(name)
	if err != nil {
		t.Fatal(err)
	}
	return c.Branch(id).Branch(c.BaseMVA)
}

func near(a, b float64) bool { return math.Abs(a-b) <= 1e-9*max(1, math.Abs(b)) }

func TestEveryVersionOfRawGivesTheSameGrid(t *testing.T) {
	for version := 32; version <= 35; version++ {
		c := parseRaw(t, version, map[string]string{
			"load":   "2,'1',1,,,50,9,3,9,2,9\n2,'2',0,,,1000\n2,'3',,,,5",
			"shunt":  "2,'1',1,1.5,40\n2,'2',0,7",
			"gen":    "1,'2 ',<G>,1,,80,10\n1,'gt',<G>,0,,0,10",
			"branch": "@! a comment\n1,-2,'1',0.01,0.1,0,<N><R>,0.01,,,,1\n2,1,'2',0.01,0.2,0,<N><R>,0.5,,,,0",
		})
		want := []grid.CaseBus{{Bus: grid.Bus{ID: 1, ShuntMW: 1}, Area: 1}, {Bus: grid.Bus{ID: 2, LoadMW: 60, ShuntMW: 1.5}, Area: 2}, {Bus: grid.Bus{ID: 3}, Area: 1}}
		if !slices.Equal(c.Buses, want) || c.Names.Buses.Of(2) != "A/B, C" {
			t.Errorf("version %d has the buses %+v", version, c.Buses)
		}
		if g := (grid.Gen{ID: 1002, Bus: 1, InService: true, MinMW: 10, MaxMW: 80, Unpriced: true}); !reflect.DeepEqual(c.Gens[0], g) || c.Gens[1].InService ||
			c.Names.Gens.Of(c.Gens[1].ID) != "North (1-GT)" {
			t.Errorf("version %d has the generators %+v", version, c.Gens)
		}
		if b := branchCalled(t, c, "1-2-1"); b != (grid.Branch{ID: b.ID, From: 1, To: 2, InService: true, MWPerRad: 1000, LimitMW: 100, EmergencyMW: 120, Resistance: 1e-4}) ||
			branchCalled(t, c, "2-1-2").InService {
			t.Errorf("version %d has the branches %+v", version, c.Branches)
		}
	}
}

func TestLaterVersionsHaveSwitchesAndDistributedGeneration(t *testing.T) {
	records := map[string]string{
		"load":   "2,'1',1,,,50,,,,,,,,,20,0,1\n3,'1',1,,,50,,,,,,,,,20,0,0",
		"switch": "1,2,'@1',0,<R>,1,1,1,2,'Coupler'\n1,3,'*1',,<R>,0",
	}
	c := parseRaw(t, 34, records)
	if b := branchCalled(t, c, "coupler"); !b.InService || b.MWPerRad != grid.BreakerMWPerRad || branchCalled(t, c, "1-3-*1").InService {
		t.Errorf("the switches are %+v", c.Branches)
	}
	if c.Buses[1].LoadMW != 30 || c.Buses[2].LoadMW != 50 {
		t.Errorf("the loads are %+v", c.Buses)
	}
	c, err := casefile.ParseRaw("case.raw", rawFile(35, records), casefile.RawOptions{Normal: 3, Emergency: 2})
	if err != nil || c.Branches[0].LimitMW != 120 || c.Branches[0].EmergencyMW != 110 {
		t.Errorf("with other ratings: %+v, %v", c, err)
	}
}

// Each of these is 0.1 p.u. between the ratios 1.05 and 0.96, shifted by 3 degrees.
func TestATransformerIsTheSameInAnyUnits(t *testing.T) {
	for what, records := range map[string]map[string]string{
		"per unit":          {"transformer": "1,2,0,'1',1,1\n0,0.1\n1.05,,3,<R>\n0.96"},
		"kV and own base":   {"transformer": "1,2,0,'1',2,2\n0,0.25,250\n241.5,,3,<R>\n110.4"},
		"nominal, and loss": {"transformer": "1,2,0,'1',3,3\n30e6,0.25,200\n1,241.5,3,<R>\n0.8,138"},
		"corrected by ratio": {"transformer": "1,2,0,'1'\n0,0.08\n1.05,,3,<R>,1,<W>,7\n0.96",
			"correction": "7, 0.1,9,0, 0.2,9,0, 0.3,9,0, 0.4,9,0, 0.5,9,0, 1,1,0\n1.1,1.5,0, 0,0,0"},
		"corrected by shift": {"transformer": "1,2,0,'1'\n0.02,0.04\n1.05,,3,<R>,-3,<W>,7\n0.96", "correction": "7, -2,1,0, 2,2,1, 0,0,0"},
	} {
		for _, version := range []int{34, 35} {
			b, want := branchCalled(t, parseRaw(t, version, records), "1-2-1"), 100/(0.1*1.05*0.96)
			if !near(b.MWPerRad, want) || !near(b.ShiftMW, -want*3*math.Pi/180) || b.EmergencyMW != 120 {
				t.Errorf("%s, version %d: %+v", what, version, b)
			}
		}
	}
	c := parseRaw(t, 33, map[string]string{"transformer": "1,2,0,'1'\n0,0.1\n1,,0,<R>,1,<W>,7\n1", "correction": "7, 0.9,1, 1.1,3"})
	if b := branchCalled(t, c, "1-2-1"); !near(b.MWPerRad, 500) {
		t.Errorf("version 33's table gives %+v", b)
	}
}

// The winding has a ratio of 1 and a shift of -20 degrees.
func TestACorrectionTableIsNeverReadAlongTheWrongAxis(t *testing.T) {
	const degrees, ratios, either = "7, -30,1.75, -20,1.5, 0,1, 30,1.75", "7, 0.9,1, 1.1,3", "7, 0.2,1, 1,2, 30,3"
	for _, c := range []struct {
		control int
		table   string
		factor  float64 // 0 if the file must be turned away
	}{{3, degrees, 1.5}, {0, degrees, 1.5}, {1, degrees, 1.5}, {1, "7, 2,4, 30,5", 4}, {1, ratios, 2}, {0, ratios, 2}, {-3, ratios, 2}, {0, either, 0}, {-1, either, 2}} {
		file := rawFile(33, map[string]string{"transformer": fmt.Sprintf("1,2,0,'1'\n0,0.1\n1,,-20,<R>,%d,<W>,7\n1", c.control), "correction": c.table})
		read, err := casefile.ParseRaw("case.raw", file, casefile.RawOptions{})
		if (err != nil) != (c.factor == 0) {
			t.Errorf("%+v: the error is %v", c, err)
		} else if err == nil && !near(branchCalled(t, read, "1-2-1").MWPerRad, 1000/c.factor) {
			t.Errorf("%+v: got %+v", c, branchCalled(t, read, "1-2-1"))
		}
	}
}

func TestThreeWindingsHaveTheReactancesThatWereMeasuredBetweenThem(t *testing.T) {
	threeWindings := func(status int) *grid.Case {
		return parseRaw(t, 35, map[string]string{"transformer": fmt.Sprintf("2,1,3,'1',1,1,1,0,0,2,'T1',%d\n0,0.1,,0,0.2,,0,0.35\n1,,,<R>\n\n,,,40", status)})
	}
	c := threeWindings(1)
	for w, want := range []float64{0.1, 0.2, 0.35} {
		a, b := branchCalled(t, c, fmt.Sprint("2-1-3-1/", w+1)), branchCalled(t, c, fmt.Sprint("2-1-3-1/", (w+1)%3+1))
		if got := 100/a.MWPerRad + 100/b.MWPerRad; !near(got, want) || a.To != b.To || a.LimitMW != []float64{100, 0, 40}[w] {
			t.Errorf("from winding %d to the next is %g p.u.: %+v", w+1, got, a)
		}
	}
	if star := c.Buses[3]; star.Area != 2 || star.Beside != 2 || star.Isolated {
		t.Errorf("the star point is %+v", star)
	}
	for status, want := range []string{"", "123", "13", "12", "23"} {
		got := ""
		for _, w := range "123" {
			if branchCalled(t, threeWindings(status), "2-1-3-1/"+string(w)).InService {
				got += string(w)
			}
		}
		if got != want {
			t.Errorf("status %d leaves windings %q in service", status, got)
		}
	}
}

func TestNumbersDoNotDependOnTheRestOfTheFile(t *testing.T) {
	whole := parseRaw(t, 35, map[string]string{"gen": "1,'A'\n1,'1'\n2,'B'", "branch": "1,3,'1',0,0.1\n1,2,'1',0,0.1\n1,2,'2',0,0.1"})
	part := parseRaw(t, 33, map[string]string{"gen": "2,'b'", "branch": "1,2,'2 ',0,0.1"})
	if branchCalled(t, whole, "1-2-2") != branchCalled(t, part, "1-2-2") || whole.Gens[2].ID != part.Gens[0].ID {
		t.Errorf("one file has %+v, and the other %+v", whole, part)
	}
	// So many circuits are sure to have some that hash alike.
	var circuits []string
	for i := range 900 {
		circuits = append(circuits, fmt.Sprintf("1,2,'%d',0,0.1", i))
	}
	forwards := parseRaw(t, 35, map[string]string{"branch": strings.Join(circuits, "\n")})
	slices.Reverse(circuits)
	if backwards := parseRaw(t, 35, map[string]string{"branch": strings.Join(circuits, "\n")}); !reflect.DeepEqual(forwards, backwards) {
		t.Error("the order of the records changed the numbers")
	}
	checkRegions(t, forwards)
}

var unmodelledRecords = []struct{ table, section, live, idle string }{
	{"multi-terminal-dc", "mtdc", "'L',1,1,1,1\n1\n1\n1", "'L',1,1,1,0\n1\n1\n1"},
	{"facts", "facts", "'F',1,2,1", "'F',1,0,1\n'G',1,2,0"},
	{"gne", "gne", "'G','M',1,1,1,0,0\n1\n0", "'G','M',2,1,2,11,1,0\n0\n0\n0\n0"},
	{"induction-machine", "induction", "1,'1',1", "1,'1',0"},
}

func TestWhatARawFileHasAndWeDoNotModelIsRefusedByName(t *testing.T) {
	for _, c := range unmodelledRecords {
		parseRaw(t, 35, map[string]string{c.section: c.idle})
		live := rawFile(35, map[string]string{c.section: c.live})
		_, err := casefile.ParseRaw("case.raw", live, casefile.RawOptions{})
		if e, ok := errors.AsType[*casefile.UnmodelledError](err); !ok || e.Table != c.table || !slices.Contains(casefile.UnmodelledTables, e.Table) {
			t.Errorf("%s: %v", c.table, err)
		}
		if _, err := casefile.ParseRaw("case.raw", live, casefile.RawOptions{Ignored: []string{c.table}}); err != nil {
			t.Errorf("%s cannot be ignored: %v", c.table, err)
		}
	}
}

func TestBadRawFilesNameTheirLine(t *testing.T) {
	for _, c := range []struct{ section, records, want string }{
		{"bus", "2", "9: bus 2 is listed twice, here and on line 7"},
		{"bus", "4,'open", "9: the quote before"},
		{"load", "9,'1'", "10: bus 9 is not in the bus data"},
		{"load", "1,'1',1,,,NaN", `10: field 6, PL, is "NaN"`},
		{"gen", "1,'1',<G>,1,,5,9", "12: North (1-1): pmin 9 is above pmax 5"},
		{"gen", "1,'1',<G>,7", "12: field 16, the status, is 7"},
		{"branch", "1,2,'1',0.01", "13: field 5, X, is missing"},
		{"branch", "1,2,'1',0,0.1\n2,1,'1',0,0.1", "14: branch 1-2-1 is listed twice"},
		{"branch", "1,1,'1',0,0.1", "13: 1-1-1: both its ends are at bus 1"},
		{"transformer", "1,2,0,'1',1,3\n9e9,0.1\n1\n1", "16: the load loss needs"},
		{"transformer", "1,2,0,'1'\n0,0.1\n1,,,<R>,0,<W>,4\n1", "17: impedance correction table 4 is not in the file"},
		{"transformer", "1,2,2,'1'\n0,0.1,,0,0.1,,0,0.1\n1\n1\n1", "15: transformer 1-2-2-1 has two windings at one bus"},
		{"substation", "0\n5", "30: version 35 has no more sections"},
	} {
		_, err := casefile.ParseRaw("case.raw", rawFile(35, map[string]string{c.section: c.records}), casefile.RawOptions{})
		if err == nil || !strings.HasPrefix(err.Error(), "case.raw:"+c.want) {
			t.Errorf("%q: got %v, want %s", c.records, err, c.want)
		}
	}
	for heading, want := range map[string]string{"0,100,31": "PSS/E RAW 31", "0,100": "gives no version", "1,100,35": "only changes", "0,0,35": "SBASE"} {
		if _, err := casefile.ParseRaw("case.raw", []byte(heading), casefile.RawOptions{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", heading, err, want)
		}
	}
}

func rehearsalRaw(t testing.TB) []byte {
	data, err := os.ReadFile("../../../deploy/rehearsal.raw")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestATruncatedRawFileIsNeverAccepted(t *testing.T) {
	data := rehearsalRaw(t)
	for n := range len(data) - len("Q\n") + 1 {
		if _, err := casefile.ParseRaw("case.raw", data[:n], casefile.RawOptions{}); err == nil {
			t.Errorf("the first %d bytes were accepted", n)
		}
	}
}

func TestARawFileGivesTheFlowsThatAreWorkedOutByHand(t *testing.T) {
	c, err := casefile.ParseRaw("case.raw", rehearsalRaw(t), casefile.RawOptions{})
	if err != nil {
		t.Fatal(err)
	}
	// The ring is one loop, and the angles round it sum to 0.
	flows := gridtest.Flows(c.Split(nil), map[int]float64{101001: 300, 101002: 110, 302001: 90})
	const loopPU = 0.02 + 0.08 + 0.0001 + 0.03 + 0.05 + 0.03 + 0.04 + 0.05
	direct := (0.03*240 + 0.17*310 + 0.03*90 - 0.02*100) / loopPU
	if got := flows[branchCalled(t, c, "RIDGE-PORT").ID]; !near(got, direct) {
		t.Errorf("the direct tie carries %g MW, not %g", got, direct)
	}
}

func TestAUnitWithNoCostIsNeverFree(t *testing.T) {
	r := parseRaw(t, 35, map[string]string{"gen": "1,'1'\n1,'2'\n1,'3',<G>,0"}).Split(map[int]int{1: 1, 2: 1, 3: 1})[0]
	offer := grid.Offer{Gen: 1001, Limits: &grid.Limits{MaxMW: 5}, Polynomial: &grid.Polynomial{}}
	half, _ := r.With(grid.Inputs{Offers: []grid.Offer{offer, {Gen: 1002, Limits: &grid.Limits{MaxMW: 5}}}})
	if again, _ := r.With(half.Restated()); !errors.Is(again.CheckPriced(), grid.ErrUnpriced) || !strings.Contains(half.CheckPriced().Error(), "North (1-2)") {
		t.Errorf("limits alone passed for a cost: %v", half.CheckPriced())
	}
	if all, _ := half.With(grid.Inputs{Curves: []grid.OfferCurve{{Gen: 1002, Points: grid.Curve{{Price: 9}}}}}); all.CheckPriced() != nil {
		t.Error(all.CheckPriced())
	}
}

func checkRegions(t *testing.T, c *grid.Case) {
	t.Helper()
	regionOf := map[int]int{}
	for _, b := range c.Buses {
		regionOf[b.ID] = b.Area + 1
	}
	for _, r := range c.Split(regionOf) {
		if err := errors.Join(r.Validate(), r.CheckNames()); err != nil {
			t.Fatalf("a file was accepted, but %v", err)
		}
	}
}

var rawErrorPlace = regexp.MustCompile(`^case\.raw:[1-9]\d*: `)

func checkRaw(t *testing.T, data []byte) (accepted bool) {
	c, err := casefile.ParseRaw("case.raw", data, casefile.RawOptions{Ignored: []string{"multi-terminal-dc", "facts", "gne", "induction-machine"}})
	if err == nil {
		checkRegions(t, c)
	} else if !rawErrorPlace.MatchString(err.Error()) {
		t.Fatalf("the error has no place: %v", err)
	}
	return err == nil
}

func rawSeeds(t testing.TB) [][]byte {
	records := map[string]string{
		"bus": "4,'Dead',230,4", "load": "2,'1',1,,,50", "shunt": "2,'1',1,1.5", "gen": "1,'2',<G>,1,,80,10", "switch": "1,2,'@1',0,<R>,1",
		"branch": "1,2,'1',0.01,0.1,0,<N><R>,0.01,,,,1", "correction": "7, 0.9,1,1, 1.1,2,2\n8, -10,1,1, 10,2,2",
		"dc": "'L',1,10,510,500\n1\n2", "vsc": "'V',1,10\n1,1,1,300\n3,2,1,288,1,500",
		"substation":  "7,'S'\n1,'',2\n2,'',2\n3,'',3\n4,'',2\n0\n1,2,'1','',2,0\n2,3,'1','',2,1\n0\n2,1,'B',1,'1'\n2,1,'D','L'\n2,2,'L','1'\n2,4,'3',4,3,'1'\n0",
		"transformer": "1,3,0,'1',3,3\n30e6,0.25,200\n1,241.5,3,<R>,3,<W>,8\n0.8,13\n4,2,3,'1',2,2,1,0,0,2,'T',1\n0,0.1,50,0,0.2,50,0,0.35,50\n230,,5,<R>,1,<W>,7\n115\n13",
	}
	for _, c := range unmodelledRecords {
		records[c.section] = c.live
	}
	return [][]byte{rehearsalRaw(t), rawFile(33, records), rawFile(34, records), rawFile(35, records)}
}

// Most random bytes fail in the heading. To swap fields and lines reaches the arithmetic.
func TestDamagedRawFilesCauseNoPanic(t *testing.T) {
	files := longtest.Choose(5_000, 100_000)
	values := strings.Split("|0|1|2|3|4|7|-1|33|35|0.5|1e-320|1e-30|1e38|-1e38|1e999|NaN|999999|2147483648|'|'x'|Q|/|\n|\n0\n|\xff|@!", "|")
	pieces := regexp.MustCompile(`[^,\n]+|[,\n]`)
	var seeds [][]string
	for _, seed := range rawSeeds(t) {
		if !checkRaw(t, seed) {
			t.Fatalf("a seed is not accepted:\n%s", seed)
		}
		seeds = append(seeds, pieces.FindAllString(string(seed), -1))
	}
	rng, accepted := rand.New(rand.NewPCG(1, 2)), 0
	for range files {
		file := slices.Clone(seeds[rng.IntN(len(seeds))])
		for range 1 + rng.IntN(4) {
			if at := rng.IntN(len(file)); rng.IntN(4) == 0 {
				file[at] = file[rng.IntN(len(file))]
			} else {
				file[at] = values[rng.IntN(len(values))]
			}
		}
		if checkRaw(t, []byte(strings.Join(file, ""))) {
			accepted++
		}
	}
	t.Logf("%d of %d files were accepted", accepted, files)
}

func FuzzParseRaw(f *testing.F) {
	for _, seed := range rawSeeds(f) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) { checkRaw(t, data) })
}

// A field too many has moved the rest, as a decimal comma does, or a record of another version or section.
func TestARawRecordThatIsTooLongIsRefused(t *testing.T) {
	live := string(rawFile(35, map[string]string{"dc": "'L',1,7.85,500,500,0,0,0,'I',0,20,1\n1,2,90,5,0,7,230\n2,2,90,5,0,7,230"}))
	for what, text := range map[string]string{
		"a load of 50,5 MW":         string(rawFile(33, map[string]string{"load": "2,'1',1,1,1,50,5,20.0,0,0,0,0,1,1,0"})),
		"a reactance of 0,1":        string(rawFile(33, map[string]string{"transformer": "1,2,3,'1'\n0,0.2,100,0,0.2,100,0,0,1,100,1.0,0.0\n1\n1\n1"})),
		"a unit of version 35":      string(rawFile(34, map[string]string{"gen": "1,'1',50,0,9,-9,1,0,0,100,0,1,0,0,1,0,100,80,10,0,1,1,0,1,0,1,0,1,0,1"})),
		"a DC line among the areas": strings.Replace(live, "0 / end of area\n", "", 1),
	} {
		if _, err := casefile.ParseRaw("case.raw", []byte(text), casefile.RawOptions{}); err == nil || !strings.Contains(err.Error(), "has at most") {
			t.Errorf("%s: got %v", what, err)
		}
	}
}
