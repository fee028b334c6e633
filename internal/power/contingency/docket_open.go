package contingency

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/power/grid"
)

// A namedAudit is the part of an audit that checks the named contingencies.
type namedAudit struct {
	*Audit
	docket   *Docket
	exposure *exposure
	carried  []carried // by target
	own      holding
	fleet    *fleet
	shown    []*Entry // those that have their parts
	ownTails [kinds]Tail

	// The check sets these.
	counted  Count
	ownLists [kinds][]*filed
	events   map[int][2]*event // scheduled and published, by number
}

// openDocket sees that a docket, which may be nil, shows just what it commits to, and enough. feared is as Patch.fears gives it.
func (a *Audit) openDocket(d *Docket, feared []dread) (*namedAudit, error) {
	n, regions := &namedAudit{Audit: a, docket: d}, len(a.skeleton.regions)
	if d == nil && len(a.under.Named) == 0 {
		return n, nil
	}
	if d == nil || len(a.under.Named) == 0 {
		return nil, errors.New("the named contingencies are not those of the pool")
	}
	if len(d.Busy) != regions || len(d.Tops) != NamedListsPerRegion*regions {
		return nil, errors.New("the named contingencies are not those of the pool's regions")
	}
	if err := cmp.Or(a.openFleet(d.Fleet), a.openRemnants(d.Remnants)); err != nil {
		return nil, err
	}
	if err := n.openOwn(); err != nil {
		return nil, err
	}
	if err := cmp.Or(n.openShared(), n.openStarts()); err != nil {
		return nil, err
	}
	return n, n.checkShowsEnough(feared)
}

// openOwn works out the region's parts, and sees that what the docket says of its buses is true.
func (n *namedAudit) openOwn() error {
	n.exposure, n.own = n.exposedTo(n.network(n.under), n.Capacities), n.holdingOf(&n.View)
	for at := range n.exposure.targets {
		n.carried = append(n.carried, n.exposure.flow(&n.View, n.flows, at))
	}
	if !bytes.Equal(n.docket.Busy[n.regionIndex], n.own.busy) {
		return errors.New("the region's idle buses are misstated")
	}
	if err := n.docket.Census.check(n.under.Named, len(n.skeleton.regions), n.regionIndex, &n.own); err != nil {
		return err
	}
	n.fleet = n.skeleton.fleetOf(n.docket.Fleet)
	if n.fleet == nil {
		return nil
	}
	return n.checkFleet(n.fleet, n.own.capacitiesMW)
}

// openShared sees that the docket has the dispatch's one account of each shared contingency in which the region has a part.
func (n *namedAudit) openShared() error {
	left := n.docket.Shared
	for _, own := range n.own.parts {
		if own.isLocal(n.under.Named[own.number-1]) {
			continue
		}
		if len(left) == 0 || left[0].Number != own.number {
			return fmt.Errorf("the other parts of named contingency %d are not shown", own.number)
		}
		s := &left[0]
		digest := digestOf(slices.Insert(digestsOf(s.Others), s.placeOf(n.regionIndex), s.Own))
		if !merkle.Verify(n.docket.SharedRoot, digest, s.Number-1, len(n.under.Named), s.Path) {
			return fmt.Errorf("named contingency %d is not shown as the dispatch has it", s.Number)
		}
		left = left[1:]
	}
	if len(left) > 0 {
		return fmt.Errorf("the region does not share named contingency %d", left[0].Number)
	}
	return nil
}

// placeOf is where the part of the region at an index goes among the others.
func (s *Shared) placeOf(regionIndex int) (at int) {
	for at < len(s.Others) && s.Others[at].Index < regionIndex {
		at++
	}
	return at
}

// openStarts sees that each is that of a list in the dispatch, and that all give one account of each contingency.
func (n *namedAudit) openStarts() error {
	d, regions, last := n.docket, len(n.skeleton.regions), -1
	known := map[int]Tail{} // the digest and the grade, by number
	for i := range d.Starts {
		s := &d.Starts[i]
		tail := s.Rest
		for at := range slices.Backward(s.Entries) {
			e := &s.Entries[at]
			mark := Tail{n.digestOfEntry(e), e.Grade}
			if before, seen := known[e.Number]; seen && before != mark {
				return fmt.Errorf("there are two accounts of named contingency %d", e.Number)
			}
			known[e.Number], tail = mark, tail.before(e.Number, e.Grade, e.Sides, mark.Hash)
		}
		// A list whose top is 0 is empty, which is all that its owner checks of it.
		if s.List <= last || tail.Grade == 0 || !merkle.Verify(d.Root, tail.leaf(), s.List, len(d.Tops), s.Path) || tail.Grade != d.Tops[s.List] {
			return errors.New("a list of named contingencies is not shown as the dispatch has it")
		}
		if s.List%regions == n.regionIndex {
			n.ownTails[s.List/regions] = tail
		}
		if err := n.noteShown(s); err != nil {
			return err
		}
		last = s.List
	}
	for k, tail := range n.ownTails {
		if tail.Grade != d.Tops[listOf(kind(k), n.regionIndex, regions)] {
			return errors.New("the region's own list of named contingencies is not shown")
		}
	}
	slices.SortFunc(n.shown, func(a, b *Entry) int { return a.Number - b.Number })
	for i := 1; i < len(n.shown); i++ {
		if n.shown[i].Number == n.shown[i-1].Number {
			return fmt.Errorf("named contingency %d is shown twice", n.shown[i].Number)
		}
	}
	return nil
}

func (n *namedAudit) digestOfEntry(e *Entry) merkle.Hash {
	switch {
	case len(e.Parts) == 0:
		return e.Digest
	case n.filedAlready(e) != nil:
		return e.filed.digest
	}
	return digestOf(digestsOf(e.Parts))
}

// filedAlready returns nil unless a replica is auditing its own work. It audits every region, and would otherwise
// work out each contingency again for all that are shown it.
func (n *namedAudit) filedAlready(e *Entry) *filed {
	if n.aide == nil {
		return nil
	}
	return e.filed
}

// noteShown takes the entries of a start that have their parts.
func (n *namedAudit) noteShown(s *Start) error {
	for at := range s.Entries {
		e := &s.Entries[at]
		if len(e.Parts) == 0 {
			continue
		}
		if e.Number < 1 || e.Number > len(n.under.Named) {
			return fmt.Errorf("the pool has no named contingency %d", e.Number)
		}
		claimsOwn := slices.ContainsFunc(e.Parts, func(part Part) bool { return part.Index == n.regionIndex })
		if claimsOwn || n.own.has(e.Number) {
			return fmt.Errorf("another list speaks for the region's part of named contingency %d", e.Number)
		}
		n.shown = append(n.shown, e)
	}
	return nil
}

// knows reports whether the check will work out a contingency.
func (n *namedAudit) knows(number int) bool {
	_, shown := slices.BinarySearchFunc(n.shown, number, func(e *Entry, number int) int { return e.Number - number })
	return shown || n.own.has(number)
}

// strongestUnknown returns, by list, the highest grade of the other regions' contingencies that the check will not work out.
// It also reports of which kinds some are shown.
func (n *namedAudit) strongestUnknown() (grades []Grade, hasKind [kinds]bool) {
	grades, regions := slices.Clone(n.docket.Tops), len(n.skeleton.regions)
	for _, s := range n.docket.Starts {
		grades[s.List] = s.Rest.Grade
		for _, e := range s.Entries {
			if !n.knows(e.Number) {
				grades[s.List] = max(grades[s.List], e.Grade)
			} else if !n.own.has(e.Number) {
				hasKind[s.List/regions] = true
			}
		}
	}
	for k := range kinds {
		grades[listOf(k, n.regionIndex, regions)] = 0
	}
	return grades, hasKind
}

// checkShowsEnough sees that the bounds rule out all that the docket does not show.
func (n *namedAudit) checkShowsEnough(feared []dread) error {
	grades, hasKind := n.strongestUnknown()
	regions := len(feared)
	boundsMW := finiteBoundsMW(grades[listOf(producers, 0, regions):])
	ofUnits := n.exposure.unitFears(&n.View, n.carried, n.Give, n.fleet, boundsMW, signedMargin)
	feared = slices.Concat(feared, n.knotFears(feared), ofUnits)
	for list, g := range grades {
		// The bounds pass over a line that nothing moves. Any one contingency holds that to its emergency rating.
		noneShown := g > 0 && !hasKind[list/regions]
		if noneShown || !ruledOut(g, feared[list].fear) && !n.clearsUnknown(list, feared[list]) {
			region := n.skeleton.regions[list%regions].Region
			return fmt.Errorf("some named contingencies of region %d that matter here are not shown", region)
		}
	}
	for _, p := range n.Priced {
		if _, number := grid.SplitOutage(p.Outage); number != 0 && !n.knows(number) {
			return fmt.Errorf("named contingency %d has a price, but is not shown", number)
		}
	}
	return nil
}

// clearsUnknown reports whether all of a list that the check will not work out is harmless, by its grade or else by its sides.
func (n *namedAudit) clearsUnknown(list int, d dread) bool {
	at, found := slices.BinarySearchFunc(n.docket.Starts, list, func(s Start, list int) int { return s.List - list })
	if !found || !ruledOut(n.docket.Starts[at].Rest.Grade, d.fear) {
		return false
	}
	regions := len(n.skeleton.regions)
	s := n.sifter(d, list%regions, kind(list/regions), signedMargin)
	return !slices.ContainsFunc(n.docket.Starts[at].Entries, func(e Entry) bool {
		return !n.knows(e.Number) && !ruledOut(e.Grade, d.fear) && !s.clears(e.Grade, e.Sides)
	})
}

// finiteBoundsMW has 0 for a grade that no bound is asked to rule out.
func finiteBoundsMW(grades []Grade) []float32 {
	mw := make([]float32, len(grades))
	for i, g := range grades {
		if g > 0 && g != unbounded {
			mw[i] = topOf(boundMW(g))
		}
	}
	return mw
}

// top is the highest grade that the bound for lost branches must rule out. d may be nil.
func (d *Docket) top() (top Grade) {
	raise := func(g Grade) {
		if g != unbounded {
			top = max(top, g)
		}
	}
	if d == nil {
		return 0
	}
	for _, g := range d.Tops {
		raise(g)
	}
	for _, s := range d.Starts {
		raise(s.Rest.Grade)
		for _, e := range s.Entries {
			raise(e.Grade)
		}
	}
	return top
}
