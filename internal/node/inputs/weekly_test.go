package inputs_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/modeltest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

var (
	years     = flag.Uint64("years", 4, "how many seeded years of weekly models to play")
	firstYear = flag.Uint64("first-year", 0, "the seed of the first of them")
)

const (
	weeksInYear = 52
	// A plan is at most a week ahead, and an amendment comes within its week.
	intervalsInWeek = 8
)

// Each week the grid changes, and is exported with shuffled rows and turned branches. Every operator matches that by
// itself. Agents restart, or are down for weeks, and amendments are postponed. A dispatch follows from the regions' data
// alone, so each region must bid exactly the true grid, with all that its operator has said of the true equipment.
func TestEveryBidInAYearOfWeeklyModelsIsThatOfTheTrueGrid(t *testing.T) {
	longtest.Medium(t)
	for seed := *firstYear; seed < *firstYear+*years; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { playYear(t, seed) })
		})
	}
}

func playYear(t *testing.T, seed uint64) {
	grids := modeltest.Found(modeltest.New(seed, modeltest.Styles[seed%uint64(len(modeltest.Styles))], 15, 3))
	y := &year{Pool: grids, draw: rand.New(rand.NewPCG(seed, 52)), open: 1, first: map[*modeltest.Piece]uint64{}}
	for range grids.Files {
		y.operators = append(y.operators, &weeklyOperator{Agent: inputstest.New(t), year: y})
	}
	y.enrol(0)
	for _, o := range y.operators {
		o.begin()
	}
	for range weeksInYear {
		y.playWeek(t)
	}
	for _, o := range y.operators {
		if o.bids < weeksInYear {
			t.Errorf("a region has bid only %d intervals", o.bids)
		}
	}
}

// A year plays the pool.
type year struct {
	*modeltest.Pool
	draw      *rand.Rand
	operators []*weeklyOperator
	open      uint64
	rosters   []weeklyRoster
	first     map[*modeltest.Piece]uint64 // the interval that each piece's first model was meant for
}

type weeklyRoster struct {
	week int
	from uint64
}

func (y *year) chance(in int) bool { return y.draw.IntN(in) == 0 }

// rosterAt is the place of the roster that is in force in an interval.
func (y *year) rosterAt(interval uint64) int {
	i := len(y.rosters) - 1
	for y.rosters[i].from > interval {
		i--
	}
	return i
}

// enrol schedules the newest files.
func (y *year) enrol(from uint64) {
	truth := y.Regions()
	for _, p := range y.Pieces {
		if _, known := y.first[p]; !known {
			y.first[p] = from
		}
	}
	for i, o := range y.operators {
		o.weeks = append(o.weeks, o.nextWeek(y.Files[i], truth[i], from))
	}
	y.rosters = append(y.rosters, weeklyRoster{len(y.operators[0].weeks) - 1, from})
}

func (y *year) playWeek(t *testing.T) {
	from, end := y.open+2+y.draw.Uint64N(2), y.open+intervalsInWeek
	t.Logf("from interval %d: %v", from, y.Change(y.draw.IntN(6)))
	if err := y.Recut(from); err != nil {
		t.Fatal(err)
	}
	y.enrol(from)
	for postponed := y.chance(4); y.open < end; y.open++ {
		if postponed && y.open+1 == from {
			next := y.rosters[len(y.rosters)-1].week
			y.rosters = append(y.rosters, weeklyRoster{next - 1, 0}, weeklyRoster{next, from + 1 + y.draw.Uint64N(3)})
			t.Log("postponed to ", y.rosters[len(y.rosters)-1].from)
		}
		for _, o := range y.operators {
			o.playInterval()
		}
	}
}

// A weeklyOperator runs one region's agent.
type weeklyOperator struct {
	*inputstest.Agent
	*year
	weeks   []*week
	facts   []fact
	heardOf [2]int // how many rosters there were at the agent's last outlook, and which was in force
	upFrom  uint64 // it is down until this interval
	covered uint64
	bids    int
}

func (o *weeklyOperator) nextWeek(file, truth *grid.Region, from uint64) *week {
	w := &week{file: file, truth: truth, since: map[*modeltest.Piece]uint64{}, keys: map[*modeltest.Piece]string{},
		built: map[*modeltest.Piece]bool{}, bought: map[*modeltest.Piece]bool{}}
	for _, p := range o.Pieces {
		if !p.In(file.ID) {
			continue
		}
		w.pieces, w.since[p] = append(w.pieces, p), from
		if last := len(o.weeks) - 1; last >= 0 && o.weeks[last].has(p) {
			w.since[p] = o.weeks[last].since[p]
		}
		w.built[p], w.bought[p] = o.first[p] > 0, w.since[p] > o.first[p]
	}
	for _, k := range grid.Kinds {
		for _, n := range slices.Concat(*o.Export.Case.Names.Of(k), *o.Export.MRIDs.Of(k)) {
			p := o.Export.Piece(k, n.ID)
			if w.keys[p] = n.Name; o.Style == modeltest.Raw && k != grid.BusKind {
				w.keys[p] = o.Export.Key(p)
			}
		}
	}
	return w
}

func (o *weeklyOperator) weekAt(interval uint64) *week {
	return o.weeks[o.rosters[o.rosterAt(interval)].week]
}

func (o *weeklyOperator) follow() {
	now := o.rosterAt(o.open)
	if o.heardOf == [2]int{len(o.rosters), now} {
		return
	}
	if len(o.rosters) > o.heardOf[0] {
		defer o.Flush() // a new file reaches the vault long before it is bid
	}
	o.heardOf = [2]int{len(o.rosters), now}
	var outlook inputs.Outlook
	for i, r := range o.rosters[now:] {
		terms := inputstest.TermsOf(o.weeks[r.week].file, r.from)
		terms.Version = now + i + 1
		if outlook.Coming = append(outlook.Coming, terms); i == 0 {
			outlook.Present, outlook.Coming = terms, nil
		}
	}
	outlook.Filed = []*grid.Region{o.weeks[len(o.weeks)-1].file} // the register must do without the older ones
	o.Amend(outlook)
}

// begin starts a feed that has a load for every bus.
func (o *weeklyOperator) begin() {
	o.Vault, o.Store = new(inputstest.Vault), nil
	o.Expect(o.StartOn(o.weeks[0].file, o.Rules), nil)
	o.follow()
	for _, p := range o.weeks[0].pieces {
		if p.Kind == grid.BusKind {
			o.give(fact{Piece: p, figure: "load", interval: 1})
		}
	}
}

func (o *weeklyOperator) playInterval() {
	if o.open < o.upFrom {
		return
	}
	if o.open == o.upFrom || o.chance(15) {
		o.restart()
	}
	o.follow()
	for range o.draw.IntN(3) {
		o.plan()
	}
	o.readMeters()
	o.dispatch()
	if o.chance(50) {
		o.upFrom = o.open + 2 + o.draw.Uint64N(3*intervalsInWeek)
		o.Logf("region %d is down from %d to %d", o.Region().ID, o.open+1, o.upFrom-1)
	}
}

// restart may lose the last bid, which the next run must then make again. That run hears at once of all that it missed.
func (o *weeklyOperator) restart() {
	o.Logf("region %d starts in %d", o.Region().ID, o.open)
	if o.chance(2) {
		o.LoseUnwritten()
	}
	o.Flush()
	o.Restore(nil)
	o.Clock.Interval.Store(o.open - 1)
	o.Passed(o.open-1, o.covered)
	o.follow()
	o.Expect(o.StartOn(o.weekAt(o.open).file, o.Rules), nil)
	o.Flush()
	if problem := o.Status().Problem; strings.Contains(problem, "lost") || strings.Contains(problem, "rejected") {
		o.Fatal(problem)
	}
}

// plan gives a figure for some piece that the region is to have then.
func (o *weeklyOperator) plan() {
	n := o.open + o.draw.Uint64N(1+o.draw.Uint64N(intervalsInWeek))
	pieces := o.weekAt(n).pieces
	p := pieces[o.draw.IntN(len(pieces))]
	figures := figuresOfKind[p.Kind]
	if !p.Gone {
		o.give(fact{Piece: p, figure: figures[o.draw.IntN(len(figures))], interval: n})
	}
}

// readMeters is a feed that still has last week's units, beside a load.
func (o *weeklyOperator) readMeters() {
	w := o.weeks[max(o.rosters[o.rosterAt(o.open)].week-1, 0)]
	p := w.pieces[o.draw.IntN(len(w.pieces))]
	reused := slices.ContainsFunc(o.weekAt(o.open).pieces, func(q *modeltest.Piece) bool { return q != p && q.Kind == p.Kind && q.ID == p.ID })
	if p.Kind == grid.GenKind && !reused {
		o.request(fact{Piece: p, figure: "reading", interval: o.open, value: 1})
	}
}

// give draws a fact's value, and sends it by a request or in a file.
func (o *weeklyOperator) give(f fact) {
	f.value = float64(1 + o.draw.IntN(60))
	switch f.figure {
	case "status", "link":
		f.value = float64(o.draw.IntN(2))
	case "pmax":
		w := o.weekAt(o.open)
		if !w.has(f.Piece) {
			w = o.weekAt(f.interval)
		}
		f.value = w.truth.Gen(f.ID).MaxMW - float64(o.draw.IntN(3)*10)
	}
	if o.chance(5) {
		o.writeRow(f)
	} else {
		o.request(f)
	}
	o.Flush()
}

// numberOf is what the API would make of the key that the week's export has for a piece, if it has one.
func (o *weeklyOperator) numberOf(f fact) int {
	w := o.weekAt(f.interval)
	if !w.has(f.Piece) || w.keys[f.Piece] == "" {
		return f.ID
	}
	id, err := w.file.Index(f.Kind).Find(w.keys[f.Piece])
	o.Expect(err, nil)
	return id
}

func (f fact) isInListOf(other fact) bool {
	return f.filed == other.filed && listOfFigure[f.figure] == listOfFigure[other.figure]
}

// request gives a list again with one more fact. It leaves out those for which a postponement has come too late.
func (o *weeklyOperator) request(f fact) {
	w := o.weekAt(f.interval)
	o.facts = append(slices.DeleteFunc(o.facts, func(old fact) bool {
		replaced := old.Piece == f.Piece && old.figure == f.figure || !w.has(old.Piece)
		return old.interval == f.interval && old.isInListOf(f) && replaced
	}), f)
	var in grid.Inputs
	for _, g := range o.facts {
		if g.interval == f.interval && g.isInListOf(f) {
			g.addTo(&in, o.numberOf(g))
		}
	}
	o.Expect(o.Put(f.interval, 0, in), nil)
	o.Flush()
}

func (f fact) addTo(in *grid.Inputs, id int) {
	offer := func() *grid.Offer {
		if !slices.ContainsFunc(in.Offers, func(o grid.Offer) bool { return o.Gen == id }) {
			in.Offers = append(in.Offers, grid.Offer{Gen: id})
		}
		return &in.Offers[slices.IndexFunc(in.Offers, func(o grid.Offer) bool { return o.Gen == id })]
	}
	switch f.figure {
	case "load":
		in.Loads = append(in.Loads, grid.Load{Bus: id, MW: f.value})
	case "pmax":
		offer().Limits = &grid.Limits{MaxMW: f.value}
	case "cost":
		offer().Polynomial = &grid.Polynomial{C1: f.value}
	case "reading":
		in.Telemetry = append(in.Telemetry, grid.Telemetry{Gen: id, MW: f.value})
	case "status":
		in.Outages = append(in.Outages, grid.Outage{Branch: id, InService: f.value == 1})
	case "rating":
		in.Ratings = append(in.Ratings, grid.Rating{Branch: id, RateA: &f.value})
	case "flow":
		in.Flows = append(in.Flows, grid.Flow{Branch: id, MW: f.value})
	case "link":
		in.Links = append(in.Links, grid.LinkSetting{Link: id, InService: new(f.value == 1)})
	}
}

// rowForms has, for each figure, its file's header and the end of its row.
var rowForms = map[string][2]string{
	"load": {"bus,mw", "%v"}, "pmax": {"gen,pmin,pmax,c2,c1", "0,%v,,"}, "cost": {"gen,pmin,pmax,c2,c1", ",,0,%v"},
	"status": {"branch,status", "%v"}, "rating": {"branch,rate_a", "%v"}, "flow": {"branch,mw", "%v"}, "link": {"link,status", "%v"},
}

// writeRow adds a row to a file that keeps all of the year's, each under the key of its own week.
// A RAW file's names pass from piece to piece, which recut does not allow while a row has them. So those rows have numbers.
func (o *weeklyOperator) writeRow(f fact) {
	w := o.weekAt(f.interval)
	f.filed, f.cell = true, cmp.Or(w.keys[f.Piece], strconv.Itoa(f.ID))
	if o.Style == modeltest.Raw {
		f.cell = strconv.Itoa(f.ID)
	}
	sameRow := func(old fact) bool { return old.isInListOf(f) && old.interval == f.interval && old.ID == f.ID }
	byKeys := w.file.Register.FeedsUse == grid.FeedsUseKeys && f.cell == strconv.Itoa(f.ID)
	if byKeys || slices.ContainsFunc(o.facts, sameRow) {
		f.filed = false
		o.request(f)
		return
	}
	o.facts = append(o.facts, f)
	text := fmt.Appendf(nil, "interval,%s\n", rowForms[f.figure][0])
	for _, g := range o.facts {
		if g.isInListOf(f) {
			text = fmt.Appendf(text, "%d,%s,"+rowForms[g.figure][1]+"\n", g.interval, g.cell, g.value)
		}
	}
	time.Sleep(3 * time.Second)
	path := filepath.Join(o.Folder, listOfFigure[f.figure]+".csv")
	o.Expect(cmp.Or(os.WriteFile(path, append(text, "end\n"...), 0o600), os.Chtimes(path, time.Now(), time.Now())), nil)
	o.Expect(o.Poll(), nil)
}

func (o *weeklyOperator) dispatch() {
	n, w := o.open, o.weekAt(o.open)
	lacking, sitsOut := w.lacking(o.facts, n)
	if sitsOut {
		if data, _ := o.Open(n, false); data != nil || o.Status().Problem == "" {
			o.Fatalf("region %d bids interval %d, or says nothing, without %+v", w.file.ID, n, lacking[0])
		}
	}
	for _, f := range lacking {
		o.give(f)
	}
	want, warnings := w.trueData(o.facts, n)
	if len(warnings) > 0 && o.chance(4) {
		said := strings.Join(o.Warnings().All(), "\n")
		for _, words := range slices.Compact(warnings) {
			if !strings.Contains(said, words) {
				o.Fatalf("in interval %d no warning says %q:\n%s", n, words, said)
			}
		}
	}
	got, _ := o.Open(n, false)
	if got == nil {
		o.Fatalf("region %d sits out interval %d: %s", w.file.ID, n, o.Status().Problem)
	}
	lists := map[string][2]any{"buses": {got.Buses, want.Buses}, "units": {got.Gens, want.Gens},
		"lines": {got.Lines, want.Lines}, "ties": {got.Ties, want.Ties}, "links": {got.Links, want.Links}}
	for _, name := range slices.Sorted(maps.Keys(lists)) {
		if pair := lists[name]; !reflect.DeepEqual(pair[0], pair[1]) {
			o.Fatalf("in interval %d region %d bids the %s\n%+v, and not\n%+v\n%+v", n, w.file.ID, name, pair[0], pair[1], w.file.Register)
		}
	}
	o.covered, o.bids = n, o.bids+1
	o.Passed(n, n)
}
