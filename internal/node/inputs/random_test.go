package inputs_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/vault"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

var (
	seeds     = flag.Uint64("seeds", 12, "how many random runs of an amended agent to make")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first of them")
)

func TestAnAmendedAgentBidsWhatItWasToldAndOpensEveryBid(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { newRandomRun(t, seed).play() })
		})
	}
}

const maxLoadMW, mistypedMW = 5000, 110_000

// A randomRun plays the operator and the pool.
type randomRun struct {
	*testing.T
	parties
	model
	draw  *rand.Rand
	clock Clock
	other *site

	rosters   []layout
	rows      []word // those in the operator's files, whether or not they count
	lastMW    float64
	committed uint64
	restated  uint64 // the interval for which all lists were last given again
	saved     inputs.Saved
	bids      map[uint64]savedBid
	unsent    []uint64 // the intervals whose bids no replica may have
	restore   func()   // puts every party's data back, or is nil
}

type savedBid struct {
	inputs.Saved
	figures
	mayBeGone bool
}

func newRandomRun(t *testing.T, seed uint64) *randomRun {
	r := &randomRun{T: t, draw: rand.New(rand.NewPCG(seed, 56)), bids: map[uint64]savedBid{}}
	r.test = t
	newSite := func() *site { return &site{newDataDisk(), t.TempDir(), disktest.New(), disktest.New()} }
	r.site, r.other, r.random = newSite(), newSite(), rand.NewChaCha8([32]byte{byte(seed)})
	for i := range r.disks {
		r.disks[i] = newDataDisk()
		vault.MarkFounded(r.disks[i].stored)
	}
	r.layouts = []layout{{version: 1, plants: [2]bool{true}, product: true}}
	r.rosters = slices.Clone(r.layouts)
	r.startReplicas()
	r.restart()
	return r
}

func (r *randomRun) play() {
	steps := slices.Concat(
		slices.Repeat([]func(){r.put, r.dispatch}, 7),
		slices.Repeat([]func(){r.editFile, r.amend}, 4),
		[]func(){r.takeBack, r.takeBack, r.mistype, r.readAhead, r.readAhead, r.readBack, r.restart, r.killWhileWriting,
			r.loseData, r.move, r.sleep, r.bidCutOff, r.backUpOrRestore})
	for range 120 {
		pick(r, steps)()
		r.settle()
	}
	r.readBack()
}

func pick[T any](r *randomRun, all []T) T { return all[r.draw.IntN(len(all))] }

func (r *randomRun) chance(in int) bool { return r.draw.IntN(in) == 0 }

func (r *randomRun) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatalf("%v (%s)", err, r.Status().Problem)
	}
}

func (r *randomRun) soon() uint64 { return r.committed + 1 + r.draw.Uint64N(1+r.draw.Uint64N(9)) }

func (r *randomRun) newMW() float64 {
	r.lastMW++
	return r.lastMW
}

func (l layout) terms() inputs.Terms {
	t := TermsOf(l.region(), l.from)
	t.Version, t.Reserves.Products = l.version, []grid.Product{{Name: "first", Direction: "up"}}
	if l.product {
		t.Reserves.Products = append(t.Reserves.Products, grid.Product{Direction: "up"})
	}
	if l.cap > 0 {
		t.Offers.Cap = &l.cap
	}
	return t
}

func (r *randomRun) outlook() *inputs.Outlook {
	o := &inputs.Outlook{Present: r.layouts[0].terms()}
	o.Markets = []grid.Market{{ReserveRules: o.Present.Reserves}}
	for _, l := range r.layouts[1:] {
		o.Coming = append(o.Coming, l.terms())
	}
	for _, l := range r.rosters {
		o.ReserveHistory = append(o.ReserveHistory, l.terms().Reserves)
	}
	return o
}

func (r *randomRun) follow() {
	if r.Follow(r.outlook()) {
		_, _ = r.spool.Offer()
	}
}

func (r *randomRun) restart() {
	r.Log("start")
	o := r.outlook()
	r.startAgent(o, inputs.Rules{InputBounds: grid.InputBounds{MaxLoadMW: maxLoadMW}, Feeds: modelLists,
		RegionFile: o.Present.File, Timetable: &r.clock})
	r.Passed(r.committed, r.saved)
	if r.CaughtUp() {
		_, _ = r.spool.Offer()
	}
	r.settle()
}

// amend changes the newest layout, at once or from a later interval. To change it at once undoes those that wait.
func (r *randomRun) amend() {
	last := r.layouts[len(r.layouts)-1]
	l, atOnce := last, len(r.layouts) > 3 || r.chance(4)
	if atOnce {
		l = r.layouts[0]
	}
	switch plant := r.draw.IntN(2); r.draw.IntN(8) {
	case 0, 1, 2:
		l.plants[plant] = !l.plants[plant]
	case 3:
		l.spare = !l.spare
	case 4:
		l.unitAt = r.draw.IntN(3)
	case 5:
		l.product = !l.product
	case 6:
		l.cap = 25 - l.cap
	case 7:
		l = pick(r, r.rosters) // which may be one that was undone
	}
	if atOnce {
		r.enact(l, 0)
	} else {
		r.enact(l, max(last.from, r.committed+1)+1+r.draw.Uint64N(3))
	}
}

func (r *randomRun) enact(l layout, from uint64) {
	r.mend()
	l.version, l.from = len(r.rosters)+1, from
	last := r.layouts[len(r.layouts)-1]
	if from == 0 {
		last = r.layouts[0]
	}
	for i, owned := range l.plants { // as recut does
		if l.since[i] = last.since[i]; owned && !last.plants[i] {
			l.since[i] = max(from, r.committed+1)
		}
	}
	r.Logf("amend to %+v", l)
	r.rosters = append(r.rosters, l)
	if from == 0 {
		r.layouts = []layout{l}
	} else {
		r.layouts = append(r.layouts, l)
	}
	r.follow()
}

// mend does what an operator must if its inputs have been lost.
func (r *randomRun) mend() {
	if !r.lost {
		return
	}
	if awaited := r.Status().Awaited; len(awaited) != len(modelLists) {
		r.Fatalf("after a loss the region awaits only %v", awaited)
	}
	n := r.committed + 1
	r.lost, r.restated = false, n
	r.request(n, []word{newWord(thing{list: "loads", id: 1}, n, false, r.newMW())}, modelLists...)
	r.settle()
}

// request replaces some lists of an interval. With no words, it may do so by deleting them.
func (r *randomRun) request(n uint64, words []word, names ...string) {
	if len(words) == 0 && n == r.restated { // that would undo the restatement
		return
	}
	r.Logf("request for %d: %v %+v", n, names, words)
	before := r.words
	r.replace(func(w word) bool { return !w.filed && w.interval == n && slices.Contains(names, w.list) }, words...)
	var err error
	if len(words) == 0 && r.chance(2) {
		err = r.Delete(n, names[0])
	} else {
		err = r.Put(n, 0, inputsOf(words, names...))
	}
	if errors.Is(err, inputs.ErrBeyondBound) && r.inForce(n)["loads 1"] == mistypedMW {
		r.words, err = before, nil
	}
	r.check(err)
}

func (r *randomRun) put() {
	r.mend()
	n, list := r.soon(), pick(r, modelLists)
	var words []word
	for _, t := range r.at(n).things() {
		if t.list == list && r.chance(2) {
			words = append(words, newWord(t, n, false, r.newMW()))
		}
	}
	r.request(n, words, list)
}

func (r *randomRun) takeBack() {
	r.mend()
	r.request(r.soon(), nil, pick(r, append([]string{"loads"}, modelLists...)))
}

// editFile adds a row, drops one, or writes the same bytes again.
func (r *randomRun) editFile() {
	r.mend()
	n := r.soon()
	t := pick(r, r.at(n).things())
	if r.chance(4) {
		r.writeRow(t, n)
	} else {
		r.writeRow(t, n, newWord(t, n, true, r.newMW()))
	}
}

// mistype writes a row that is beyond the bound, and that may be overruled for the moment.
func (r *randomRun) mistype() {
	r.mend()
	t, n := thing{list: "loads", id: 1}, max(r.committed+r.draw.Uint64N(2), 1)
	r.request(r.committed+1, []word{newWord(t, r.committed+1, false, r.newMW())}, "loads")
	r.writeRow(t, n, newWord(t, n, true, mistypedMW))
	if r.chance(2) {
		r.request(r.committed+1, nil, "loads")
	}
}

// writeRow replaces a thing's row for an interval. If the file is rightly rejected, the operator puts it back.
func (r *randomRun) writeRow(t thing, n uint64, row ...word) {
	r.Logf("row for %d of %v: %+v", n, t, row)
	same := func(w word) bool { return w.filed && w.interval == n && w.key() == t.key() }
	words, rows := r.words, r.rows
	r.replace(same, row...)
	r.rows = append(slices.DeleteFunc(slices.Clone(rows), same), row...)
	err := r.writeFile(t.list)
	if errors.Is(err, inputs.ErrBeyondBound) && r.inForce(r.committed + 1)["loads 1"] == mistypedMW {
		r.words, r.rows = words, rows
		err = r.writeFile(t.list)
	}
	r.check(err)
}

func (r *randomRun) writeFile(list string) error {
	text := fileForms[list][0] + "\n"
	for _, w := range r.rows {
		if w.list == list {
			text += fmt.Sprintf(fileForms[list][1]+"\n", w.interval, w.id, w.mw)
		}
	}
	time.Sleep(3 * time.Second)
	path := filepath.Join(r.site.dir, list+".csv")
	r.check(errors.Join(os.WriteFile(path, []byte(text+"end\n"), 0o600), os.Chtimes(path, time.Now(), time.Now())))
	time.Sleep(3 * time.Second)
	_, _ = r.spool.Poll()
	_, err := r.spool.Poll()
	return err
}

// dispatch plays an interval. Now and then an amendment starts it over, and either bid may then be saved.
func (r *randomRun) dispatch() {
	n := r.committed + 1
	if !r.cut && !r.chance(4) {
		r.mend()
		for _, t := range r.needed(n) {
			r.writeRow(t, n, newWord(t, n, true, r.newMW()))
		}
		r.settle()
	}
	r.Log("open ", n)
	r.clock.Interval.Store(n)
	bid, made := r.bid(n)
	if made && !r.cut && r.chance(6) {
		l := r.layouts[0]
		l.cap = 25 - l.cap
		r.enact(l, 0)
		second, _ := r.bid(n)
		bid = pick(r, []savedBid{bid, second})
		r.settle()
	}
	if t := (thing{list: "ratings", id: 1}); made && !r.cut && r.chance(3) { // too late for this interval's bid
		r.writeRow(t, n, newWord(t, n, true, r.newMW()))
		r.settle()
	}
	if made {
		r.saved, r.bids[n], r.bidOn = bid.Saved, bid, r.layouts[0]
	}
	r.pass()
	if !r.cut && r.chance(8) { // it dies before it hears of the outcome
		r.restart()
		return
	}
	r.Passed(r.committed, r.saved)
	r.follow()
}

func (r *randomRun) pass() {
	r.committed++
	r.clock.Interval.Store(r.committed)
	r.model = *r.foreseen(r.committed + 1)
}

func (r *randomRun) bid(n uint64) (savedBid, bool) {
	data, dated := r.Open(n)
	sitsOut := r.lost || len(r.needed(n)) > 0
	if last := r.bids[r.saved.Covered]; last.mayBeGone && len(r.unnamed(n)) > 0 { // nothing may show what that bid had
		sitsOut = sitsOut || data == nil
	}
	if problem := r.Status().Problem; (data == nil) != sitsOut || sitsOut && problem == "" {
		r.Fatalf("the region sits out interval %d: %t, want %t (%s)", n, data == nil, sitsOut, problem)
	}
	if sitsOut {
		return savedBid{}, false
	}
	limits := r.layouts[0].terms().Offers
	if capped := data.Gens[0].Curve != nil; capped != (limits.Cap != nil) {
		r.Fatalf("interval %d has the unit %+v", n, data.Gens[0])
	}
	b := savedBid{Saved: inputs.Saved{Covered: n, Dated: dated, Commitment: r.Commitment(n), Offers: limits}, figures: r.inForce(n)}
	if b.figures["loads 1"] > maxLoadMW {
		r.Fatalf("interval %d has a load beyond the bound", n)
	}
	r.expectRead(b)
	return b, true
}

func (r *randomRun) expectRead(b savedBid) {
	read, err := r.Read(b.Covered)
	for tries := 0; errors.Is(err, inputs.ErrUnsure) && tries < 100; tries++ {
		r.step()
		read, err = r.Read(b.Covered)
	}
	if b.mayBeGone && (errors.Is(err, inputs.ErrGone) || err == nil && read.Opening == nil) {
		return
	}
	if err != nil {
		r.Fatalf("interval %d cannot be read: %v", b.Covered, err)
	}
	if got := figuresOf(read.InForce); !maps.Equal(got, b.figures) {
		r.Fatalf("interval %d has %v, want %v", b.Covered, got, b.figures)
	}
	if read.Opening == nil || read.Opening.Commitment != b.Commitment {
		r.Fatalf("the commitment of interval %d does not open: %+v", b.Covered, read)
	}
}

func (r *randomRun) readBack() {
	for _, n := range slices.Sorted(maps.Keys(r.bids)) {
		r.expectRead(r.bids[n])
	}
}

// readAhead checks what the operator is promised, and is warned of.
func (r *randomRun) readAhead() {
	r.mend()
	n := r.soon()
	read, err := r.Read(n)
	r.check(err)
	if got, want := figuresOf(read.InForce), r.foreseen(n).inForce(n); !maps.Equal(got, want) {
		r.Fatalf("interval %d is to have %v, want %v", n, got, want)
	}
	if words := r.foreseen(grid.MaxID).passedOver(); len(words) > 0 && len(r.Warnings().Equipment) == 0 {
		r.Fatalf("there is no warning that %+v do not count", words)
	}
	for i, l := range r.layouts[1:] {
		then, moves := r.foreseen(l.from), l.plants != r.layouts[i].plants
		if moves && len(then.needed(l.from)) > 0 && len(r.Warnings().Equipment) == 0 {
			r.Fatalf("there is no warning that the region would sit out interval %d", l.from)
		}
	}
}

// killWhileWriting leaves a request unconfirmed. It holds or not, as the next run says.
func (r *randomRun) killWhileWriting() {
	r.mend()
	r.settle()
	before, n, mw := r.words, r.soon(), r.newMW()
	t := pick(r, r.at(n).things())
	r.request(n, []word{newWord(t, n, false, mw)}, t.list)
	for range r.draw.IntN(5) {
		r.step()
	}
	r.restart()
	read, err := r.Read(n)
	r.check(err)
	if read.Given == nil || figuresOf(*read.Given)[t.key()] != mw {
		r.words = before
	}
	r.restore = nil // the model cannot say whether that would be a loss
}

// loseData gives the agent an empty disk. Bids that it made while cut off were only on the old one.
func (r *randomRun) loseData() {
	r.Log("empty disk")
	r.site.data = newDataDisk()
	r.forgetUnsent()
	r.restart()
}

func (r *randomRun) move() {
	r.Log("move")
	r.site, r.other, r.restore = r.other, r.site, nil
	r.forgetUnsent()
	r.restart()
}

// sleep has the agent down for some intervals, and perhaps for whole loans.
func (r *randomRun) sleep() {
	for left := r.draw.IntN(7); left > 0; left-- {
		r.Log("down in ", r.committed+1)
		r.pass()
	}
	r.restart()
}

// bidCutOff has the replicas take no writes for some intervals, and the agent restart before they do again.
func (r *randomRun) bidCutOff() {
	r.Log("cut")
	r.cut = true
	for left := r.draw.IntN(7); left > 0; left-- {
		r.dispatch()
		r.settle()
		r.unsent = append(r.unsent, r.committed)
	}
	r.restart()
}

func (r *randomRun) forgetUnsent() {
	for _, n := range r.unsent {
		if b, made := r.bids[n]; made {
			b.mayBeGone = true
			r.bids[n] = b
		}
	}
}

// backUpOrRestore copies every party's data or, under the same rosters, loses a confirmed plan by putting them back.
func (r *randomRun) backUpOrRestore() {
	r.mend()
	r.settle()
	if restore := r.restore; restore != nil {
		r.restore = nil
		restore()
		return
	}
	r.Log("back up")
	then, rows, committed := r.model, r.rows, r.committed
	own, disks := r.site.data.clone(), [3]dataDisk{r.disks[0].clone(), r.disks[1].clone(), r.disks[2].clone()}
	r.restore = func() {
		if !slices.Equal(then.layouts, r.layouts) || !slices.Equal(rows, r.rows) {
			return
		}
		r.request(900, []word{newWord(thing{list: "ratings", id: 1}, 900, false, r.newMW())}, "ratings")
		r.settle()
		r.Log("restore")
		for n := committed + 1; n <= r.committed; n++ {
			r.unsent = append(r.unsent, n)
		}
		r.forgetUnsent()
		r.site.data, r.other.data, r.disks, r.model = own, newDataDisk(), disks, then
		r.lost = true
		r.startReplicas()
		r.restart()
	}
	if r.chance(2) {
		r.backUpOrRestore()
	}
}
