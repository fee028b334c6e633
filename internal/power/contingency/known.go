package contingency

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/wire"
)

// Nearly all of a brief is its lines' terms, which change only with their regions' networks. So a reader keeps those
// of its last brief, and says so with its next result. The replicas then send such a line as they do a tie: by its number alone.
// It also keeps those of the dispatch in force, since a region that is left out goes back to the network that it had there.
//
// A reader names what it holds by the hash of those very lines. So it cannot be made to claim a line that it has only
// been shown falsely, and a replica needs no record of what anyone has sent.

const (
	// MaxKnownBytes bounds what other regions can add to a reader's result with one brief. A line takes one or two.
	MaxKnownBytes   = 4 << 10
	MaxKnownRegions = MaxKnownBytes / sha256.Size
	// leastKnownTerms is how many of one region's are worth a hash in a result.
	leastKnownTerms = 64
)

// Known names the lines that a reader holds of the region at an index, or else its parts of named contingencies.
type Known struct {
	Index  int
	Named  bool
	Gaps   []byte // varints: each one's number, less that of the one before
	Digest merkle.Hash
}

// A Reader is one region's agent, from brief to brief. The zero value is ready.
type Reader struct {
	last, inForce *Brief
	first         *Brief // a preview, while it has had no brief
}

// Keep says that the dispatch of the last brief has been saved.
func (r *Reader) Keep() { r.inForce = r.last }

// A Memory is what a reader held when it made one result. It is never modified.
type Memory struct {
	Known []Known

	reader *Reader
	lines  map[[2]int]*Outage // by Excerpt.Known, and its number
	parts  map[[2]int]*Part   // likewise, by Part.Known
}

func newMemory(r *Reader) *Memory {
	return &Memory{reader: r, lines: map[[2]int]*Outage{}, parts: map[[2]int]*Part{}}
}

// Recall returns what the reader holds now.
func (r *Reader) Recall() *Memory {
	m := newMemory(r)
	if last := cmp.Or(r.last, r.first); last != nil {
		m.add(last, leastKnownTerms)
	}
	if r.inForce != nil && r.inForce != r.last {
		m.add(r.inForce, leastKnownTerms)
	}
	return m
}

// add takes as many of a brief's lines and parts as a result has room to name. It passes over an excerpt with fewer than some terms.
func (m *Memory) add(b *Brief, leastTerms int) {
	room := MaxKnownBytes
	for _, e := range b.Excerpts {
		lines := linesWorthKeeping(e, leastTerms)
		if len(lines) == 0 || room < 2*sha256.Size || len(m.Known) == MaxKnownRegions {
			continue
		}
		known, held := nameLines(e.Index, lines, room-sha256.Size)
		if m.names(known) {
			continue
		}
		m.Known, room = append(m.Known, known), room-sha256.Size-len(known.Gaps)
		for _, o := range held {
			m.lines[[2]int{len(m.Known), o.Branch}] = o
		}
	}
	m.addParts(b.Docket, room)
}

func (m *Memory) names(known Known) bool {
	return slices.ContainsFunc(m.Known, func(k Known) bool {
		return k.Index == known.Index && k.Named == known.Named && k.Digest == known.Digest
	})
}

// nameLines names as many of a region's lines as fit in so many bytes, and returns those.
func nameLines(index int, lines map[int]*Outage, room int) (known Known, held []*Outage) {
	digest, before := newLinesDigest(), 0
	for _, id := range slices.Sorted(maps.Keys(lines)) {
		gaps := binary.AppendUvarint(known.Gaps, uint64(id-before))
		if len(gaps) > room {
			break
		}
		o := &Outage{Line: lines[id].Line, begun: lines[id].begin()}
		digest.add(o.begun)
		known.Gaps, before, held = gaps, id, append(held, o)
	}
	known.Index, known.Digest = index, digest.sum()
	return known, held
}

// linesWorthKeeping returns those of an excerpt that have terms, by number, unless all those are few.
func linesWorthKeeping(e Excerpt, leastTerms int) map[int]*Outage {
	lines, terms := map[int]*Outage{}, 0
	for i := range e.Outages {
		if o := &e.Outages[i]; len(o.Terms) > 0 {
			lines[o.Branch], terms = o, terms+len(o.Terms)
		}
	}
	if terms < leastTerms {
		return nil
	}
	return lines
}

// A linesDigest is the hash of some lines' hashes.
type linesDigest struct {
	all  hash.Hash
	line []byte // scratch
}

func newLinesDigest() *linesDigest { return &linesDigest{all: sha256.New()} }

func (d *linesDigest) add(begun hash.Hash) {
	d.line = begun.Sum(d.line[:0])
	d.all.Write(d.line)
}

func (d *linesDigest) sum() merkle.Hash { return merkle.Hash(d.all.Sum(nil)) }

// Restore returns a brief, which may be nil, with the lines that it leaves out. Opening it then shows whether those were the right ones.
func (m *Memory) Restore(b *Brief) *Brief {
	if b == nil {
		return nil
	}
	whole, unused := *b, maps.Clone(m.lines) // each serves once, or a few bytes could stand for a vast brief
	whole.Excerpts, whole.Docket = slices.Clone(b.Excerpts), m.restoreParts(b.Docket)
	for i, e := range b.Excerpts {
		if e.Known == 0 {
			continue
		}
		e.Outages = slices.Clone(e.Outages)
		for k := range e.Outages {
			o := &e.Outages[k]
			if key := [2]int{e.Known, o.Branch}; unused[key] != nil {
				o.Line, o.begun = unused[key].Line, unused[key].begun
				delete(unused, key)
			}
		}
		e.Known = 0
		whole.Excerpts[i] = e
	}
	return &whole
}

// Opened gives the reader a restored brief to hold from now on.
func (m *Memory) Opened(b *Brief) { m.reader.last, m.reader.first = b, nil }

// Abridge gives a brief that a replica has just made the form in which it is sent, to a reader who says that it holds some lines.
func (b *Brief) Abridge(known []Known) {
	if len(known) == 0 {
		return
	}
	short := *b
	short.Excerpts, short.Docket = slices.Clone(b.Excerpts), b.filed.abridged(b.Docket, known)
	for i, e := range b.Excerpts {
		at, held := b.linesHeld(known, e.Index)
		if at < 0 {
			continue
		}
		e.Outages, e.Known = slices.Clone(e.Outages), 1+at
		for k := range e.Outages {
			if _, found := slices.BinarySearch(held, e.Outages[k].Branch); found {
				e.Outages[k].Line = Line{Branch: e.Outages[k].Branch}
			}
		}
		short.Excerpts[i] = e
	}
	b.abridged = &short
}

// linesHeld finds the entry of a reader's list that has the lines of the region at an index as its sheet does, or else -1.
// It tries only two, since each takes a hash of those lines, and an honest reader has no more.
func (b *Brief) linesHeld(known []Known, index int) (at int, ids []int) {
	for tried := 0; at < len(known) && tried < 2; at++ {
		if known[at].Index != index || known[at].Named {
			continue
		}
		if ids, ok := b.patches[index].linesNamed(known[at]); ok {
			return at, ids
		}
		tried++
	}
	return -1, nil
}

// linesNamed returns the numbers of the lines that a reader holds, and reports whether it has all of those as the sheet does.
func (p *Patch) linesNamed(k Known) (ids []int, ok bool) {
	digest, id := newLinesDigest(), 0
	for gaps := k.Gaps; len(gaps) > 0; {
		gap, size := binary.Uvarint(gaps)
		id += int(gap)
		i, found := p.line(id)
		if !found || gap == 0 { // as it is if the varint is broken
			return nil, false
		}
		digest.add(p.begun()[i])
		ids, gaps = append(ids, id), gaps[size:]
	}
	return ids, digest.sum() == k.Digest
}

// AsSent returns a brief, which may be nil, as Abridge has left it.
func (b *Brief) AsSent() *Brief {
	if b == nil || b.abridged == nil {
		return b
	}
	return b.abridged
}

// Code implements wire.Value.
func (k *Known) Code(c *wire.Coder) {
	wire.Uint(c, &k.Index)
	c.Bool(&k.Named)
	c.Bytes(&k.Gaps)
	c.Fixed(k.Digest[:])
}

// Bulkiest is the index of the region of whose lines the most terms travel with a brief, or -1 if none do.
func (b *Brief) Bulkiest() int {
	if b == nil {
		return -1
	}
	terms := map[int]int{}
	for _, e := range b.AsSent().Excerpts {
		for k := range e.Outages {
			terms[e.Index] += len(e.Outages[k].Terms)
		}
	}
	b.AsSent().Docket.eachPart(func(_ int, part *Part) { terms[part.Index] += part.terms() })
	index, most := -1, 0
	for _, j := range slices.Sorted(maps.Keys(terms)) {
		if terms[j] > most {
			index, most = j, terms[j]
		}
	}
	return index
}
