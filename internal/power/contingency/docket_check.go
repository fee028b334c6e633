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
func (n *namedAudit) tasks(do visit) (tasks []task) {
	n.counted, n.ownLists, n.events = Count{}, [kinds][]*filed{}, map[int][2]*event{}
	if n.docket == nil {
		return []task{n.checkCount}
	}
	for i := range n.docket.Remnants {
		tasks = append(tasks, func() error { return n.checkRemnant(&n.docket.Remnants[i]) })
	}
	for _, own := range n.own.parts {
		tasks = append(tasks, func() error { return n.takeOwn(own) })
	}
	tasks = append(tasks, n.checkOwnLists, n.checkCount)
	for _, e := range n.shown {
		tasks = append(tasks, func() error { return n.takeShown(e) })
	}
	return append(tasks, func() error { return n.eachPair(do) })
}

// takeOwn works out a contingency in which the region has a part.
func (n *namedAudit) takeOwn(own numberedPart) error {
	fleet := n.fleetFor(own.number)
	part := n.exposure.pickingUp(own.Part, own.number, fleet)
	part = part.carrying(func(id int) carried { return n.carried[n.exposure.at[id]] })
	parts, place := []Part{part}, 0
	byNumber := func(s Shared, number int) int { return s.Number - number }
	at, isShared := slices.BinarySearchFunc(n.docket.Shared, own.number, byNumber)
	if isShared {
		place = n.docket.Shared[at].placeOf(n.regionIndex)
		parts = slices.Insert(slices.Clone(n.docket.Shared[at].Others), place, part)
	}
	c, err := n.workOut(own.number, parts, fleet)
	if err != nil {
		return err
	}
	if isShared && c.digests[place] != n.docket.Shared[at].Own {
		return fmt.Errorf("the region's part of named contingency %d is misstated", own.number)
	}
	c.countIn(&n.counted, n.regionIndex)
	if c.fate == guarded {
		n.ownLists[c.kind] = append(n.ownLists[c.kind], c)
		n.keep(c)
	}
	return nil
}

// takeShown works out a contingency of other regions.
func (n *namedAudit) takeShown(e *Entry) (err error) {
	c := e.filed
	if !n.filedAlready(e) {
		c, err = n.workOut(e.Number, e.Parts, n.fleetFor(e.Number))
		if err != nil {
			return err
		}
	}
	if c.fate != guarded || c.grade != e.Grade {
		return fmt.Errorf("named contingency %d is wrongly guarded against, or graded", e.Number)
	}
	n.keep(c)
	return nil
}

// keep takes a contingency that is guarded.
func (n *namedAudit) keep(c *filed) {
	n.events[c.number] = c.events
	n.budget.Spend(n.exposure.sweepAll(c.events[:1]))
}

// workOut takes a contingency's parts with their flows, from a sender who may be hostile.
func (n *namedAudit) workOut(number int, parts []Part, fleet *fleet) (*filed, error) {
	if c := n.screener.filedWith(number, parts); c != nil {
		return c, nil
	}
	named := n.under.Named[number-1]
	if !n.skeleton.fitsParts(named, parts) {
		return nil, fmt.Errorf("named contingency %d is not described in the pool's network", number)
	}
	last := n.exposure.audited[number]
	f := n.skeleton.newFault(number, n.under, parts, n.docket.Busy, fleet, last)
	if n.own.has(number) {
		f = f.vetted()
	}
	n.exposure.audited[number] = f
	if f.trip != last.tripIfAny() {
		*n.budget -= Budget(len(named.Branches) + len(named.Gens))
	}
	if f.needsRemnant() {
		return nil, fmt.Errorf("what survives named contingency %d is not shown", number)
	}
	return f.file(parts), nil
}

// filedWith returns a contingency of a replica's last briefs, if that has these very parts. c may be nil.
func (c *Screener) filedWith(number int, parts []Part) *filed {
	if c == nil || c.briefed == nil {
		return nil
	}
	if own := c.briefed.all[number-1]; own != nil && slices.EqualFunc(own.carrying, parts, Part.equal) {
		return own
	}
	return nil
}

// checkOwnLists is what makes them true for every other region.
func (n *namedAudit) checkOwnLists() error {
	for k, list := range n.ownLists {
		slices.SortFunc(list, strongestFirst)
		if tailsOfNamed(list)[0] != n.ownTails[k] {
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
			flow := n.carried[at]
			s.flowsMW[at], s.floorsMW[at] = flow.mw+float64(published)*flow.backMW, math.Inf(1)
			if rateMW := x.ratingMW(&n.View, at); rateMW > 0 {
				s.floorsMW[at] = rateMW + give.OverMW(t.id)
			}
		}
		var events []*event
		for _, number := range slices.Sorted(maps.Keys(n.events)) {
			events = append(events, n.events[number][published])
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
	return do(pair, blur, n.carried[at], outage, doubtMW)
}
