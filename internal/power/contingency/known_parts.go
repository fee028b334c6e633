package contingency

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
)

// Nearly all of a docket is the shapes of its parts, which change only with their regions' networks. A reader keeps
// and names those as it does lines: see known.go. The replicas then send only such a part's flows, idle buses and pickups.

// leastPartTerms is how many of one region's are worth a hash. A part has much else that is spared too.
const leastPartTerms = 8

// eachPart shows each of a docket's with the number of its contingency. d may be nil.
func (d *Docket) eachPart(do func(number int, part *Part)) {
	if d == nil {
		return
	}
	for _, s := range d.Starts {
		for _, e := range s.Entries {
			for i := range e.Parts {
				do(e.Number, &e.Parts[i])
			}
		}
	}
	for _, s := range d.Shared {
		for i := range s.Others {
			do(s.Number, &s.Others[i])
		}
	}
}

// withParts returns a copy of a docket, which may be nil, in which each part has been replaced.
func (d *Docket) withParts(replace func(number int, part Part) Part) *Docket {
	if d == nil {
		return nil
	}
	other := *d
	other.Starts, other.Shared = slices.Clone(d.Starts), slices.Clone(d.Shared)
	for i := range other.Starts {
		entries := slices.Clone(other.Starts[i].Entries)
		for at := range entries {
			entries[at].Parts, entries[at].filed = slices.Clone(entries[at].Parts), nil
		}
		other.Starts[i].Entries = entries
	}
	for i := range other.Shared {
		other.Shared[i].Others = slices.Clone(other.Shared[i].Others)
	}
	other.eachPart(func(number int, part *Part) { *part = replace(number, *part) })
	return &other
}

func (part *Part) terms() (count int) {
	for i := range part.Members {
		count += len(part.Members[i].Terms)
	}
	return count
}

// addParts takes as many of a docket's as some bytes can name.
func (m *Memory) addParts(d *Docket, room int) {
	byRegion, terms := map[int]map[int]*Part{}, map[int]int{}
	d.eachPart(func(number int, part *Part) {
		if part.terms() == 0 {
			return
		}
		if byRegion[part.Index] == nil {
			byRegion[part.Index] = map[int]*Part{}
		}
		byRegion[part.Index][number], terms[part.Index] = part, terms[part.Index]+part.terms()
	})
	bulkiestFirst := func(i, j int) int { return cmp.Or(terms[j]-terms[i], i-j) }
	for _, index := range slices.SortedFunc(maps.Keys(byRegion), bulkiestFirst) {
		if terms[index] < leastPartTerms || room < 2*sha256.Size || len(m.Known) == MaxKnownRegions {
			return
		}
		known, held := nameParts(index, byRegion[index], room-sha256.Size)
		if m.names(known) {
			continue
		}
		m.Known, room = append(m.Known, known), room-sha256.Size-len(known.Gaps)
		for number, part := range held {
			m.parts[[2]int{len(m.Known), number}] = part
		}
	}
}

// nameParts names as many of a region's parts as fit in so many bytes, and returns those by number.
func nameParts(index int, parts map[int]*Part, room int) (known Known, held map[int]*Part) {
	digest, before := sha256.New(), 0
	known, held = Known{Index: index, Named: true}, map[int]*Part{}
	for _, number := range slices.Sorted(maps.Keys(parts)) {
		gaps := binary.AppendUvarint(known.Gaps, uint64(number-before))
		if len(gaps) > room {
			break
		}
		part := parts[number].hashed()
		shape := part.shape()
		digest.Write(shape[:])
		known.Gaps, before, held[number] = gaps, number, part
	}
	known.Digest = merkle.Hash(digest.Sum(nil))
	return known, held
}

// hashed returns a copy of a part whose members have the hashes of their shapes.
func (part Part) hashed() *Part {
	part.Members = slices.Clone(part.Members)
	for i := range part.Members {
		part.Members[i].hashShape()
	}
	return &part
}

// restoreParts is Restore for a docket.
func (m *Memory) restoreParts(d *Docket) *Docket {
	unused := maps.Clone(m.parts) // each serves once, or a few bytes could stand for a vast docket
	return d.withParts(func(number int, sent Part) Part {
		key := [2]int{sent.Known, number}
		held := unused[key]
		delete(unused, key)
		sent.Known = 0
		if held == nil || len(held.Members) != len(sent.Members) || len(held.Pieces) != len(sent.Pieces) {
			return sent
		}
		whole := Part{Index: sent.Index, Members: slices.Clone(held.Members), Pieces: slices.Clone(held.Pieces), Pickups: sent.Pickups}
		for i, member := range sent.Members {
			whole.Members[i].FlowMW, whole.Members[i].BackMW = member.FlowMW, member.BackMW
		}
		for i, piece := range sent.Pieces {
			whole.Pieces[i].Busy = piece.Busy
		}
		return whole
	})
}

// A filedList has all of a replica's contingencies, from number 1. One that has no member in service is nil.
type filedList []*filed

// abridged returns a docket that was cut from the list, less the shapes that its reader says it holds. It may be nil.
func (all filedList) abridged(d *Docket, known []Known) *Docket {
	if d == nil {
		return nil
	}
	places, tries := map[[2]int]int{}, map[int]int{} // the first by region and number
	for at, k := range known {
		if !k.Named {
			continue
		}
		tries[k.Index]++
		if tries[k.Index] > 2 { // an honest reader has no more, and each takes hashes
			continue
		}
		for _, number := range all.partsNamed(k) {
			places[[2]int{k.Index, number}] = 1 + at
		}
	}
	return d.withParts(func(number int, part Part) Part {
		place := places[[2]int{part.Index, number}]
		if place == 0 {
			return part
		}
		short := Part{Index: part.Index, Known: place, Pickups: part.Pickups}
		for _, m := range part.Members {
			short.Members = append(short.Members, Member{FlowMW: m.FlowMW, BackMW: m.BackMW})
		}
		for _, piece := range part.Pieces {
			short.Pieces = append(short.Pieces, Piece{Busy: piece.Busy})
		}
		return short
	})
}

// partsNamed returns the numbers of the contingencies whose parts a reader holds, if it has all those as the list does.
func (all filedList) partsNamed(k Known) (numbers []int) {
	digest, number := sha256.New(), 0
	for gaps := k.Gaps; len(gaps) > 0; {
		gap, size := binary.Uvarint(gaps)
		if gap == 0 || gap > uint64(len(all)-number) { // it is 0 if the varint is broken
			return nil
		}
		number += int(gap)
		shape, found := all[number-1].shapeIn(k.Index)
		if !found {
			return nil
		}
		digest.Write(shape[:])
		numbers, gaps = append(numbers, number), gaps[size:]
	}
	if merkle.Hash(digest.Sum(nil)) != k.Digest {
		return nil
	}
	return numbers
}

// shapeIn returns that of a contingency's part in the region at an index. c may be nil.
func (c *filed) shapeIn(regionIndex int) (shape merkle.Hash, found bool) {
	for i := 0; c != nil && i < len(c.carrying); i++ {
		if c.carrying[i].Index == regionIndex {
			return c.shapes[i], true
		}
	}
	return shape, false
}
