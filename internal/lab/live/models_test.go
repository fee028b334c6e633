package live

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/modeltest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A week is a running pool whose operators load new models with the real commands.
type week struct {
	trial
	work string
}

func newWeek(t *testing.T, regions []*grid.Region, s pool.Settings, agentsPerProcess int) *week {
	w := &week{trial{t: t}, t.TempDir()}
	w.Pool = New(Options{Binary: childtest.Build(t), Dir: t.TempDir(), Regions: regions, Replicas: 3,
		AgentsPerProcess: agentsPerProcess, Settings: s})
	t.Cleanup(w.Close)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	w.check(w.Launch(ctx))
	return w
}

func (w *week) file(name string, parts ...any) string {
	return filepath.Join(w.work, fmt.Sprintf(name, parts...))
}

func (w *week) agent(region int) string { return w.path(pool.Agent(region), "") }

// typing runs a command whose user types some lines.
func (w *week) typing(typed string, args ...string) string {
	w.t.Helper()
	command := exec.Command(w.Binary, args...)
	command.Stdin = strings.NewReader(typed)
	out, err := command.CombinedOutput()
	if err != nil {
		w.t.Fatalf("tieline %v: %v\n%s", args, err, out)
	}
	return string(out)
}

// carry has some members consent to a draft, with one command each, and makes the amendment.
func (w *week) carry(draft string, members []*grid.Region, given ...string) {
	consents := make([]string, len(members))
	w.check(parallel.Each(len(members), 8, func(i int) error {
		consents[i] = fmt.Sprint(draft, ".", members[i].ID)
		command := exec.Command(w.Binary, "pool", "consent", w.agent(members[i].ID), draft, "--out", consents[i])
		command.Stdin = strings.NewReader("yes\n")
		if out, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}))
	given = append(given, consents...)
	w.tieline(append([]string{"pool", "amend", w.Dir, draft}, given...)...)
}

// dispatched waits until a region's agent has an interval's outcome, which must be a dispatch that covers it.
func (w *week) dispatched(region int, interval uint64) (d *operator.Detail) {
	w.t.Helper()
	w.until(fmt.Sprint("interval ", interval, " has an outcome"), func() bool {
		d, _ = w.Operator(region).Detail(w.t.Context())
		return d != nil && d.Latest != nil && d.Latest.Interval >= interval
	})
	if d.InForce == nil || d.InForce.Interval != d.Latest.Interval || d.InForce.Absent {
		w.t.Fatalf("region %d misses interval %d: %+v, %+v", region, d.Latest.Interval, d.Latest, d.Inputs)
	}
	return d
}

func rawCase(buses, loads, gens, lines string) []byte {
	unit := regexp.MustCompile(`(?m)^(\d+,\S+) (\S+)$`).ReplaceAllString(gens, "$1,0,0,0,0,1,0,100,0,1,0,0,1,1,100,$2,0")
	load := regexp.MustCompile(`(?m)^(\d+) (\S+)$`).ReplaceAllString(loads, "$1,'1',1,1,1,$2,0")
	line := regexp.MustCompile(`(?m)^(\S+) (\S+)$`).ReplaceAllString(lines, "$1,0,$2,0,900,0,900,0,0,0,0,1")
	return []byte(strings.ReplaceAll(`0,100.0,33,0,0,60
title

115,'ARTHUR',230,2,1
118,'ASTOR',230,2,1
120,'ATTILA',230,2,1
123,'AUSTEN',230,2,1
124,'AVERY',230,2,1
201,'BACH',230,2,2
301,'CABELL',230,2,3
401,'DANTE',230,2,4
`+buses+"0 /\n"+load+"0 /\n0 /\n"+unit+`201,'1',0,0,0,0,1,0,100,0,1,0,0,1,1,100,900,0
0 /
`+line+`124,201,'1',0,0.1,0,900,0,900,0,0,0,0,1
201,301,'1',0,0.1,0,900,0,900,0,0,0,0,1
301,401,'1',0,0.1,0,900,0,900,0,0,0,0,1
0 /
Q
`, ",", ", "))
}

// One week's model has each of five changes that once gave a wrong dispatch, or none.
func TestRealTimeARawModelIsLoadedWithItsPlans(t *testing.T) {
	longtest.Medium(t)
	const cut, kept = 4, "115,118,'1' 0.1\n118,120,'1' 0.1\n120,123,'1' 0.1\n123,124,'1' 0.1\n115,124,'1' 0.1\n"
	first, err := casefile.Parse("week-1.raw", rawCase("", "118 333\n120 500\n",
		"115,'1' 355\n115,'3' 50\n123,'2' 350\n", kept+"120,123,'2' 0.2\n"), casefile.RawOptions{})
	if err != nil {
		t.Fatal(err)
	}
	regionOf := map[int]int{}
	for _, b := range first.Buses {
		regionOf[b.ID] = b.Area
	}
	w := newWeek(t, first.Split(regionOf), pool.Settings{DeadlineMs: 60_000, Market: grid.DefaultMarket()}, 1)
	put := func(region int, interval uint64, body string) {
		t.Helper()
		agent := w.Operator(region)
		url := fmt.Sprintf("%s/v1/regions/%d/inputs/%d", agent.URL, region, interval)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader(body))
		w.check(err)
		request.Header.Set("Authorization", "Bearer "+agent.Token)
		response, err := w.http.Do(request)
		w.check(err)
		defer response.Body.Close()
		if answer, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusNoContent {
			t.Fatalf("%s: %s: %s", body, response.Status, answer)
		}
	}
	const loads = `"loads": [{"bus": 118, "mw": 300}, {"bus": 120, "mw": 500}]`
	play := func(interval uint64, more string) *operator.Detail {
		t.Helper()
		if interval <= cut { // the plan opens the next
			put(1, interval, "{"+loads+more+"}")
		}
		put(2, interval, `{"offers": [{"gen": "201-1", "c2": 0, "c1": 90}]}`)
		put(3, interval, "{}")
		put(4, interval, "{}")
		return w.dispatched(1, interval)
	}
	unit := func(d *operator.Detail, gen int) operator.GeneratorDetail {
		return d.Generators[slices.IndexFunc(d.Generators, func(g operator.GeneratorDetail) bool { return g.ID == gen })]
	}
	play(1, `, "outages": [{"branch": "120-123-2", "status": false}, {"branch": "115-124-1", "status": false}],
		"offers": [{"gen": "115-1", "pmin": 0, "pmax": 355, "c2": 0, "c1": 10}, {"gen": "115-3", "c2": 0, "c1": 11},
		{"gen": "123-2", "pmin": 0, "pmax": 350, "c2": 0, "c1": 12}]`)
	put(1, cut+1, `{"offers": [{"gen": "123-2", "pmin": 0, "pmax": 200}]}`)

	// Buses 118 and 123 are split, unit 115-1 is derated and 115-3 retires. Line 115-120-8 hashes to the number of 115-124-1.
	w.check(os.WriteFile(w.file("week-2.raw"), rawCase("126,'AUSTEN B',230,2,1\n127,'ASTOR B',230,2,1\n", "118 200\n127 133\n120 500\n",
		"126,'2' 350\n115,'1' 250\n", "126,120,'2' 0.2\n115,120,'8' 0.3\n123,126,'1' 0.0001\n118,127,'1' 0.0001\n"+kept), 0o600))
	at := fmt.Sprint("--first-interval=", cut)
	report := w.typing("123002\n120723\nretired\n", "pool", "recut", w.agent(1), w.file("week-2.raw"), at, "--out", w.file("2.json"))
	for _, want := range []string{
		"bus 123 “AUSTEN”: bus 126 “AUSTEN B” takes some", "bus 118 “ASTOR”: bus 127 “ASTOR B” takes some",
		"0 to 350 MW now, then 0 to 200 MW from interval 5", "status: out of service now", "pmax 355 → 250",
		"generator 115003 “ARTHUR (115-3)”: at bus 115", "“115-124-1”: the case has it as", "bus 127 “ASTOR B” is new, and has no load",
		"last file  800.0 MW of load", "new file   800.0 MW of load", "held at their flows of interval 1",
	} {
		if !strings.Contains(report, want) {
			t.Errorf("the report lacks %q:\n%s", want, report)
		}
	}
	w.tieline("pool", "propose", w.agent(1), "--region", w.file("2.json"), at, "--reason=week 2", "--out", w.file("2"), "--consent", w.file("2.1"))
	w.carry(w.file("2"), w.Regions[1:3], w.file("2.1"))

	play(2, "")
	last := play(cut-1, "")
	if !slices.ContainsFunc(last.InForce.Generators, func(g operator.SetPoint) bool { return g.Name == "ARTHUR (115-3)" }) {
		t.Errorf("the retiring unit's last set point has lost its name: %+v", last.InForce.Generators)
	}
	d := play(cut, `, "telemetry": [{"gen": "115-3", "mw": 50}]`)
	if mw := *unit(d, 115001).MW; mw != 250 {
		t.Errorf("the derated unit runs at %v MW", mw)
	}
	if math.Abs(d.InForce.LoadMW-800) > 1e-6 || !strings.Contains(strings.Join(d.Warnings, ""), "ASTOR B") {
		t.Errorf("%v MW are bid where 800 were sent, with the warnings %q", d.InForce.LoadMW, d.Warnings)
	}
	var out [][2]int
	for _, l := range d.Lines {
		if !l.InService {
			out = append(out, [2]int{l.From, l.To})
		}
	}
	if !slices.Equal(out, [][2]int{{115, 124}, {120, 126}}) {
		t.Errorf("the lines that are out are %v", out)
	}
	if moved := unit(play(cut+1, ""), 123002); moved.Bus != 126 || *moved.MW != 200 {
		t.Errorf("the moved unit runs at %v MW at bus %d", *moved.MW, moved.Bus)
	}
}

var openQuestion = regexp.MustCompile(`(?m)^((?:direction of )?(case|former)? ?(bus|generator|branch|link)? ?(\d*).*) =\n`)

// recut answers the command's questions in a file, from the truth.
func (w *week) recut(truth *modeltest.Pool, region int, from uint64) (*grid.Region, error) {
	path, answers := w.file("%d-%s", from, truth.Export.File), w.file("%d-%d.txt", from, region)
	w.check(os.WriteFile(path, truth.Export.Text, 0o600))
	args := []string{"pool", "recut", w.agent(region), path, fmt.Sprint("--first-interval=", from), "--answers", answers, "--out", answers + ".json"}
	for {
		out, err := exec.Command(w.Binary, args...).CombinedOutput()
		if err == nil {
			return folder.ReadRegion(answers + ".json")
		}
		text, _ := os.ReadFile(answers)
		if !openQuestion.Match(text) {
			return nil, fmt.Errorf("%w: %s", err, out)
		}
		for _, open := range openQuestion.FindAllStringSubmatch(string(text), -1) {
			q := register.Question{Topic: register.Feeds, Kind: grid.Kind(max(0, slices.IndexFunc(grid.Kinds[:], func(k grid.Kind) bool { return k.String() == open[3] })))}
			q.Number, _ = strconv.Atoi(open[4])
			first := map[string]string{"feeds": "numbers", "loads": "numbers", "name": register.Passes, "interface": register.Case, "plans": register.Meant}
			q.Choices = []register.Choice{{Answer: first[strings.Fields(open[1])[0]]}}
			if topic, found := map[string]register.Topic{"case": register.Which, "former": register.Retiring, "direction": register.Direction}[strings.Fields(open[1])[0]]; found {
				q.Topic = topic
			}
			text = []byte(strings.Replace(string(text), "\n"+open[0], fmt.Sprintf("\n%s = %s\n", open[1], truth.Answer(region, q)), 1))
			truth.Asked++
		}
		w.check(os.WriteFile(answers, text, 0o600))
	}
}

// night has every region load the world's newest model, in one amendment that a clerk drafts.
// The files are cut for one interval, or with 0 for the next, and the amendment is for the one that first then returns.
func (w *week) night(truth *modeltest.Pool, from uint64, first func() uint64) {
	w.check(truth.RecutBy(from, func(old, _ *grid.Region) (*grid.Region, error) { return w.recut(truth, old.ID, from) }))
	draft := w.file("%d.amendment", from)
	args := []string{"pool", "propose", w.Dir, "--reason=a new model", "--out", draft}
	for _, r := range w.Regions {
		args = append(args, w.rotate(pool.Agent(r.ID), "--keep-keys", "--region", w.file("%d-%d.txt.json", from, r.ID))...)
	}
	args = append(args, fmt.Sprint("--first-interval=", first()))
	for {
		out, err := exec.Command(w.Binary, args...).CombinedOutput()
		if err == nil {
			break
		}
		flags := regexp.MustCompile(`--interface \d+=[-\d,]+`).FindAllString(string(out), -1)
		if len(flags) == 0 || slices.Contains(args, strings.Replace(flags[0], " ", "=", 1)) {
			w.t.Fatalf("%v: %s", err, out)
		}
		for _, flag := range flags { // as the clerk is told
			args = append(args, strings.Replace(flag, " ", "=", 1))
		}
	}
	w.carry(draft, w.Regions[:len(w.Regions)*2/3+1])
}

// feed gives each bus a load and each unit an offer, and rates a third of the branches, all by their permanent numbers.
// What was there before an interval is given nothing then, so it is bid rightly only if its old inputs have stayed with it.
func (w *week) feed(files, before []*grid.Region, interval uint64) {
	for i, r := range files {
		var in grid.Inputs
		isNew := func(k grid.Kind, id int) bool { return before == nil || !before[i].Has(k, id) }
		for _, b := range r.Buses {
			if isNew(grid.BusKind, b.ID) {
				in.Loads = append(in.Loads, grid.Load{Bus: b.ID, MW: fed(b.ID)})
			}
		}
		for _, g := range r.Gens {
			if isNew(grid.GenKind, g.ID) {
				in.Offers = append(in.Offers, grid.Offer{Gen: g.ID, Limits: &grid.Limits{MaxMW: 40 + fed(g.ID)}, Polynomial: &grid.Polynomial{C2: 0.01, C1: fed(g.ID)}})
			}
		}
		for _, b := range r.Places(grid.BranchKind) {
			if b.ID%3 == 0 && isNew(grid.BranchKind, b.ID) {
				in.Ratings = append(in.Ratings, grid.Rating{Branch: b.ID, RateA: new(100 + fed(b.ID))})
			}
		}
		w.until("the agent knows of the amendment, and takes its inputs", func() bool {
			err := w.Operator(r.ID).PutInputs(w.t.Context(), interval, in)
			if !errors.Is(err, inputs.ErrInvalid) {
				w.check(err)
			}
			return err == nil
		})
	}
}

func fed(id int) float64 { return 5 + float64(id%1009)/64 }

// wantBid compares what each region was dispatched on with the true grid.
func (w *week) wantBid(truth *modeltest.Pool, interval uint64) {
	w.t.Helper()
	for _, r := range truth.Regions() {
		var has, wants []string
		d := w.dispatched(r.ID, interval)
		for _, b := range d.Buses {
			has = append(has, fmt.Sprint("bus ", b.Bus, b.LoadMW))
		}
		for _, g := range d.Generators {
			has = append(has, fmt.Sprint("unit ", g.ID, g.Bus, g.C1))
		}
		for _, l := range d.Lines {
			text, _ := json.Marshal(l)
			var line grid.Branch
			w.check(json.Unmarshal(text, &line))
			has = append(has, fmt.Sprint("line ", line.ID, line.From, line.To, line.LimitMW))
		}
		for _, b := range r.Buses {
			wants = append(wants, fmt.Sprint("bus ", b.ID, fed(b.ID)))
		}
		for _, g := range r.Gens {
			wants = append(wants, fmt.Sprint("unit ", g.ID, g.Bus, fed(g.ID)))
		}
		for _, l := range r.Lines {
			wants = append(wants, fmt.Sprint("line ", l.ID, l.From, l.To, map[bool]float64{true: 100 + fed(l.ID), false: l.LimitMW}[l.ID%3 == 0]))
		}
		if !slices.Equal(has, wants) {
			w.t.Fatalf("in interval %d region %d has\n%q, and not\n%q", interval, r.ID, has, wants)
		}
	}
}

func marketOf(truth *modeltest.Pool) grid.Market {
	m := grid.DefaultMarket()
	m.Interfaces = truth.Interfaces
	return m
}

func TestRealTimeShuffledModelsKeepEveryInputWithItsEquipment(t *testing.T) {
	longtest.Medium(t)
	for _, style := range []modeltest.Style{modeltest.Unnamed, modeltest.Named, modeltest.Raw} {
		t.Run(string(style), func(t *testing.T) {
			truth := modeltest.Found(modeltest.New(1, style, 32, 4))
			w := newWeek(t, truth.Files, pool.Settings{DeadlineMs: 60_000, Market: marketOf(truth)}, 2)
			w.feed(truth.Files, nil, 1)
			w.wantBid(truth, 1)
			for interval := uint64(2); interval <= longtest.Choose[uint64](3, 13); interval++ {
				before := truth.Files
				t.Log(truth.Change(12))
				w.night(truth, interval, func() uint64 { return interval })
				w.feed(truth.Files, before, interval)
				w.wantBid(truth, interval)
			}
		})
	}
}

func TestRealTimeFortyRegionsLoadAModelOnOneNightAndMissNoInterval(t *testing.T) {
	longtest.Only(t)
	const period = 20 * time.Second
	var cut uint64
	truth := modeltest.Found(modeltest.New(1, modeltest.Unnamed, 9000, 40))
	start := time.Now().Add(period)
	w := newWeek(t, truth.Files, pool.Settings{StartMs: start.UnixMilli(), PeriodMs: period.Milliseconds(),
		DeadlineMs: period.Milliseconds(), MaxAbsent: 13, Market: marketOf(truth)}, 10)
	w.feed(truth.Files, nil, 1)
	w.wantBid(truth, 1)
	before, changes, began := truth.Files, len(truth.Change(400)), time.Now()
	w.night(truth, 0, func() uint64 {
		cut = w.Settings.IntervalAt(time.Now()) + 4
		return cut
	})
	t.Logf("%d changes and %d questions took %.1f s, and interval %d opens in %.1f s", changes, truth.Asked,
		time.Since(began).Seconds(), cut, time.Until(w.Settings.Opening(cut)).Seconds())
	w.feed(truth.Files, before, cut)
	time.Sleep(time.Until(w.Settings.Opening(cut + 1)))
	w.wantBid(truth, cut+1)
	for interval := uint64(1); interval <= cut+1; interval++ {
		var outcome struct {
			Kind   string
			Absent []int
		}
		text, err := w.Get(t.Context(), pool.Replica(1), fmt.Sprint("/v1/intervals/", interval))
		w.check(err)
		if w.check(json.Unmarshal(text, &outcome)); outcome.Kind != "dispatch" || len(outcome.Absent) > 0 {
			t.Errorf("interval %d: %.300s", interval, text)
		}
	}
}
