package contingency

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
)

// tasks see that an opened docket is true of the region, and visit each pair that may be full.
func (n *namedAudit) tasks(toleranceFactor float64, do visit) (tasks []task) {
	n.counted, n.ownLists, n.events = Count{}, [kinds][]*filed{}, map[int][2]*event{}
	if n.docket == nil {
		return []task{n.checkCount}
	}
	for i := range n.docket.Remnants {
		tasks = append(tasks, func() error { return n.checkRemnant(&n.docket.Remnants[i]) })
	}
	for run := range slices.Chunk(n.own.parts, namedPerRun) {
		tasks = append(tasks, func() error { return n.takeOwn(run) })
	}
	tasks = append(tasks, n.checkOwnLists, n.checkCount)
	for run := range slices.Chunk(n.shown, namedPerRun) {
		tasks = append(tasks, func() error { return n.takeShown(run) })
	}
	return append(tasks, func() error { return n.eachPair(toleranceFactor, do) })
}

// namedPerRun bounds how far a step can overrun its budget. A run's contingencies are worked out on several cores.
const namedPerRun = 32

// An account is a contingency's parts with their flows, from a sender who may be hostile.
type account struct {
	number int
	parts  []Part
	filed  *filed // once it is worked out
}

// takeOwn works out some contingencies in which the region has a part.
func (n *namedAudit) takeOwn(run []numberedPart) error {
	accounts := make([]account, len(run))
	for i, own := range run {
		part := n.exposure.pickingUp(own.Part, own.number, n.fleetFor(own.number))
		parts := []Part{part.carrying(func(id int) carried { return n.carried[n.exposure.at[id]] })}
		if s := n.docket.shared(own.number); s != nil {
			parts = slices.Insert(slices.Clone(s.Others), s.placeOf(n.regionIndex), parts[0])
		}
		accounts[i] = account{own.number, parts, n.filedWith(own.number, parts)}
	}
	if err := n.workOut(accounts); err != nil {
		return err
	}
	for _, a := range accounts {
		c, s := a.filed, n.docket.shared(a.number)
		if s != nil && c.digests[s.placeOf(n.regionIndex)] != s.Own {
			return fmt.Errorf("the region's part of named contingency %d is misstated", a.number)
		}
		if err := n.docket.Census.checkAccount(a.number, &n.under.Named[a.number-1], a.parts); err != nil {
			return err
		}
		c.countIn(&n.counted, n.regionIndex)
		if c.fate == guarded {
			n.ownLists[c.kind] = append(n.ownLists[c.kind], c)
		}
	}
	return nil
}

// shared takes an opened docket. It returns nil for a contingency that is local.
func (d *Docket) shared(number int) *Shared {
	at, found := slices.BinarySearchFunc(d.Shared, number, func(s Shared, number int) int { return s.Number - number })
	if !found {
		return nil
	}
	return &d.Shared[at]
}

// takeShown works out some contingencies of other regions.
func (n *namedAudit) takeShown(run []*Entry) error {
	accounts := make([]account, len(run))
	for i, e := range run {
		accounts[i] = account{e.Number, e.Parts, n.filedAlready(e)}
	}
	if err := n.workOut(accounts); err != nil {
		return err
	}
	for i, a := range accounts {
		if a.filed.fate != guarded || a.filed.grade != run[i].Grade {
			return fmt.Errorf("named contingency %d is wrongly guarded against, or graded", a.number)
		}
	}
	return nil
}

// workOut files each of some accounts that is not filed yet, and keeps the events of all that are guarded.
func (n *namedAudit) workOut(accounts []account) error {
	x := n.exposure
	eachNs := n.skeleton.tripNs(n.regionIndex)
	err := dense.CheckEach(len(accounts), eachNs, func(i int) (err error) {
		if a := &accounts[i]; a.filed == nil {
			a.filed, err = n.fileAfresh(a.number, a.parts)
		}
		return err
	})
	if err != nil {
		return err
	}
	var events []*event
	for _, a := range accounts {
		if t := a.filed.trip; t != nil && t != x.audited[a.number].tripIfAny() {
			*n.budget -= Budget(len(t.members))
		}
		x.audited[a.number] = a.filed.fault
		if a.filed.fate == guarded {
			n.events[a.number], events = a.filed.events, append(events, a.filed.events[0])
		}
	}
	n.budget.Spend(x.findColumns(events))
	return nil
}

// fileAfresh changes nothing, so that several can run at once.
func (n *namedAudit) fileAfresh(number int, parts []Part) (*filed, error) {
	if !n.skeleton.fitsParts(n.under.Named[number-1], parts) {
		return nil, fmt.Errorf("named contingency %d is not described in the pool's network", number)
	}
	f := n.skeleton.newFault(number, n.under, parts, n.docket.Busy, n.fleetFor(number), n.exposure.audited[number])
	if n.own.has(number) {
		f = f.vetted(math.Inf(1))
	}
	if f.needsRemnant() {
		return nil, fmt.Errorf("what survives named contingency %d is not shown", number)
	}
	return f.file(parts), nil
}

// checkOwnLists is what makes them true for every other region.
func (n *namedAudit) checkOwnLists() error {
	for k, list := range n.ownLists {
		slices.SortFunc(list, strongestFirst)
		if tailsOfNamed(list, n.regionIndex)[0] != n.ownTails[k] {
			return errors.New("the region's own named contingencies are hidden, invented, misstated or misgraded")
		}
	}
	return nil
}

func (n *namedAudit) checkCount() error {
	if n.counted != n.Named {
		return errors.New("the named contingencies are miscounted")
	}
	return nil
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

// eachPair visits the priced pairs, and all that may be over at either the scheduled or the published flows.
func (n *namedAudit) eachPair(toleranceFactor float64, do visit) (err error) {
	x, seen := n.exposure, map[listedPair]bool{}
	once := func(at int, e *event) {
		if pair := (listedPair{at, e.number}); err == nil && !seen[pair] {
			seen[pair], err = true, n.visitPair(at, n.events[e.number], do)
		}
	}
	var priced []sighted
	for _, p := range n.Priced {
		_, number := grid.SplitOutage(p.Outage)
		if number == 0 {
			continue
		}
		at, found := x.at[p.Line]
		if !found || n.events[number][0] == nil {
			return fmt.Errorf("branch %d has a price for named contingency %d, which is not guarded against", p.Line, number)
		}
		priced = append(priced, sighted{at, n.events[number][0], math.NaN()}) // which no floor rules out
	}
	var events [2][]*event
	for _, number := range slices.Sorted(maps.Keys(n.events)) {
		events[0], events[1] = append(events[0], n.events[number][0]), append(events[1], n.events[number][1])
	}
	scheduled, published := n.searchAt(0, n.Give, once), n.searchAt(1, n.Give.Published(), once)
	scheduled.visitSighted([][]sighted{priced})
	earlier, allowed := x.shortlists, allowances(toleranceFactor)
	if n.aide != nil {
		scheduled.runAfter(earlier[0], events[0], allowed[0])
	} else {
		for at := range scheduled.floorsMW {
			scheduled.floorsMW[at] -= min(skinMW, max(scheduled.roomMW(at)/2, 0))
		}
		earlier[1] = scheduled.listing(newRoll(events[0], len(n.skeleton.regions)), func(number int) *event { return n.events[number][0] })
	}
	published.runAfter(earlier[1], events[1], allowed[1])
	return err
}

// searchAt returns a search for what is over its limit, once so much of the take-back has been added.
func (n *namedAudit) searchAt(ofBack float64, give Give, visit func(at int, e *event)) *search {
	x := n.exposure
	s := &search{x, make([]float64, len(x.targets)), make([]float64, len(x.targets)), visit}
	for at, t := range x.targets {
		s.flowsMW[at], s.floorsMW[at] = n.carried[at].mw+ofBack*n.carried[at].backMW, math.Inf(1)
		if rateMW := x.ratingMW(&n.View, at); rateMW > 0 {
			s.floorsMW[at] = rateMW + give.OverMW(t.id)
		}
	}
	return s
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
	blur := scheduled.blur()
	doubtMW := lastDigits*sizeMW + refinedMW(pair.Factor, blur, scheduled.flowsMW...)
	if pair.Factor == 0 {
		doubtMW += faintMW
	}
	return do(pair, blur, n.carried[at], outage, doubtMW)
}
