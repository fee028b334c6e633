package register

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"math"
	"slices"
	"strconv"

	"tieline.dev/tieline/internal/power/grid"
)

// A piece is either a row of the new case, or equipment that the register knows.
type piece struct {
	id     int // its permanent number; a row has none until every row is matched
	inCase int // its number in the new case, or in the last one that had it
	at     [2]int
	name   string
	mrid   string
	// key is its name in a form that survives a turn and a renumbering of buses. title is the rest of a RAW name.
	key, title string
	keyed      bool // its file tells it from all others by its buses and an identifier, or by an mRID, and shows no number for it
	// figures is a digest of all its figures, and build of those that seldom change, such as a reactance.
	figures, build string

	retired bool
	far     bool // a bus that the region only has a tie or a link to
	owner   int  // the other region that has enrolled it, or in which a far bus lies
	oneWay  bool // a link that is another thing when it is turned round

	match   *piece
	theirs  *piece // what a row is in another region's enrolment
	settled bool   // an answer or a question has dealt with it, so no rule may
	turned  bool
}

func (p *piece) open() bool { return p.match == nil && !p.settled }

// place is the same for a branch either way round.
func (p *piece) place() [2]int { return [2]int{min(p.at[0], p.at[1]), max(p.at[0], p.at[1])} }

func (p *piece) hasEnd(bus int) bool { return bus != 0 && (p.at[0] == bus || p.at[1] == bus) }

func (p *piece) sharesEnd(q *piece) bool { return p.hasEnd(q.at[0]) || p.hasEnd(q.at[1]) }

func (p *piece) opposes(q *piece) bool { return p.at[0] == q.at[1] || p.at[1] == q.at[0] }

// couldBe is false where the files themselves say that two are different things.
func (p *piece) couldBe(q *piece) bool {
	if p.mrid != "" && q.mrid != "" && p.mrid != q.mrid {
		return false
	}
	return !(p.oneWay && p.opposes(q))
}

func pair(known, row *piece) { known.match, row.match = row, known }

// A table has the pieces of one kind.
type table struct {
	kind   grid.Kind
	known  []*piece // ascending by their numbers in the last case
	rows   []*piece // ascending by their numbers in this one
	byID   map[int]*piece
	byCase map[int]*piece // of the rows
	// foreign has what other regions have enrolled, by number.
	foreign map[int]*piece
}

// idOf is the permanent number of what the case has under a number.
func (t *table) idOf(inCase int) int {
	if row := t.byCase[inCase]; row != nil {
		return row.id
	}
	return inCase
}

// isEquivalent reports whether a number is that of something which stands for a network outside the pool. Those are no
// equipment. Every member works them out from the same case, and must number them alike, so they are not matched.
func isEquivalent(k grid.Kind, id int) bool { return k != grid.BusKind && id >= grid.FirstEquivalent }

// fill lists a kind's pieces. The buses must have been matched before any other kind is listed.
func (m *matching) fill(k grid.Kind) *table {
	t := &m.tables[k]
	*t = table{kind: k, byID: map[int]*piece{}, byCase: map[int]*piece{}}
	t.foreign = m.foreign(t)
	for i, file := range m.files {
		for _, p := range knownIn(file, k, t.byID) {
			p.retired = p.retired || i > 0
			t.known, t.byID[p.id] = append(t.known, p), p
		}
	}
	slices.SortStableFunc(t.known, func(a, b *piece) int { return a.inCase - b.inCase })
	sums := sumsOf(m.next)
	for _, listed := range m.next.Places(k) {
		if isEquivalent(k, listed.ID) {
			continue
		}
		buses := &m.tables[grid.BusKind]
		row := pieceOf(m.next, k, listed.ID, [2]int{buses.idOf(listed.At[0]), buses.idOf(listed.At[1])}, sums)
		row.id, row.mrid = 0, cmp.Or(m.MRIDs.Of(k).Of(listed.ID), row.mrid)
		t.rows, t.byCase[row.inCase] = append(t.rows, row), row
	}
	return t
}

func newestFirst(files []*grid.Region) []*grid.Region {
	files = slices.Clone(files)
	slices.SortStableFunc(files, func(a, b *grid.Region) int { return b.Register.Serial - a.Register.Serial })
	return files
}

// knownIn lists the pieces of a file, retired or not, but for some.
func knownIn(file *grid.Region, k grid.Kind, but map[int]*piece) (all []*piece) {
	sums := sumsOf(file)
	for _, listed := range file.Places(k) {
		if but[listed.ID] == nil && !isEquivalent(k, listed.ID) {
			p := pieceOf(file, k, listed.ID, listed.At, sums)
			p.inCase = cmp.Or(file.Register.Entry(k, p.id).InCase, p.id)
			all = append(all, p)
		}
	}
	for _, e := range *file.Register.Of(k) {
		if but[e.ID] == nil && e.Retired != nil {
			p := &piece{id: e.ID, inCase: cmp.Or(e.InCase, e.ID), name: file.NameOf(k, e.ID), mrid: e.MRID, retired: true}
			copy(p.at[:], e.Retired.At)
			p.figures, p.key = e.Retired.Figures, e.Retired.Key
			all = append(all, p)
		}
	}
	return all
}

// sumsOf lists the interfaces of each branch.
func sumsOf(file *grid.Region) map[int][]grid.LimitedInterface {
	sums := map[int][]grid.LimitedInterface{}
	for _, f := range file.Interfaces {
		for _, signed := range f.Branches {
			sums[max(signed, -signed)] = append(sums[max(signed, -signed)], f)
		}
	}
	return sums
}

// figuresIn are a branch's parts in some interfaces. They count among its figures, or twins could swap places in one.
func figuresIn(sums []grid.LimitedInterface, branch int, forwards float64) (figures []float64) {
	for _, f := range sums {
		low, high := forwards*float64(f.MinMW), forwards*float64(f.MaxMW)
		switch {
		case f.IsAngleLimit():
			figures = append(figures, min(low, high), max(low, high))
		case slices.Contains(f.Branches, branch):
			figures = append(figures, forwards*float64(f.ID))
		default:
			figures = append(figures, -forwards*float64(f.ID))
		}
	}
	return figures
}

func pieceOf(file *grid.Region, k grid.Kind, id int, at [2]int, sums map[int][]grid.LimitedInterface) *piece {
	p := &piece{id: id, inCase: id, at: at, name: file.Names.Of(k).Of(id), mrid: file.Register.Entry(k, id).MRID}
	forwards := 1.0 // figures that have a direction are taken from the lower bus
	if at[0] > at[1] {
		forwards = -1
	}
	switch k {
	case grid.GenKind:
		g := file.Gen(id)
		p.build = digest(g.MinMW, g.MaxMW)
		p.figures = digest(append(costOf(g.C2, g.C1, g.C0, g.Curve), g.MinMW, g.MaxMW, g.RampUp, g.RampDown, one(g.InService))...)
	case grid.BranchKind:
		b := file.Branch(id)
		p.build = digest(b.MWPerRad, b.Resistance)
		own := []float64{b.MWPerRad, b.Resistance, forwards * b.ShiftMW, b.LimitMW, b.EmergencyMW, b.AngleLimitMW, one(b.InService)}
		p.figures = digest(append(own, figuresIn(sums[id], id, forwards)...)...)
	case grid.LinkKind:
		l := file.InputLink(id)
		p.oneWay = l.Loss0MW != 0 || l.Loss1 != 0 || len(l.Curve) > 0 || file.Link(id) == nil
		low, high := min(forwards*l.MinMW, forwards*l.MaxMW), max(forwards*l.MinMW, forwards*l.MaxMW)
		p.build = digest(low, high)
		p.figures = digest(append(costOf(l.C2, forwards*l.C1, l.C0, l.Curve), low, high, l.Loss0MW, l.Loss1, one(l.InService))...)
	}
	return p
}

func costOf(c2, c1, c0 float64, curve grid.Curve) []float64 {
	figures := []float64{c2, c1, c0}
	for _, point := range curve {
		figures = append(figures, point.MW, point.Price)
	}
	return figures
}

func one(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

// digest leaves out the last digits, which change when a case is saved with another base or by another program.
func digest(figures ...float64) string {
	h := fnv.New64a()
	for _, figure := range figures {
		h.Write(binary.BigEndian.AppendUint32(nil, math.Float32bits(float32(cmp.Or(figure, 0)))))
	}
	return strconv.FormatUint(h.Sum64(), 36)
}

// group sorts pieces by some trait, and keeps their order. Those whose trait is zero are left out.
func group[T comparable](pieces []*piece, trait func(*piece) T) map[T][]*piece {
	var none T
	groups := map[T][]*piece{}
	for _, p := range pieces {
		if t := trait(p); t != none {
			groups[t] = append(groups[t], p)
		}
	}
	return groups
}

func only(pieces []*piece, keep func(*piece) bool) (kept []*piece) {
	for _, p := range pieces {
		if keep(p) {
			kept = append(kept, p)
		}
	}
	return kept
}

func isOpen(p *piece) bool { return p.open() }

func isListed(p *piece) bool { return !p.retired }

// pairAlike pairs the open pieces whose trait only one known piece and one row have.
func pairAlike(known, rows []*piece, trait func(*piece) string) {
	had := group(known, trait)
	for t, has := range group(rows, trait) {
		if len(has) != 1 || len(had[t]) != 1 {
			continue
		}
		if p, row := had[t][0], has[0]; p.open() && row.open() && row.couldBe(p) {
			pair(p, row)
		}
	}
}

func mridOf(p *piece) string    { return p.mrid }
func keyOf(p *piece) string     { return p.key }
func titleOf(p *piece) string   { return p.title }
func figuresOf(p *piece) string { return p.figures }
func buildOf(p *piece) string   { return p.build }
