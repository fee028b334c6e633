package model

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// A Placing says where in the region's mesh a report's offers and monitored lines are. Their shift factors and terms, which grow
// with the square of the region, then do not travel. Whoever decodes the report works them out, and validates them as if they had.
// So a false mesh can say nothing that false shift factors could not, and a report needs nothing but itself to be judged.
type Placing struct {
	Mesh  *Mesh // nil only in an abridged report
	Buses []int // by offer
	Lines []int // by monitored line
}

// What a mesh in a report may cost, for each of its edges.
const (
	meshEntriesPerEdge = 8   // of its factor
	meshBytesPerPart   = 150 // of memory, for each edge and node
)

// mostWork bounds the updates that factoring a mesh may take. A grid is nearly planar, so those for each edge grow with the root
// of its size: no region of PGLib's grids takes over 152, and one of 15,500 buses takes 207. Its lines may cost a replica 500 anyway.
func (m *Mesh) mostWork() int64 {
	const leastPerEdge, mostPerEdge, perRoot = 200, 500, 4
	edges := len(m.Edges)
	return int64(edges) * min(max(int64(perRoot*math.Sqrt(float64(edges))), leastPerEdge), mostPerEdge)
}

// slight reports whether a mesh is as cheap to work with as a real network.
func (m *Mesh) slight() bool {
	return m.Factor().Work() <= m.mostWork() && m.Factor().Size() <= meshEntriesPerEdge*len(m.Edges) &&
		m.Nodes*len(m.Factor().Kept) <= MaxShiftFactors
}

// Travels reports whether a report may hold the mesh. That cannot be sent a part at a time, so it must leave room in an answer: see Method.
func (m *Mesh) Travels(answerBytes int) bool {
	return (answerBytes == 0 || m.bytes() <= answerBytes/2) && m.slight() && m.wellFormed()
}

func (m *Mesh) bytes() int {
	const bytesPerEdge = 12
	return bytesPerEdge * len(m.Edges)
}

// Pays reports whether a report needs the placing, or would be shorter for it by enough to be worth its receivers' time.
// That stays so as offers and lines are added.
func (p *Placing) Pays(answerBytes int) bool {
	const bytesPerNumber, leastSavedBytes = 8, 4 << 10
	boundary := len(p.Mesh.Factor().Kept)
	numbers := p.distinctBuses()*(boundary+len(p.Lines)) + len(p.Lines)*boundary
	shorter := bytesPerNumber*numbers >= p.Mesh.bytes()+leastSavedBytes
	return (shorter || len(p.Lines) > MaxMonitored) && p.Mesh.Travels(answerBytes)
}

// mostLines is how many a report may monitor. p may be nil.
func (p *Placing) mostLines() int {
	if p == nil {
		return MaxMonitored
	}
	return MaxPlacedLines
}

// mostFactors is how many a report's bids may have in all. p may be nil.
func (p *Placing) mostFactors() int {
	if p == nil {
		return MaxShiftFactors
	}
	return maxPlacedFactors
}

// factors counts those that the offers will have in a report of so many columns. It must not count more than Bids.TooMany,
// which is all that an honest sender goes by. So it leaves out the offers that inject nothing.
func (p *Placing) factors(columns int) (count int) {
	for _, bus := range p.Buses {
		if bus != p.Mesh.Nowhere() {
			count += columns
		}
	}
	return count
}

func (p *Placing) distinctBuses() int {
	return len(slices.Compact(slices.Sorted(slices.Values(p.Buses))))
}

// Placing returns that of the report's bids, or nil.
func (r *Report) Placing() *Placing {
	if r.Bids == nil {
		return nil
	}
	return r.Bids.Placing
}

// AsSent returns the report without the shift factors and terms that its placing stands for, if it has one.
func (r Report) AsSent() Report {
	if r.Placing() == nil {
		return r
	}
	r.Bids = new(*r.Bids)
	r.Bids.Offers, r.Monitored = slices.Clone(r.Bids.Offers), slices.Clone(r.Monitored)
	for k := range r.Bids.Offers {
		r.Bids.Offers[k].ShiftFactors = nil
	}
	for i := range r.Monitored {
		r.Monitored[i].Terms = nil
	}
	return r
}

// extends reports whether p begins with an earlier placing on the same mesh, or there is none. p may be nil.
func (p *Placing) extends(earlier *Placing) bool {
	if p == nil || earlier == nil {
		return earlier == nil
	}
	return p.Mesh.Equal(earlier.Mesh) && startsWith(p.Buses, earlier.Buses, same) && startsWith(p.Lines, earlier.Lines, same)
}

// after returns what p adds to an earlier placing that it extends.
func (p *Placing) after(earlier *Placing) *Placing {
	if earlier == nil {
		return p
	}
	return &Placing{Buses: p.Buses[len(earlier.Buses):], Lines: p.Lines[len(earlier.Lines):]}
}

// within reports whether every one of some indices is below a count.
func within(indices []int, count int) bool {
	return !slices.ContainsFunc(indices, func(i int) bool { return uint(i) >= uint(count) })
}

// checkPlacing sees that a whole report's placing, from a sender who may be hostile, can be worked out.
func (r *Report) checkPlacing() error {
	p := r.Placing()
	switch {
	case p.Mesh == nil || len(r.BaseMW) != len(p.Mesh.Factor().Kept)+len(r.Monitored):
		return errors.New("a report's mesh is missing, or has other boundary buses than the report")
	case len(p.Buses) != len(r.Bids.Offers) || !within(p.Buses, p.Mesh.Nowhere()+1):
		return errors.New("each of a report's offers needs a bus in its mesh")
	case len(p.Lines) != len(r.Monitored) || !within(p.Lines, len(p.Mesh.Edges)):
		return errors.New("each of a report's monitored lines needs an edge in its mesh")
	case len(p.Lines) > min(len(p.Mesh.Edges), MaxPlacedLines) || p.factors(len(r.BaseMW)) > maxPlacedFactors:
		return errors.New("a report places too many offers and lines")
	}
	return nil
}

// placedBytes is about the memory that place takes.
func (r *Report) placedBytes() int {
	const bytesPerFactor, bytesPerTerm, bytesPerStep = 8, 16, 12
	p, lines := r.Placing(), len(r.Monitored)
	if p.Mesh == nil || p.Mesh.solved == nil {
		return 0
	}
	eachLine := bytesPerTerm*len(p.Mesh.Factor().Kept) + bytesPerStep*p.Mesh.Paths().Height()
	return bytesPerFactor*p.distinctBuses()*len(r.BaseMW) + lines*eachLine
}

// place gives a report the shift factors and terms that its placing stands for, but for the terms of so many lines.
func (r *Report) place(knownLines int) error {
	const termsNs = 5000
	if err := r.checkPlacing(); err != nil {
		return err
	}
	p := r.Placing()
	for k, factors := range p.Mesh.ShiftFactors(p.Buses, p.Lines) {
		r.Bids.Offers[k].ShiftFactors = factors
	}
	dense.InRuns(len(p.Lines)-knownLines, termsNs, func(from, to int) {
		for i := knownLines + from; i < knownLines+to; i++ {
			r.Monitored[i].Terms = p.Mesh.Terms(p.Lines[i])
		}
	})
	if !r.Bids.joinTwins() {
		return errTwins
	}
	return nil
}

// codeMonitored follows a report's bids, and completes a whole one that has a placing.
func (r *Report) codeMonitored(c *wire.Coder) {
	if r.Placing() == nil {
		wire.List(c, &r.Monitored, MaxMonitored)
		return
	}
	wire.Each(c, &r.Monitored, MaxPlacedLines, func(c *wire.Coder, l *Limit) { l.codeBounds(c) })
	if r.Abridgement() == nil && c.Spend(r.placedBytes()) && c.Decoding() {
		if err := r.place(0); err != nil {
			c.Fail("%w", err)
		}
	}
}

// Code implements wire.Value.
func (p *Placing) Code(c *wire.Coder) {
	wire.Optional(c, &p.Mesh)
	wire.Each(c, &p.Buses, MaxBids, wire.Uint[int])
	wire.Each(c, &p.Lines, MaxPlacedLines, wire.Uint[int])
}

// Code implements wire.Value. It factors a mesh that it decodes.
func (m *Mesh) Code(c *wire.Coder) {
	const bytesPerShare = 8
	wire.Uint(c, &m.Nodes)
	wire.Each(c, &m.Edges, MaxEntries, codeEdge)
	wire.Each(c, &m.Keep, MaxBoundaryBuses, wire.Uint[int])
	if c.Decoding() && !m.wellFormed() {
		c.Fail("a mesh's edges must join two of its nodes with a sane weight, and its boundary be in order")
	}
	if c.Spend(meshBytesPerPart*(m.Nodes+len(m.Edges))) && c.Decoding() && !m.factorise() {
		c.Fail("a mesh is denser than any grid")
	}
	if m.solved != nil {
		c.Spend(bytesPerShare * m.Nodes * len(m.Factor().Kept))
	}
}

// wellFormed checks a mesh from a sender who may be hostile. Each node must have cost that sender some bytes.
func (m *Mesh) wellFormed() bool {
	wrong := func(e sparse.Edge) bool {
		return max(e.From, e.To) >= m.Nodes || e.From == e.To || !dense.Within(maxStiffMWPerRad, e.Weight, 1/e.Weight)
	}
	return m.Nodes <= len(m.Edges)+len(m.Keep) && !slices.ContainsFunc(m.Edges, wrong) &&
		within(m.Keep, m.Nodes) && Ascending(m.Keep, func(node int) int { return node + 1 })
}

// factorise completes a well-formed mesh, and reports whether it is slight.
func (m *Mesh) factorise() bool {
	keep := make([]bool, m.Nodes)
	for _, node := range m.Keep {
		keep[node] = true
	}
	whole, err := NewMesh(m.Edges, keep, m.mostWork())
	if err != nil {
		return false
	}
	*m = *whole
	return m.slight()
}
