package contingency

import (
	"math"
	"slices"
	"sort"
	"sync"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// A Part is all that others need of one region to work out a named contingency. It follows from the network and
// the idle buses that the region has signed, so the replicas make it, and the region or its auditors check it.
type Part struct {
	Index   int      // of the region
	Members []Member // its lines in service, its leads, and then the closed ties that it owns
	Pieces  []Piece
	Pickups []Pickup // by member, if the contingency has generators

	// Known is 0, or else the place, from 1, of an entry in its reader's Memory.Known. The part then leaves out its shape.
	Known int
}

// A Member is one of a named contingency's branches, or the lead of one of its units. Of a tie it has only the number and the flow.
type Member struct {
	Line
	Ends [2]int // among the part's pieces
	// Couplings has what each of the part's lines carries of 1 MW sent along this one, while the boundary's angles are held.
	Couplings      []float64
	FineCouplings  []float64 // empty unless the line is very short
	FineTerms      []Term    // empty unless the line is a breaker: see fineTerms
	FlowMW, BackMW float64   // only in a brief: see Outage

	shapeHash *merkle.Hash // nil, or else that of all but the flows
}

// A Piece is some of a region's buses that stay joined when all the part's lines are open. One of those ends in it.
type Piece struct {
	Buses []int // those at the boundary
	Busy  bool  // not all its buses are idle
}

// A Bitmap marks some indices. Those beyond its end are not marked.
type Bitmap []byte

// Has reports whether an index is marked.
func (b Bitmap) Has(i int) bool { return i/8 < len(b) && b[i/8]>>(i%8)&1 == 1 }

// BitmapOf marks those of so many indices for which something is true.
func BitmapOf(count int, is func(i int) bool) Bitmap {
	b := append(Bitmap(nil), make(Bitmap, (count+7)/8)...)
	for i := range count {
		if is(i) {
			b[i/8] |= 1 << (i % 8)
		}
	}
	return b
}

// Code implements wire.Value.
func (b *Bitmap) Code(c *wire.Coder) { c.Bytes((*[]byte)(b)) }

// A cut is the share of a Part that changes only with the region's own network.
type cut struct {
	number    int
	ties      []int // the contingency's that end in the region
	members   []Member
	pieces    []Piece
	fragments []sparse.Fragment // by piece
}

// allCuts has one for each named contingency that has a line or a tie of the region.
func (in *Inside) allCuts() (cuts []cut) {
	// Nearly all of a long list is elsewhere, and a sieve shows that quicker than a search.
	const sieveBits = 1 << 16
	sieve := make([]bool, sieveBits)
	for i := range in.lines {
		sieve[in.lines[i].ID%sieveBits] = true
	}
	for _, t := range in.equivalent.Ties {
		sieve[t.ID%sieveBits] = true
	}
	passes := func(id int) bool { return sieve[id%sieveBits] }
	leadPasses := func(gen int) bool { return passes(grid.Lead(gen)) }
	var lines [][]int
	for i := range in.contingencies.Named {
		named := &in.contingencies.Named[i]
		if !slices.ContainsFunc(named.Branches, passes) && !slices.ContainsFunc(named.Gens, leadPasses) {
			continue
		}
		if own, ties := in.membersOf(named); len(own)+len(ties) > 0 {
			cuts, lines = append(cuts, cut{number: i + 1, ties: ties}), append(lines, own)
		}
	}
	const cutNs = 20_000
	dense.InRuns(len(cuts), cutNs, func(from, to int) {
		for i := from; i < to; i++ {
			in.cutAt(&cuts[i], lines[i])
		}
	})
	return cuts
}

// membersOf returns the indices of a contingency's lines in the region, and the numbers of its ties there.
func (in *Inside) membersOf(named *grid.NamedContingency) (lines, ties []int) {
	byID := func(t grid.Tie, id int) int { return t.ID - id }
	for _, id := range named.Members() {
		if l, found := in.line(id); found {
			lines = append(lines, l)
		} else if _, found := slices.BinarySearchFunc(in.equivalent.Ties, id, byID); found {
			ties = append(ties, id)
		}
	}
	return lines, ties
}

func (in *Inside) cutAt(c *cut, lines []int) {
	if len(lines) == 0 {
		return
	}
	var ends [][2]int
	c.fragments, ends = in.web().Sever(lines)
	for i, l := range lines {
		m := in.member(l, lines)
		if !within(maxShare, m.Couplings...) { // a brief could not carry them, and these make the loss singular
			m.Couplings = slices.Repeat([]float64{2 * maxShare}, len(lines))
		}
		m.Ends = ends[i]
		m.hashShape()
		c.members = append(c.members, m)
	}
	c.pieces = in.web().piecesOf(c.fragments)
}

func (in *Inside) member(l int, lines []int) Member {
	line := &in.lines[l]
	if grid.IsLead(line.ID) {
		return in.leadMember(l, lines)
	}
	m := Member{Line: Line{Branch: line.ID, Terms: in.termsOf(l), MWPerRad: line.MWPerRad}}
	var fine []sparse.Wide
	if !within(fineMWPerRad, line.MWPerRad) {
		fine, m.FineTerms = in.fineCouplings(l, lines)
	}
	if fine != nil && sparse.Stiff(line.MWPerRad) { // so that no fine part is too large to state
		for _, share := range fine {
			m.Couplings = append(m.Couplings, share.Coarse+0)
		}
	} else {
		m.Couplings = in.paths.Carried(l, lines, in.stiff || !within(fineMWPerRad, line.MWPerRad))
	}
	for i, share := range fine {
		m.FineCouplings = append(m.FineCouplings, finePart(share, m.Couplings[i]))
	}
	return m
}

// inService reports whether one of the part's members is not the lead of a unit that is off.
func (part *Part) inService(m Member) bool {
	return !grid.IsLead(m.Branch) || part.Pieces[m.Ends[0]].Busy
}

type numberedPart struct {
	number int // of its named contingency
	Part
}

// A holding is one region's parts.
type holding struct {
	parts []numberedPart // ascending
	busy  Bitmap         // marks the boundary buses that its lines join to a bus that is not idle
	// capacitiesMW has its units' as they come out at the boundary, in a pool that may lose one.
	capacitiesMW []float64
}

func (h *holding) find(number int) (at int, found bool) {
	at = sort.Search(len(h.parts), func(i int) bool { return h.parts[i].number >= number })
	return at, at < len(h.parts) && h.parts[at].number == number
}

func (h *holding) has(number int) bool {
	_, found := h.find(number)
	return found
}

// part takes the number of one that the holding has.
func (h *holding) part(number int) Part {
	at, _ := h.find(number)
	return h.parts[at].Part
}

// holdingOf takes the region's view.
func (p *Patch) holdingOf(v *View) (h holding) {
	in := v.network(p.under)
	if in == nil {
		return h
	}
	busy := in.web().busyBuses(v)
	if p.losesGens {
		_, h.capacitiesMW = in.inject(v.Capacities, nil)
	}
	cuts := in.cuts()
	h.parts = make([]numberedPart, 0, len(cuts))
	for i := range cuts {
		if part := p.partFrom(&cuts[i], busy); len(part.Members) > 0 {
			h.parts = append(h.parts, numberedPart{cuts[i].number, part})
		}
	}
	kept := in.paths.Factor().Kept
	h.busy = BitmapOf(len(kept), func(at int) bool { return busy.counts[in.web().Piece[kept[at]]] > 0 })
	return h
}

// partFrom returns a part that has no members if none is in service.
func (p *Patch) partFrom(c *cut, busy *busyBuses) Part {
	part := Part{Index: p.regionIndex, Members: c.members, Pieces: slices.Clone(c.pieces)}
	for i := range part.Pieces {
		part.Pieces[i].Busy = busy.in(c.fragments, i) > 0
	}
	if !slices.ContainsFunc(part.Members, part.inService) {
		part.Members, part.Pieces = nil, nil
	}
	part.Members = p.skeleton.withTies(part.Members, p.regionIndex, c.ties)
	return part
}

// withTies follows some members with those of some ties that are closed, and that the region at an index owns.
func (s *Skeleton) withTies(members []Member, regionIndex int, ties []int) []Member {
	members = slices.Clip(members)
	for _, id := range ties {
		if s.tieOrBlank(regionIndex, id).tie {
			members = append(members, Member{Line: Line{Branch: id}})
		}
	}
	return members
}

// labelledHash is that of what some function codes, under a label.
func labelledHash(label string, code func(c *wire.Coder)) merkle.Hash {
	kept := encodings.Get().(*[]byte)
	defer encodings.Put(kept)
	*kept = wire.Append(append((*kept)[:0], label...), coding(code))
	return merkle.Leaf(*kept)
}

type coding func(c *wire.Coder)

// Code implements wire.Value.
func (code coding) Code(c *wire.Coder) { code(c) }

func (m *Member) shape() merkle.Hash {
	if m.shapeHash != nil {
		return *m.shapeHash
	}
	return labelledHash("tieline/v1/named-member", m.codeShape)
}

func (m *Member) hashShape() { m.shapeHash = new(m.shape()) }

// shape is the hash of all in a part that changes only with its region's network.
func (part *Part) shape() merkle.Hash {
	return labelledHash("tieline/v1/named-shape", func(c *wire.Coder) {
		wire.Uint(c, &part.Index)
		wire.Each(c, &part.Members, grid.MaxMembers, func(c *wire.Coder, m *Member) {
			shape := m.shape()
			c.Fixed(shape[:])
		})
		wire.Each(c, &part.Pieces, 2*grid.MaxMembers, func(c *wire.Coder, p *Piece) { p.codeBuses(c) })
	})
}

// Digest is what a dispatch commits to.
func (part *Part) Digest() merkle.Hash { return part.digest(part.shape()) }

// digest covers the whole part, given its shape.
func (part *Part) digest(shape merkle.Hash) merkle.Hash {
	return labelledHash("tieline/v1/named-part", func(c *wire.Coder) {
		c.Fixed(shape[:])
		for i := range part.Members {
			c.Float(&part.Members[i].FlowMW)
			c.Float(&part.Members[i].BackMW)
		}
		for i := range part.Pieces {
			c.Bool(&part.Pieces[i].Busy)
		}
		part.codePickups(c)
	})
}

var encodings = sync.Pool{New: func() any { return new([]byte) }}

// equal reports whether two parts have the same figures.
func (part Part) equal(other Part) bool {
	sameMember := func(a, b Member) bool {
		return a.sameNetwork(&b) && a.Ends == b.Ends && a.FlowMW == b.FlowMW && a.BackMW == b.BackMW
	}
	samePiece := func(a, b Piece) bool { return a.Busy == b.Busy && slices.Equal(a.Buses, b.Buses) }
	return part.Index == other.Index &&
		slices.EqualFunc(part.Members, other.Members, sameMember) &&
		slices.EqualFunc(part.Pieces, other.Pieces, samePiece) &&
		slices.Equal(part.Pickups, other.Pickups)
}

// sameNetwork compares all that a trip is made from.
func (m *Member) sameNetwork(other *Member) bool {
	return SameSheet([]Line{m.Line}, []Line{other.Line}) &&
		slices.Equal(m.FineTerms, other.FineTerms) &&
		slices.Equal(m.Couplings, other.Couplings) &&
		slices.Equal(m.FineCouplings, other.FineCouplings)
}

// carrying returns a copy of the part with its members' flows.
func (part Part) carrying(flowOn func(branch int) carried) Part {
	part.Members = slices.Clone(part.Members)
	for i := range part.Members {
		m := &part.Members[i]
		flow := flowOn(m.Branch)
		m.FlowMW, m.BackMW = flow.mw, flow.backMW
	}
	return part
}

// Hidden is what a note adds in a pool with named contingencies, since the replicas screen every line against those.
type Hidden struct {
	// Idle marks the buses that have no load and no unit that is on.
	Idle Bitmap
	// Capacities are empty unless the pool may lose a unit.
	Capacities Capacities
	// These are like the note's own, for the lines that the boundary's angles cannot move.
	HiddenMW, HiddenRatesMW, HiddenBackMW []float64
}

func (h *Hidden) valid() bool {
	fits := func(list []float64) bool {
		return (len(list) == 0 || len(list) == len(h.HiddenRatesMW)) && within(maxMW, list...)
	}
	if !h.Capacities.Valid() {
		return false
	}
	return fits(h.HiddenMW) && fits(h.HiddenRatesMW) && fits(h.HiddenBackMW) && !slices.ContainsFunc(h.HiddenRatesMW, math.Signbit)
}

func (h *Hidden) code(c *wire.Coder) {
	h.Idle.Code(c)
	h.Capacities.Code(c)
	for _, list := range []*[]float64{&h.HiddenMW, &h.HiddenRatesMW, &h.HiddenBackMW} {
		wire.Each(c, list, MaxLines, (*wire.Coder).Float)
	}
}

// Code implements wire.Value.
func (part *Part) Code(c *wire.Coder) {
	wire.Uint(c, &part.Index)
	wire.Uint(c, &part.Known)
	wire.Each(c, &part.Members, grid.MaxMembers, func(c *wire.Coder, m *Member) {
		if part.Known == 0 {
			m.codeShape(c)
		}
		c.Float(&m.FlowMW)
		c.Float(&m.BackMW)
	})
	wire.Each(c, &part.Pieces, 2*grid.MaxMembers, func(c *wire.Coder, p *Piece) {
		if part.Known == 0 {
			p.codeBuses(c)
		}
		c.Bool(&p.Busy)
	})
	part.codePickups(c)
}

func (m *Member) codeShape(c *wire.Coder) {
	m.Line.Code(c)
	wire.Uint(c, &m.Ends[0])
	wire.Uint(c, &m.Ends[1])
	wire.Each(c, &m.Couplings, grid.MaxMembers, (*wire.Coder).Float)
	wire.Each(c, &m.FineCouplings, grid.MaxMembers, (*wire.Coder).Float)
	wire.Each(c, &m.FineTerms, maxTerms, func(c *wire.Coder, t *Term) {
		wire.Uint(c, &t.Bus)
		c.Float(&t.MWPerRad)
	})
}

func (p *Piece) codeBuses(c *wire.Coder) { wire.Each(c, &p.Buses, MaxLines, wire.Uint[int]) }

func (part *Part) codePickups(c *wire.Coder) {
	wire.Each(c, &part.Pickups, grid.MaxMembers, func(c *wire.Coder, p *Pickup) {
		wire.Uint(c, &p.Island)
		c.Float(&p.MW)
	})
}
