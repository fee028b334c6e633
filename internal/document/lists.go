package document

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strconv"
)

// A dispatch's three long lists are most of its bytes, and encoding/json spent
// most of a read on them. This file writes and reads them directly. The
// structs' tags still define the format, and a test holds this file to them.

// A layout is the text around the three numbers in each entry of one list.
type layout[T any] struct {
	open, id, value string
	split           func(T) (id int, value float64, region int)
	join            func(id int, value float64, region int) T
}

const regionKey = `,"region":`

var (
	generators = layout[Generator]{
		`"generators":[`, `{"gen":`, `,"mw":`,
		func(g Generator) (int, float64, int) { return g.Gen, g.MW, g.Region },
		func(gen int, mw float64, region int) Generator { return Generator{gen, mw, region} },
	}
	buses = layout[Bus]{
		`,"buses":[`, `{"bus":`, `,"lmp":`,
		func(b Bus) (int, float64, int) { return b.Bus, b.LMP, b.Region },
		func(bus int, lmp float64, region int) Bus { return Bus{bus, lmp, region} },
	}
	constraints = layout[Constraint]{
		`,"constraints":[`, `{"branch":`, `,"shadow_price":`,
		func(c Constraint) (int, float64, int) { return c.Branch, c.ShadowPrice, c.Region },
		func(branch int, price float64, region int) Constraint { return Constraint{branch, price, region} },
	}

	// noLists stands in for the lists while encoding/json handles the rest.
	noLists = []byte(`"generators":null,"buses":null,"constraints":null`)
)

// sorted orders a list by ID, and equal IDs as they came. Sorting plain
// integers is several times quicker than sorting entries, and both an ID and a
// position fit in 32 bits.
func (l layout[T]) sorted(list []T) []T {
	keys := make([]uint64, len(list))
	for i, entry := range list {
		id, _, _ := l.split(entry)
		keys[i] = uint64(id)<<32 | uint64(i)
	}
	slices.Sort(keys)
	return convert(keys, func(key uint64) T { return list[uint32(key)] })
}

// marshal is json.Marshal.
func (d *Dispatch) marshal() ([]byte, error) {
	const usualEntryBytes = 48
	rest := *d
	rest.Generators, rest.Buses, rest.Constraints = nil, nil, nil
	frame, err := json.Marshal(&rest)
	if err != nil {
		return nil, err
	}
	before, after, _ := bytes.Cut(frame, noLists)
	out := make([]byte, 0, len(frame)+usualEntryBytes*(len(d.Generators)+len(d.Buses)+len(d.Constraints)))
	out = append(out, before...)
	out = generators.write(out, d.Generators)
	out = buses.write(out, d.Buses)
	out = constraints.write(out, d.Constraints)
	return append(out, after...), nil
}

func (l layout[T]) write(out []byte, list []T) []byte {
	out = append(out, l.open...)
	for i, entry := range list {
		if i > 0 {
			out = append(out, ',')
		}
		id, value, region := l.split(entry)
		out = strconv.AppendInt(append(out, l.id...), int64(id), 10)
		out = appendMillionths(append(out, l.value...), value)
		out = strconv.AppendInt(append(out, regionKey...), int64(region), 10)
		out = append(out, '}')
	}
	return append(out, ']')
}

// appendMillionths writes x as the signed encoding has it: in whole millionths.
// That has at most 15 digits, so it is also the shortest text that gives x.
func appendMillionths(out []byte, x float64) []byte {
	const million = 1_000_000
	steps := int64(math.Round(x * million))
	if steps < 0 {
		out, steps = append(out, '-'), -steps
	}
	out = strconv.AppendInt(out, steps/million, 10)
	if steps%million == 0 {
		return out
	}
	// The added million keeps the leading zeros, and its 1 becomes the point.
	point := len(out)
	out = strconv.AppendInt(out, million+steps%million, 10)
	out[point] = '.'
	return bytes.TrimRight(out, "0")
}

// unmarshal is json.Unmarshal, with a short cut for lists that are laid out as
// marshal does it. Nothing rests on the short cut being strict: what it reads
// is only a claim, and read compares the whole text with the genuine one.
func (d *Dispatch) unmarshal(data []byte) error {
	start := max(0, bytes.Index(data, []byte(generators.open)))
	s := &scanner{rest: data[start:]}
	g, b, c := generators.read(s), buses.read(s), constraints.read(s)
	if s.failed {
		return unmarshal(data, d)
	}
	err := unmarshal(slices.Concat(data[:start], noLists, s.rest), d)
	d.Generators, d.Buses, d.Constraints = g, b, c
	return err
}

func (l layout[T]) read(s *scanner) []T {
	s.expect(l.open)
	text, _, _ := bytes.Cut(s.rest, []byte("]"))
	list := make([]T, 0, countValues(text)/3+1)
	for !s.failed && !s.skip("]") {
		if len(list) > 0 {
			s.expect(",")
		}
		id, badID := strconv.Atoi(string(s.number(l.id, ',')))
		value, badValue := strconv.ParseFloat(string(s.number(l.value, ',')), 64)
		region, badRegion := strconv.Atoi(string(s.number(regionKey, '}')))
		s.expect("}")
		s.failed = s.failed || badID != nil || badValue != nil || badRegion != nil
		list = append(list, l.join(id, value, region))
	}
	return list
}

// A scanner consumes text, and remembers whether any was not as expected.
type scanner struct {
	rest   []byte
	failed bool
}

func (s *scanner) skip(text string) (found bool) {
	s.rest, found = bytes.CutPrefix(s.rest, []byte(text))
	return found
}

func (s *scanner) expect(text string) {
	if !s.skip(text) {
		s.failed = true
	}
}

// number consumes a key, and returns the short text from there up to end.
func (s *scanner) number(key string, end byte) (text []byte) {
	const maxBytes = 32
	s.expect(key)
	n := max(0, bytes.IndexByte(s.rest[:min(len(s.rest), maxBytes)], end))
	text, s.rest = s.rest[:n], s.rest[n:]
	return text
}
