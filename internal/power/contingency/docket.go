package contingency

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// A Docket is a brief's account of the named contingencies. The dispatch commits to all of it but Shown. A region is shown each
// contingency in which it has a part, and vouches for that part and for the entry. So the others can rule out most by their entries alone.
type Docket struct {
	Entries  []Entry  // one for each
	Busy     []Bitmap // by region: see holding
	Fleet    *Fleet   // nil unless the pool may lose a unit
	Remnants []Fleet  // ascending
	Root     merkle.Hash
	Shown    []Shown // ascending
}

// An Entry is zero for a contingency that has no branch in service.
type Entry struct {
	Regions []int // the indices of its parts
	Fate    Fate
	Grade   Grade // of its strength; 0 unless it is guarded against and is not felt everywhere
}

// A Shown contingency has its parts with their flows.
type Shown struct {
	Number int
	Parts  []Part
	Path   []merkle.Hash
}

func leafOf(parts []Part) merkle.Hash {
	var encoded []byte
	for i := range parts {
		encoded = wire.Append(encoded, &parts[i])
	}
	return merkle.Leaf(encoded)
}

// events returns a guarded fault at the flows of its parts, as they were scheduled and as they are published.
func (f *fault) events(parts []Part) (scheduled, published *event) {
	member := func(k *lost) *Member { return &parts[k.part].Members[k.at] }
	return f.at(func(k *lost) float64 { return member(k).FlowMW }), f.at(func(k *lost) float64 { return member(k).FlowMW + member(k).BackMW })
}

// entry takes the fault's parts with their flows. It uses no logarithm, so every processor gives the same grade.
func (f *fault) entry(parts []Part) Entry {
	e := Entry{Fate: f.fate}
	for _, part := range parts {
		e.Regions = append(e.Regions, part.Index)
	}
	if f.fate == guarded && f.wide != nil {
		e.Fate = guardedWide
	}
	if f.fate == guarded && !f.feltEverywhere() {
		scheduled, published := f.events(parts)
		power := min(max(scheduled.strengthMW, published.strengthMW, boundMW(1)), maxMW)
		for steps := 1; steps < gradesPerDoubling; steps *= 2 {
			power *= power
		}
		_, doublings := math.Frexp(power)
		e.Grade = Grade(min(gradeOfOneMW+doublings, math.MaxUint8))
	}
	return e
}

func (e Entry) equal(other Entry) bool {
	return e.Fate == other.Fate && e.Grade == other.Grade && slices.Equal(e.Regions, other.Regions)
}

// docket shows every contingency. It is nil in a pool that has none.
func (f *Flow) docket() *Docket {
	n := &f.c.named
	if len(n.all) == 0 {
		return nil
	}
	d := &Docket{Entries: make([]Entry, len(n.all)), Busy: n.busy, Fleet: n.fleet, Remnants: n.remnants, Shown: make([]Shown, len(n.all))}
	flows, leaves := f.namedFlows(), make([]merkle.Hash, len(n.all))
	spread(len(n.all), func(i int) {
		shown := &d.Shown[i]
		if fault := n.all[i]; fault != nil {
			for _, part := range fault.parts {
				shown.Parts = append(shown.Parts, part.carrying(flows[part.Index].on))
			}
			d.Entries[i] = fault.entry(shown.Parts)
		}
		leaves[i] = leafOf(shown.Parts)
	})
	tree := merkle.New(leaves)
	d.Root = tree.Root()
	for i := range d.Shown {
		d.Shown[i].Number, d.Shown[i].Path = i+1, tree.Path(i)
	}
	return d
}

// raise has each region's strongest outage allow for its parts in a docket, which may be nil.
func (d *Docket) raise(topsMW []float32) {
	for i := 0; d != nil && i < len(d.Entries); i++ {
		for _, j := range d.Entries[i].Regions {
			topsMW[j] = max(topsMW[j], float32(boundMW(d.Entries[i].Grade)))
		}
	}
}

// needed lists the contingencies that a patch's region must be shown, ascending. feared is as Patch.fears gives it.
func (d *Docket) needed(to *Patch, feared []float64, priced []Priced) (numbers []int) {
	isPriced, away := map[int]bool{}, false
	for _, p := range priced {
		isPriced[p.Outage] = true
	}
	for i, e := range d.Entries {
		everywhere := e.Fate == guardedWide || len(e.Regions) > 0 && len(to.under.Named[i].Gens) > 0
		home := everywhere || slices.Contains(e.Regions, to.regionIndex)
		firstAway := !home && !away && e.Grade > 0 // which holds the lines that nothing moves to their emergency ratings
		away = away || firstAway
		harmful := slices.ContainsFunc(e.Regions, func(j int) bool { return !harmless(e.Grade, feared[j]) })
		if home || firstAway || harmful || isPriced[grid.NamedOutage(i+1)] {
			numbers = append(numbers, i+1)
		}
	}
	return numbers
}

// excerpt takes from a whole docket, which may be nil, what a region needs.
func (d *Docket) excerpt(to *Patch, feared []float64, priced []Priced) *Docket {
	if d == nil {
		return nil
	}
	some := &Docket{Entries: d.Entries, Busy: d.Busy, Fleet: d.Fleet.excerpt(to), Root: d.Root}
	for _, r := range d.Remnants {
		some.Remnants = append(some.Remnants, *r.excerpt(to))
	}
	for _, number := range d.needed(to, feared, priced) {
		some.Shown = append(some.Shown, d.Shown[number-1])
	}
	return some
}

// ownFault returns a replica's own fault, if a shown contingency is the very one of its last briefs. c may be nil.
func (c *Screener) ownFault(s Shown) *fault {
	if c == nil || c.briefed == nil || len(s.Parts) == 0 {
		return nil
	}
	if own := c.briefed.Shown[s.Number-1].Parts; len(own) != len(s.Parts) || &own[0] != &s.Parts[0] {
		return nil
	}
	return c.named.all[s.Number-1]
}

// openDocket sees that a docket, which may be nil, shows just what it commits to, and enough.
func (a *Audit) openDocket(d *Docket, feared []float64) error {
	count, regions := len(a.under.Named), len(a.skeleton.regions)
	if d == nil && count == 0 {
		return nil
	}
	foreign := func(e Entry) bool { return slices.ContainsFunc(e.Regions, func(j int) bool { return j >= regions }) }
	if d == nil || len(d.Entries) != count || len(d.Busy) != regions || slices.ContainsFunc(d.Entries, foreign) {
		return errors.New("the named contingencies are not those of the pool")
	}
	if err := cmp.Or(a.openFleet(d.Fleet), a.openRemnants(d.Remnants)); err != nil {
		return err
	}
	isShown := map[int]bool{}
	for _, s := range d.Shown {
		if s.Number < 1 || s.Number > count || isShown[s.Number] {
			return errors.New("a named contingency is shown twice, or is not the pool's")
		}
		if a.screener.ownFault(s) == nil && !merkle.Verify(d.Root, leafOf(s.Parts), s.Number-1, count, s.Path) {
			return fmt.Errorf("named contingency %d is not shown as the dispatch has it", s.Number)
		}
		isShown[s.Number] = true
	}
	for _, number := range d.needed(a.Patch, feared, a.Priced) {
		if !isShown[number] {
			return fmt.Errorf("named contingency %d matters here, but is not shown", number)
		}
	}
	return nil
}

// A namedAudit is the part of an audit that checks the named contingencies.
type namedAudit struct {
	*Audit
	exposure *exposure
	own      holding // less the parts that have been shown
	counted  Count
	fleet    *fleet
	events   map[int][2]*event // scheduled and published, by number
}

// namedTasks see that the docket is true of the region, and visit each pair that may be full.
func (a *Audit) namedTasks(do visit) []task {
	n, d := &namedAudit{Audit: a, events: map[int][2]*event{}}, a.brief.Docket
	if d == nil {
		return []task{n.checkCount}
	}
	tasks := []task{n.begin}
	for _, s := range d.Shown {
		tasks = append(tasks, func() error { return n.take(s) })
	}
	return append(tasks, n.checkCount, func() error { return n.eachPair(do) })
}

func (n *namedAudit) begin() error {
	n.exposure = n.exposedTo(n.network(n.under), n.Capacities)
	if n.screener != nil {
		n.exposure.namedWith = n.screener.named.namedWith
	} else if n.exposure.namedWith == nil {
		n.exposure.namedWith = indexNamed(n.under.Named)
	}
	n.own = n.holdingOf(&n.View, n.exposure.namedWith)
	if !bytes.Equal(n.brief.Docket.Busy[n.regionIndex], n.own.busy) {
		return errors.New("the region's idle buses are misstated")
	}
	n.fleet = n.skeleton.fleetOf(n.brief.Docket.Fleet)
	if n.fleet == nil {
		return nil
	}
	return n.checkFleet(n.fleet, n.own.capacitiesMW)
}

func (n *namedAudit) flowAt(at int) carried { return n.exposure.flow(&n.View, n.flows, at) }

// take works out a shown contingency.
func (n *namedAudit) take(s Shown) error {
	fleet, err := n.fleetFor(s.Number)
	if err != nil {
		return err
	}
	f, err := n.faultOf(s, fleet)
	if err != nil {
		return err
	}
	if !f.entry(s.Parts).equal(n.brief.Docket.Entries[s.Number-1]) {
		return fmt.Errorf("named contingency %d is wrongly skipped, guarded against or graded", s.Number)
	}
	if f.needsRemnant() {
		return fmt.Errorf("what survives named contingency %d is not shown", s.Number)
	}
	if at := slices.IndexFunc(s.Parts, func(part Part) bool { return part.Index == n.regionIndex }); at >= 0 {
		own := n.exposure.pickingUp(n.own.parts[s.Number], s.Number, fleet)
		own = own.carrying(func(id int) carried { return n.flowAt(n.exposure.at[id]) })
		if !bytes.Equal(wire.Encode(&own), wire.Encode(&s.Parts[at])) {
			return fmt.Errorf("the region's part of named contingency %d is misstated", s.Number)
		}
		delete(n.own.parts, s.Number)
	}
	f.countIn(&n.counted, n.regionIndex)
	if f.fate == guarded {
		scheduled, published := f.events(s.Parts)
		n.events[s.Number] = [2]*event{scheduled, published}
		n.budget.Spend(n.exposure.sweepAll([]*event{scheduled}))
	}
	return nil
}

func (n *namedAudit) faultOf(s Shown, fleet *fleet) (*fault, error) {
	if f := n.screener.ownFault(s); f != nil {
		return f, nil
	}
	named := n.under.Named[s.Number-1]
	if !n.skeleton.fitsParts(named, s.Parts) {
		return nil, fmt.Errorf("named contingency %d is not described in the pool's network", s.Number)
	}
	last := n.exposure.audited[s.Number]
	f := n.skeleton.newFault(s.Number, n.under, s.Parts, n.brief.Docket.Busy, fleet, last)
	n.exposure.audited[s.Number] = f
	if f.trip != last.tripIfAny() {
		*n.budget -= Budget(len(named.Members()))
	}
	return f, nil
}

// fitsParts reports whether some parts, from a sender who may be hostile, could be those of a named contingency.
func (s *Skeleton) fitsParts(named grid.NamedContingency, parts []Part) bool {
	left, last := named.Members(), -1
	for _, part := range parts {
		if part.Index <= last || part.Index >= len(s.regions) || !s.fitsPart(part, len(named.Gens) > 0) {
			return false
		}
		last = part.Index
		for _, m := range part.Members {
			at := slices.Index(left, m.Branch)
			if at < 0 {
				return false
			}
			left = slices.Delete(left, at, at+1)
		}
	}
	return len(parts) > 0
}

// fitsPart sees that all of a part's indices are in range.
func (s *Skeleton) fitsPart(part Part, withGens bool) bool {
	foreign := func(bus int) bool { return bus >= len(s.regions[part.Index].Buses) }
	for _, piece := range part.Pieces {
		if slices.ContainsFunc(piece.Buses, foreign) {
			return false
		}
	}
	for _, m := range part.Members {
		if s.tieOrBlank(part.Index, m.Branch).tie {
			continue
		}
		if max(m.Ends[0], m.Ends[1]) >= len(part.Pieces) {
			return false
		}
		if slices.ContainsFunc(slices.Concat(m.Terms, m.FineTerms), func(t Term) bool { return foreign(t.Bus) }) {
			return false
		}
	}
	return len(part.Members) > 0 && (!withGens || len(part.Pickups) == len(part.Members))
}

func (n *namedAudit) checkCount() error {
	if len(n.own.parts) > 0 {
		return errors.New("the region's part of a named contingency is left out")
	}
	if n.counted != n.Named {
		return errors.New("the named contingencies are miscounted")
	}
	return nil
}

// eachPair visits the priced pairs, and all that may be full at either the scheduled or the published flows.
func (n *namedAudit) eachPair(do visit) (err error) {
	x := n.exposure
	s := search{exposure: x, flowsMW: make([]float64, len(x.targets)), floorsMW: make([]float64, len(x.targets))}
	s.visit = func(at int, e *event) {
		if err == nil {
			err = n.visitPair(at, n.events[e.number], do)
		}
	}
	for _, p := range n.Priced {
		_, number := grid.SplitOutage(p.Outage)
		if number == 0 {
			continue
		}
		at, found := x.at[p.Line]
		if !found || n.events[number][0] == nil {
			return fmt.Errorf("branch %d has a price for named contingency %d, which is not guarded against", p.Line, number)
		}
		s.visit(at, n.events[number][0])
	}
	for published, give := range []Give{n.Give, n.Give.Published()} {
		for at, t := range x.targets {
			flow := n.flowAt(at)
			s.flowsMW[at], s.floorsMW[at] = flow.mw+float64(published)*flow.backMW, math.Inf(1)
			if rateMW := x.ratingMW(&n.View, at); rateMW > 0 {
				s.floorsMW[at] = rateMW + give.OverMW(t.id)
			}
		}
		var events []*event
		for _, shown := range n.brief.Docket.Shown {
			if e := n.events[shown.Number][published]; e != nil {
				events = append(events, e)
			}
		}
		s.run(newRoll(events, len(n.skeleton.regions)))
	}
	return err
}

// visitPair restates the lost branches as one flow, which moves the line as far at the pair's Factor as they all do.
func (n *namedAudit) visitPair(at int, events [2]*event, do visit) error {
	x, scheduled, published := n.exposure, events[0], events[1]
	pair, real := x.pair(&n.View, at, scheduled.fault)
	if !real {
		return nil
	}
	var outage carried
	if pair.Factor != 0 {
		outage.mw = x.afterMW(at, scheduled, 0) / pair.Factor
		outage.backMW = x.afterMW(at, published, 0)/pair.Factor - outage.mw
	}
	sizeMW := scheduled.sizeMW
	for i := range scheduled.opened {
		sizeMW += math.Abs(scheduled.opened[i].branch.shiftMW)
	}
	sizeMW *= math.Abs(pair.Factor)
	if x.isTie(at) {
		sizeMW += math.Abs(x.branches[x.targets[at].index].shiftMW)
	}
	blur := dense.Largest(scheduled.gains...)
	doubtMW := lastDigits*sizeMW + refinedMW(pair.Factor, blur, scheduled.flowsMW...)
	if pair.Factor == 0 {
		doubtMW += faintMW
	}
	return do(pair, blur, n.flowAt(at), outage, doubtMW)
}

// CodeCommitted codes all but what is shown.
func (d *Docket) CodeCommitted(c *wire.Coder) {
	wire.Each(c, &d.Entries, grid.MaxNamed, func(c *wire.Coder, e *Entry) {
		wire.Each(c, &e.Regions, grid.MaxMembers, wire.Uint[int])
		wire.Uint(c, &e.Fate)
		wire.Uint(c, &e.Grade)
	})
	wire.List(c, &d.Busy, maxRegions)
	hasFleet := d.Fleet != nil
	if c.BoolAndMore(&hasFleet, len(d.Remnants) > 0) {
		codeRemnants(c, &d.Remnants)
	}
	if hasFleet && c.Decoding() {
		d.Fleet = new(Fleet)
	}
	if hasFleet {
		d.Fleet.codeCommitted(c)
	}
	c.Fixed(d.Root[:])
}

// Code implements wire.Value.
func (d *Docket) Code(c *wire.Coder) {
	const longestPath = 14 // for grid.MaxNamed
	d.CodeCommitted(c)
	if d.Fleet != nil {
		d.Fleet.codeShown(c)
	}
	for i := range d.Remnants {
		d.Remnants[i].codeShown(c)
	}
	var before []merkle.Hash
	wire.Each(c, &d.Shown, grid.MaxNamed, func(c *wire.Coder, s *Shown) {
		wire.Uint(c, &s.Number)
		wire.List(c, &s.Parts, grid.MaxMembers)
		wire.Path(c, &s.Path, before, longestPath)
		before = s.Path
	})
}
