package contingency

import (
	"encoding/binary"
	"math"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// A dispatch commits to lists of the guarded named contingencies in which each region has a part, the strongest first.
// Each region works out its own lists, and sees that they are the dispatch's. So what another region is shown of them is true,
// and that region need be shown only the starts that it cannot rule out: as with single outages in brief.go.
//
// A contingency is local if one region has all its members, and otherwise shared. Replicas that lie could give each region
// another account of a shared one. So the dispatch also commits to those by number, which leaves room for only one account.
// A census keeps invented parts out of that: see docket_census.go.
//
// This file has the message. The replicas make it in screen_docket.go, and a region checks it in docket_open.go and docket_check.go.

// A kind says by which bound a contingency is ruled out. Each region has a list of each kind.
type kind int

const (
	branchesOnly kind = iota
	splitsKnot        // likewise, but it has lifts: see lift.go. Only a docket tells it from the first kind.
	producers         // it loses units, and none of those takes power: see levers.go
	anyUnits
	kinds
)

// NamedListsPerRegion is how many lists a docket has of each region.
const NamedListsPerRegion = int(kinds)

// listOf numbers a list, in a pool of so many regions.
func listOf(k kind, regionIndex, regions int) int { return int(k)*regions + regionIndex }

// unbounded is the grade of a contingency that no bound rules out, so that every region is shown it.
const unbounded Grade = math.MaxUint8

// A Docket is a brief's account of the named contingencies.
type Docket struct {
	// The dispatch commits to these, but for the angles that the fleets show.
	Busy       []Bitmap // by region: see holding
	Census     Census
	Fleet      *Fleet  // nil unless the pool may lose a unit
	Remnants   []Fleet // ascending
	Tops       []Grade // the first grade of each list
	Root       merkle.Hash
	SharedRoot merkle.Hash

	// Starts are ascending. Those of the reader's own lists have no entries.
	Starts []Start
	// Shared has each shared contingency in which the reader has a part, ascending.
	Shared []Shared
}

// A Start is that of one list.
type Start struct {
	List    int
	Entries []Entry
	Rest    Tail
	Path    []merkle.Hash
}

// An Entry is a guarded contingency in a list. It has its parts with their flows, or else just their digest.
type Entry struct {
	Number int
	Grade  Grade
	Sides  Sides // of its part in the list's region
	Parts  []Part
	Digest merkle.Hash

	filed *filed // only in a replica's own docket
}

// Shared is what the reader lacks of a shared contingency.
type Shared struct {
	Number int
	Own    merkle.Hash // the digest of the reader's part
	Others []Part      // with their flows
	Path   []merkle.Hash
}

// A filed contingency is a fault at a dispatch's flows.
type filed struct {
	*fault
	carrying        []Part        // its parts with their flows
	shapes, digests []merkle.Hash // of those
	digest          merkle.Hash
	// Only one that is guarded has these.
	events [2]*event // as it was scheduled, and as it is published
	kind   kind
	grade  Grade
	sides  map[int]Sides // by the index of a part's region
}

// file takes a fault's parts with their flows.
func (f *fault) file(carrying []Part) *filed {
	c := &filed{fault: f, carrying: carrying}
	for i := range carrying {
		c.shapes = append(c.shapes, carrying[i].shape())
		c.digests = append(c.digests, carrying[i].digest(c.shapes[i]))
	}
	c.digest = digestOf(c.digests)
	if f.fate != guarded {
		return c
	}
	member := func(k *lost) *Member { return &carrying[k.part].Members[k.at] }
	scheduled := f.at(func(k *lost) float64 { return member(k).FlowMW })
	published := f.at(func(k *lost) float64 { return member(k).FlowMW + member(k).BackMW })
	c.events, c.kind, c.grade = [2]*event{scheduled, published}, max(scheduled.kind, published.kind), unbounded
	if f.splits() {
		c.kind = splitsKnot
	}
	if !f.feltEverywhere() {
		c.grade = exactGradeOf(max(scheduled.strengthMW, published.strengthMW))
	}
	c.findSides()
	return c
}

// exactGradeOf uses no logarithm, so every processor gives the same grade.
func exactGradeOf(strengthMW float64) Grade {
	if !(strengthMW < boundMW(unbounded-1)/2) {
		return unbounded
	}
	power := max(strengthMW, boundMW(1))
	for steps := 1; steps < gradesPerDoubling; steps *= 2 {
		power *= power
	}
	_, doublings := math.Frexp(power)
	return Grade(gradeOfOneMW + doublings)
}

// strongestFirst is the order of a list.
func strongestFirst(a, b *filed) int {
	if a.grade != b.grade {
		return int(b.grade) - int(a.grade)
	}
	return a.number - b.number
}

func digestsOf(parts []Part) []merkle.Hash {
	digests := make([]merkle.Hash, len(parts))
	for i := range parts {
		digests[i] = parts[i].Digest()
	}
	return digests
}

// digestOf takes those of a contingency's parts.
func digestOf(parts []merkle.Hash) merkle.Hash {
	all := append(make([]byte, 0, 128), "tieline/v1/named-parts"...)
	for i := range parts {
		all = append(all, parts[i][:]...)
	}
	return merkle.Leaf(all)
}

// before returns the tail of a list that has one more entry at its strong end.
func (t Tail) before(number int, g Grade, sides Sides, digest merkle.Hash) Tail {
	link := append(make([]byte, 0, 128+MaxSides), "tieline/v1/named-list"...)
	link = binary.BigEndian.AppendUint64(link, uint64(number))
	link = append(append(link, g), digest[:]...)
	link = append(append(link, t.Grade), t.Hash[:]...)
	return Tail{merkle.Leaf(append(link, sides...)), g}
}

// tailsOfNamed returns the tail at each place of a list of the region at an index, and one past the last.
func tailsOfNamed(list []*filed, regionIndex int) []Tail {
	tails := make([]Tail, len(list)+1)
	for at, c := range slices.Backward(list) {
		tails[at] = tails[at+1].before(c.number, c.grade, c.sides[regionIndex], c.digest)
	}
	return tails
}

// isLocal reports whether a part has every member of its contingency, so that no other region can have any.
func (part *Part) isLocal(named grid.NamedContingency) bool {
	return len(part.Members) == membersNamed(&named)
}

// CodeCommitted codes what the dispatch commits to.
func (d *Docket) CodeCommitted(c *wire.Coder) {
	wire.List(c, &d.Busy, maxRegions)
	d.Census.Code(c)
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
	CodeGrades(c, &d.Tops)
	c.Fixed(d.Root[:])
	c.Fixed(d.SharedRoot[:])
}

// Code implements wire.Value.
func (d *Docket) Code(c *wire.Coder) {
	const longestPath = 18 // for grid.MaxNamed, and for the lists of maxRegions
	d.CodeCommitted(c)
	if d.Fleet != nil {
		d.Fleet.codeShown(c)
	}
	for i := range d.Remnants {
		d.Remnants[i].codeShown(c)
	}
	var before []merkle.Hash
	wire.Each(c, &d.Starts, NamedListsPerRegion*maxRegions, func(c *wire.Coder, s *Start) {
		wire.Uint(c, &s.List)
		wire.List(c, &s.Entries, grid.MaxNamed)
		s.Rest.Code(c)
		wire.Path(c, &s.Path, before, longestPath)
		before = s.Path
	})
	before = nil
	wire.Each(c, &d.Shared, grid.MaxNamed, func(c *wire.Coder, s *Shared) {
		wire.Uint(c, &s.Number)
		c.Fixed(s.Own[:])
		wire.List(c, &s.Others, grid.MaxMembers)
		wire.Path(c, &s.Path, before, longestPath)
		before = s.Path
	})
}

// Code implements wire.Value.
func (e *Entry) Code(c *wire.Coder) {
	wire.Uint(c, &e.Number)
	wire.Uint(c, &e.Grade)
	e.Sides.Code(c)
	wire.List(c, &e.Parts, grid.MaxMembers)
	if len(e.Parts) == 0 {
		c.Fixed(e.Digest[:])
	}
}

// ruledOut is harmless for a named contingency.
func ruledOut(g Grade, feared float64) bool { return g != unbounded && harmless(g, feared) }
