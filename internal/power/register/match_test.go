package register_test

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/modeltest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/offline/solve"
	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
)

// A model has a word for each row: "bus[:name]", "bus,pmax[:name]" and "from,to,x[:name]". Buses from 9 up are region 2's.
type model struct{ buses, gens, lines string }

func (m model) cut() *grid.Region {
	c, regionOf := &grid.Case{BaseMVA: 100}, map[int]int{}
	each := func(words string, k grid.Kind, add func(row int, f []float64) (id int)) {
		for i, word := range strings.Fields(words) {
			figures, name, _ := strings.Cut(word, ":")
			f := make([]float64, 3)
			fmt.Sscan(strings.ReplaceAll(figures, ",", " "), &f[0], &f[1], &f[2])
			if id := add(i+1, f); name != "" {
				*c.Names.Of(k) = append(*c.Names.Of(k), grid.Name{ID: id, Name: strings.ReplaceAll(name, "_", " ")})
			}
		}
		c.Names.Of(k).Sort()
	}
	each(cmp.Or(m.buses, "1 2 3"), grid.BusKind, func(_ int, f []float64) int {
		c.Buses, regionOf[int(f[0])] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: int(f[0])}}), 1+min(1, int(f[0])/9)
		return int(f[0])
	})
	each(m.gens, grid.GenKind, func(row int, f []float64) int {
		c.Gens = append(c.Gens, grid.Gen{ID: row, Bus: int(f[0]), MaxMW: f[1], C1: f[2], InService: true})
		return row
	})
	each(m.lines, grid.BranchKind, func(row int, f []float64) int {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: row, From: int(f[0]), To: int(f[1]), ReactancePU: f[2], InService: true})
		return row
	})
	return c.Split(regionOf)[0]
}

func subjects(questions []register.Question) (all []string) {
	for _, q := range questions {
		all = append(all, q.Subject)
	}
	return all
}

func mustMatch(t *testing.T, old, next *grid.Region, o register.Options) *grid.Region {
	t.Helper()
	result, err := register.Match(old, next, o)
	if err != nil || result.Region == nil {
		t.Fatalf("%v, with the questions %q", err, subjects(result.Questions))
	}
	return result.Region
}

func TestWhatTheFilesDoNotSayIsAsked(t *testing.T) {
	for name, c := range map[string]struct {
		old, next model
		asks      string // the first subject, if any
	}{
		"a line is added last":            {model{lines: "1,2,1"}, model{lines: "1,2,1 2,3,2"}, ""},
		"a line is added first":           {model{lines: "1,2,1"}, model{lines: "2,3,2 1,2,1"}, "feeds use"},
		"a lone line gets other figures":  {model{lines: "1,2,1"}, model{lines: "2,1,5"}, ""},
		"equal twins change alike":        {model{lines: "1,2,1 1,2,1"}, model{lines: "1,2,3 1,2,3"}, ""},
		"sisters get other costs":         {model{gens: "1,50,7 1,60,8"}, model{gens: "1,50,9 1,60,6"}, ""},
		"like sisters get other costs":    {model{gens: "1,50,7 1,50,8"}, model{gens: "1,50,9 1,50,6"}, "case generator 1"},
		"one of two equal twins goes":     {model{lines: "1,2,1 1,2,1"}, model{lines: "1,2,1"}, "case branch 1"},
		"one of two equal twins changes":  {model{lines: "1,2,1 1,2,1"}, model{lines: "1,2,1 1,2,2"}, "case branch 1"},
		"an end moves":                    {model{lines: "1,2,1 2,3,2"}, model{lines: "1,3,1 2,3,2"}, "case branch 1"},
		"a line is rebuilt nearby":        {model{lines: "1,2,1 2,3,2 1,2,3"}, model{lines: "1,3,4 2,3,2 1,2,3"}, "case branch 1"},
		"a unit moves":                    {model{gens: "1,50"}, model{gens: "3,50"}, "case generator 1"},
		"a named unit moves":              {model{gens: "1,50:A"}, model{gens: "3,50:A"}, ""},
		"a unit is renamed in its row":    {model{gens: "1,50:A"}, model{gens: "1,50:B"}, ""},
		"a unit is replaced":              {model{gens: "1,50:A"}, model{gens: "1,70:B"}, "case generator 1"},
		"a name goes to another place":    {model{gens: "1,50:A"}, model{gens: "3,70:A"}, "case generator 1"},
		"a name passes to a successor":    {model{gens: "1,50:A"}, model{gens: "1,50:old 1,70:A"}, "case generator 2"},
		"two units swap names":            {model{gens: "1,50:A 1,70:B"}, model{gens: "1,50:B 1,70:A"}, "case generator 1"},
		"two circuits swap identifiers":   {model{lines: "1,2,1:1-2-1 1,2,2:1-2-2"}, model{lines: "1,2,2:1-2-1 1,2,1:1-2-2"}, "case branch 1"},
		"a RAW line is turned":            {model{lines: "1,2,1:1-2-1 2,3,1:2-3-1"}, model{lines: "2,3,1:2-3-1 2,1,1:2-1-1"}, ""},
		"a line with a title moves":       {model{lines: "1,2,1:Coast_(1-2-1) 2,3,2"}, model{lines: "1,3,1:Coast_(1-3-1) 2,3,2"}, ""},
		"a title parts from its key":      {model{lines: "1,2,1:Coast_(1-2-1) 1,2,1:Hill_(1-2-2)"}, model{lines: "1,2,1:Hill_(1-2-1)"}, "case branch 1"},
		"both ends of a named line move":  {model{buses: "1 2 3 4", lines: "1,2,1:A 1,3,2 2,4,3"}, model{buses: "1 2 3 4", lines: "3,4,1:A 1,3,2 2,4,3"}, "direction of case branch 1"},
		"a bus keeps none of its lines":   {model{buses: "1 2 3 4", lines: "1,2,1 2,3,2 3,4,3"}, model{buses: "1 2 3 4", lines: "4,2,1 2,3,2 3,1,3"}, "case bus 1"},
		"an unnamed bus is renumbered":    {model{lines: "1,2,1 2,3,2"}, model{buses: "1 2 4", lines: "1,2,1 2,4,2"}, "case bus 4"},
		"a named bus is renumbered":       {model{buses: "1 2:B", lines: "1,2,1"}, model{buses: "1 4:B", lines: "1,4,1"}, "loads use"},
		"a new bus takes another's name":  {model{buses: "1 2:B", lines: "1,2,1"}, model{buses: "1 2:C 4:B", lines: "1,2,1 2,4,3"}, "case bus 4"},
		"the far end of a tie is another": {model{buses: "1 9", lines: "1,9,1"}, model{buses: "1 10", lines: "1,10,1"}, "case bus 10"},
	} {
		result, err := register.Match(c.old.cut(), c.next.cut(), register.Options{})
		if asked := append(subjects(result.Questions), ""); err != nil || asked[0] != c.asks {
			t.Errorf("%s: %v, with the questions %q and not %q", name, err, asked, c.asks)
		}
	}
}

// Two changes that hide each other leave two files that one change would explain.
func TestTwoChangesAtOnePlaceAreNotTakenForOne(t *testing.T) {
	if openbug.Expect(t, "taken for unit 2") {
		return
	}
	o := register.Options{Answers: register.Answers{"feeds use": "numbers"}}
	result, _ := register.Match(model{gens: "1,50 1,60"}.cut(), model{gens: "1,60 1,70"}.cut(), o)
	if result.Region != nil && result.Region.Gen(1).MaxMW != 60 {
		t.Error("each unit is uprated by 10 MW, and the first is taken for unit 2")
	}
}

func TestWhatChangesHandsKeepsItsNumberAndDirection(t *testing.T) {
	former := &grid.Region{ID: 2, Buses: []grid.Bus{{ID: 4}, {ID: 5}}, Gens: []grid.Gen{{ID: 40, Bus: 5}},
		Lines: []grid.Branch{{ID: 41, From: 5, To: 4}}}
	old, next := model{buses: "1"}.cut(), model{buses: "1 4 5", gens: "5,50", lines: "4,5,1"}.cut()
	o := register.Options{Foreign: register.ForeignIn(former), From: 9, Answers: register.Answers{"feeds use": "numbers"}}
	r := mustMatch(t, old, next, o)
	if e := r.Register.Entry(grid.GenKind, 40); r.Branch(41).From != 5 || !e.Transferred || e.InputsFrom != 9 {
		t.Errorf("%+v", r)
	}
	o.Foreign[len(o.Foreign)-1].At = [2]int{} // an enrolment does not show a line's ends
	for _, answer := range [][2]string{{"case branch 1", "41"}, {"direction of case branch 1", "turned"}} {
		if result, _ := register.Match(old, next, o); !slices.Equal(subjects(result.Questions), answer[:1]) {
			t.Fatalf("the questions are %q", subjects(result.Questions))
		}
		o.Answers[answer[0]] = answer[1]
	}
	if again := mustMatch(t, old, next, o); !reflect.DeepEqual(again.Lines, r.Lines) {
		t.Errorf("%+v", again.Lines)
	}
}

func TestSameRowsSparesTheQuestionsAboutSisters(t *testing.T) {
	r := mustMatch(t, model{gens: "1,50,7 1,50,8"}.cut(), model{gens: "1,50,9 1,50,6"}.cut(), register.Options{SameRows: true})
	if r.Gen(1).C1 != 9 || r.Gen(2).C1 != 6 {
		t.Errorf("%+v", r.Gens)
	}
}

func TestAnAnswerThatCannotBeRightIsRefused(t *testing.T) {
	old, next := model{lines: "1,2,1 1,2,1 2,3,2"}.cut(), model{lines: "1,2,3 1,2,4 2,3,2"}.cut()
	for want, answers := range map[string]register.Answers{
		"another answer says otherwise":  {"case branch 1": "1", "case branch 2": "1"},
		"give the number of a branch":    {"case branch 1": "the first"},
		"has stood for other equipment":  {"case branch 1": "77"},
		"has been given that number":     {"case branch 1": "50", "case branch 2": "50"},
		`calls for an answer for "case`:  {"case branch 1": "1", "case branch 2": "2", "case branch 4": "new"},
		"if no row is it":                {"case branch 1": "1", "former branch 1": "retired"},
		"that is not one of its choices": {"case branch 1": "1", "case branch 2": "2", "feeds use": "rows"},
	} {
		_, err := register.Match(old, next, register.Options{Answers: answers, Taken: func(_ grid.Kind, id int) bool { return id == 77 }})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: %v", answers, err)
		}
	}
}

func TestNothingThatIsReliedOnIsRetiredUnasked(t *testing.T) {
	old, next := model{gens: "1,50 3,60"}.cut(), model{gens: "1,50 2,90"}.cut()
	o := register.Options{Uses: func(grid.Kind, int) []string { return []string{"a plan"} }, Answers: register.Answers{}}
	if result, _ := register.Match(old, next, o); !slices.Contains(subjects(result.Questions), "former generator 2") {
		t.Fatalf("the questions are %q", subjects(result.Questions))
	}
	o.Answers["former generator 2"] = "2"
	if r := mustMatch(t, old, next, o); r.Gen(2).Bus != 2 || len(r.Register.Gens) != 0 {
		t.Errorf("it has not moved: %+v", r)
	}
	o.Answers["former generator 2"], o.Answers["feeds use"] = "retired", "numbers"
	if r := mustMatch(t, old, next, o); !r.IsRetired(grid.GenKind, 2) || len(r.Gens) != 2 {
		t.Errorf("its number has gone to another: %+v", r)
	}
}

func TestWhatComesBackHasItsNumberAndNotItsOldInputs(t *testing.T) {
	first, without := model{gens: "1,50:A 2,60:B"}.cut(), model{gens: "1,50:A"}.cut()
	gone := mustMatch(t, first, without, register.Options{})
	if id, _ := gone.Index(grid.GenKind).Find("b"); id != 2 || gone.NameOf(grid.GenKind, 2) != "B" {
		t.Errorf("the retired unit has lost its name: %+v", gone.Register)
	}
	if undone := mustMatch(t, gone, first, register.Options{From: 9}); !undone.Counts(grid.GenKind, 2, 1) || undone.Register.Entry(grid.GenKind, 2).Added {
		t.Errorf("a retirement that never came has cost the unit its inputs: %+v", undone.Register)
	}
	o := register.Options{Pool: "first", From: 9, IsAway: func(_ grid.Kind, id int) bool { return id == 2 }}
	back := mustMatch(t, gone, first, o)
	if back.Register.MoveTo("first"); back.Counts(grid.GenKind, 2, 8) || !back.Counts(grid.GenKind, 2, 9) {
		t.Errorf("%+v", back.Register)
	}
	if back.Register.MoveTo("successor"); !back.Counts(grid.GenKind, 2, 1) {
		t.Error("a successor pool goes by the old pool's intervals")
	}
	o.IsPlanned = o.IsAway
	if result, _ := register.Match(gone, first, o); !slices.Equal(subjects(result.Questions), []string{"plans of generator 2"}) {
		t.Errorf("its old plans come back unasked: %q", subjects(result.Questions))
	}
}

func TestWhatNeverLeavesKeepsItsInputs(t *testing.T) {
	first, without := model{gens: "1,50:A 2,60:B"}.cut(), model{gens: "1,50:A"}.cut()
	gone := mustMatch(t, first, without, register.Options{Serving: first, From: 500})
	isAway := func(_ grid.Kind, id int) bool { return id == 2 }
	back := mustMatch(t, gone, first, register.Options{Serving: gone, From: 600, IsAway: isAway})
	if back.Counts(grid.GenKind, 2, 599) {
		t.Fatalf("what does leave has kept its inputs: %+v", back.Register)
	}
	theirs := []register.Foreign{{Kind: grid.GenKind, ID: 2, Region: 2, Name: "B", At: [2]int{2}}}
	for change, undone := range map[string]*grid.Region{
		"a hand-over":               mustMatch(t, gone, first, register.Options{Serving: first, From: 9, Foreign: theirs}),
		"a retirement and a return": mustMatch(t, back, first, register.Options{Serving: first, From: 9}),
	} {
		if e := undone.Register.Entry(grid.GenKind, 2); !undone.Counts(grid.GenKind, 2, 1) || e.Transferred || e.Added {
			t.Errorf("%s that never came has cost the unit its inputs: %+v", change, e)
		}
	}
}

func TestANumberThatOnlyAnAbandonedFileHasIsNotGivenAgain(t *testing.T) {
	first := model{gens: "1,50"}.cut()
	abandoned := mustMatch(t, first, model{gens: "1,50 2,60"}.cut(), register.Options{})
	o := register.Options{Earlier: []*grid.Region{abandoned}, Answers: register.Answers{"feeds use": "numbers"}}
	r := mustMatch(t, first, model{gens: "1,50 3,70 2,60"}.cut(), o)
	if r.Gen(2).MaxMW != 60 || r.Gen(3) != nil || len(r.Gens) != 3 || r.Register.Serial != 2 {
		t.Errorf("%+v", r)
	}
}

func TestANameFindsOnePieceUntilItsOperatorSaysOtherwise(t *testing.T) {
	find := func(r *grid.Region, name string) int {
		id, _ := r.Index(grid.GenKind).Find(name)
		return id
	}
	old := model{gens: "1,50:Harbour_(1-1)"}.cut()
	if r := mustMatch(t, old, model{gens: "1,50:Harbour_(1-1) 1,70:Harbour_(1-2)"}.cut(), register.Options{}); find(r, "Harbour") != 1 || find(r, "1-2") != 2 {
		t.Errorf("a sister has taken the short name: %+v", r.Register)
	}
	next := model{gens: "2,50:Dock_(2-1) 1,70:Harbour_(1-1)"}.cut()
	for answer, want := range map[string]int{register.Passes: 2, register.Stays: 1} {
		answers := register.Answers{"case generator 1": "1", "case generator 2": "new", "name of generator 2 from 1": answer}
		r := mustMatch(t, old, next, register.Options{Answers: answers})
		if find(r, "1-1") != want || find(r, "2-1") != 1 {
			t.Errorf("%s: %+v", answer, r.Register)
		}
		if again := mustMatch(t, r, next, register.Options{}); find(again, "1-1") != want {
			t.Errorf("%s does not last a week: %+v", answer, again.Register)
		}
	}
	if _, found := register.FirstMentioned([]byte("interval;gen\r\n4; \"Harbour  (1-1)\"\r\n"), []string{"1-1", "harbour (1-1)"}); !found {
		t.Error("a row with the name is missed")
	}
	if _, found := register.FirstMentioned([]byte("4,11-12,0\n"), []string{"1-1"}); found {
		t.Error("a longer name is taken for it")
	}
}

func TestFeedsThatUseKeysGetOneForEveryUnitAndBranch(t *testing.T) {
	o := register.Options{Answers: register.Answers{"feeds use": "keys"}}
	r := mustMatch(t, model{gens: "1,50", lines: "1,2,1"}.cut(), model{gens: "1,60 1,50", lines: "2,1,1 2,1,3"}.cut(), o)
	line, _ := r.Index(grid.BranchKind).Find("1-2-1")
	if line != 1 || len(r.Names.Gens) != 2 || r.Names.Branches[1].Name != "2-1-2" {
		t.Errorf("%+v", r.Names)
	}
	if again := mustMatch(t, r, model{gens: "1,50 1,60", lines: "2,1,3 1,2,1"}.cut(), register.Options{}); !again.Names.Equal(&r.Names) {
		t.Errorf("the keys do not last: %+v", again.Names)
	}
}

func TestLimitsOnAnInterfaceOutlastACaseThatHasNone(t *testing.T) {
	old, mapped := model{lines: "1,2,1:1-2-1 2,3,7:2-3-1"}.cut(), []grid.Interface{{ID: 5, Branches: []int{-1, 40}}}
	old.Interfaces = []grid.LimitedInterface{{Interface: grid.Interface{ID: 5, Branches: []int{-1}}, MinMW: -60, MaxMW: 70}}
	o := register.Options{Interfaces: mapped, Answers: register.Answers{"case branch 2": "1"}}
	r := mustMatch(t, old, model{lines: "2,3,7:2-3-1 3,1,1:3-1-1"}.cut(), o)
	if _, redrawn := register.Redraw(mapped, r); !reflect.DeepEqual(r.Interfaces, old.Interfaces) || redrawn != nil || r.Branch(1).From != 1 {
		t.Errorf("%+v", r)
	}
}

// Whatever else a region has that mentions a number must follow it: reserves, leakages, gateways and links to the outside.
func TestAShuffledCaseGivesTheSameFileWithAllItsParts(t *testing.T) {
	cut := func(gens, branches, links, leaking string) *grid.Region {
		c, err := casefile.Parse("case.m", []byte(`function mpc = c
mpc.baseMVA = 100;
mpc.bus = [1 3 10 0 0 0 1; 2 1 20 0 0 0 1; 3 1 30 0 0 0 2; 4 1 5 0 0 0 2];
mpc.gen = [`+gens+`];
mpc.branch = [`+branches+`];
mpc.dcline = [`+links+`];`), casefile.RawOptions{})
		if err != nil {
			t.Fatal(err)
		}
		var line int
		fmt.Sscan(leaking, &line)
		c.Leakages = []grid.Leakage{{Branch: line, Bus: 1, MW: 0.5}}
		x, err := c.PutOutside(map[int]int{1: 1, 2: 1, 3: 2, 4: 2}, []int{2})
		if err != nil {
			t.Fatal(err)
		}
		r := x.Case.Split(x.RegionOf)[0]
		r.Reserves = []grid.ReserveOffer{{Gen: r.Gens[slices.IndexFunc(r.Gens, func(g grid.Gen) bool { return g.MaxMW == 80 })].ID, Product: 1, MW: 5}}
		return r
	}
	const (
		a, b, c = "1 0 0 0 0 1 100 1 80 0;", "2 0 0 0 0 1 100 1 90 0;", "3 0 0 0 0 1 100 1 70 0;"
		others  = "2 3 0 0.2 0 0 0 0 0 0 1; 3 4 0 0.3 0 0 0 0 0 0 1; 4 1 0 0.4 0 0 0 0 0 0 1;"
		outside = "1 4 1 5 5 0 0 1 1 0 9 0 0 0 0 0 0;"
	)
	old := cut(a+b+c, "1 2 0 0.1 0 50 0 0 0 3 1;"+others, outside+"1 2 1 0 0 0 0 1 1 -4 7 0 0 0 0 0 0", "1")
	next := cut(c+b+a, others+"2 1 0 0.1 0 50 0 0 0 -3 1", "2 1 1 0 0 0 0 1 1 -7 4 0 0 0 0 0 0;"+outside, "4")
	r := mustMatch(t, old, next, register.Options{Answers: register.Answers{"feeds use": "numbers"}})
	if r.GatewayChecksum() != old.GatewayChecksum() {
		t.Error("the gateways differ")
	}
	if r.Register = (grid.Register{}); !reflect.DeepEqual(r, old) {
		t.Errorf("it is\n%+v, and not\n%+v", r, old)
	}
	remodelled := mustMatch(t, old, cut(a+b+"4"+c[1:], "1 2 0 0.1 0 50 0 0 0 3 1;"+others, outside, "1"), register.Options{From: 7})
	if remodelled.Counts(grid.BusKind, 3, 6) || remodelled.Counts(grid.GenKind, grid.FirstEquivalent, 6) || !remodelled.Counts(grid.BusKind, 1, 1) {
		t.Errorf("a gateway's old load counts under another model of the outside: %+v", remodelled.Register)
	}
}

func TestAShuffledYearEndsInTheTrueDispatch(t *testing.T) {
	p := modeltest.Found(modeltest.New(7, modeltest.Unnamed, 30, 3))
	for week := range uint64(10) {
		p.Change(4)
		if err := p.Recut(week + 1); err != nil {
			t.Fatal(err)
		}
	}
	dispatch := func(regions []*grid.Region, interfaces []grid.Interface) *solve.Dispatch {
		m := grid.DefaultMarket()
		m.Interfaces = interfaces
		var data []*grid.Region
		for _, r := range regions {
			data = append(data, r.Under(m, nil))
		}
		out := new(solve.Pool).Interval(t.Context(), data, solve.Options{})
		if out.Refusal != nil {
			t.Fatal(out.Refusal)
		}
		return solve.NewDispatch(1, "", m, out.Results)
	}
	// The case itself, under its own numbers and directions, is solved with no register at all.
	byCase, byRegister := dispatch(p.Export.Regions, p.Export.Case.InterfaceMap()), dispatch(p.Files, p.Interfaces)
	if len(byCase.Constraints) == 0 || max(byCase.CostPerH-byRegister.CostPerH, byRegister.CostPerH-byCase.CostPerH) > 0.1 {
		t.Errorf("the cost is %v and not %v, with %d limits binding", byRegister.CostPerH, byCase.CostPerH, len(byCase.Constraints))
	}
	for _, b := range byCase.Buses {
		id := p.Export.Piece(grid.BusKind, b.Bus).ID
		has := byRegister.Buses[slices.IndexFunc(byRegister.Buses, func(other solve.Bus) bool { return other.Bus == id })].LMP
		if max(has-b.LMP, b.LMP-has) > 0.01 {
			t.Errorf("bus %d has the price %v, and not %v", id, has, b.LMP)
		}
	}
}

func TestAGatewayKeepsItsInputsWhenANewModelOfTheOutsideIsUndone(t *testing.T) {
	under := func(model string) *grid.Region {
		return &grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1, LoadMW: 10}},
			Outside: []grid.Outside{{ID: 9, Gateways: []grid.Gateway{{Bus: 1, Share: 1}}, Model: model}}}
	}
	serving := under("old")
	waiting, err := register.Match(serving, under("new"), register.Options{Serving: serving, Next: 11, From: 20})
	if err != nil || waiting.Region.Counts(grid.BusKind, 1, 19) || waiting.Region.Register.NotBefore != 20 {
		t.Fatalf("the new model has the register %+v, and the error %v", waiting.Region, err)
	}
	undone, err := register.Match(waiting.Region, serving, register.Options{Serving: serving, Next: 12, From: 12, Numbered: true})
	if err != nil || !undone.Region.Counts(grid.BusKind, 1, 5) || undone.Region.Register.NotBefore != 0 {
		t.Errorf("the undoing has the register %+v, and the error %v", undone.Region, err)
	}
}
