package model

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// To switch one line changes the last digits, at least, of nearly every link of its region. But it changes their
// matrix by one outer product. So a few columns predict all the new weights to within rounding, and a byte
// for each then restores its very bits. Nothing is approximated, so no rounding builds up from one difference to the next.

// A Difference takes one equivalent of a region to another, to the last bit.
type Difference struct {
	// Rest is the later one without its links, and without its buses or its ties if it keeps those.
	Rest                  Equivalent
	KeepsBuses, KeepsTies bool
	Toggled               []int // the cells, ascending, that have a link in just one of the two
	Columns               []Column
	// Errors has, for each link, by how many last places its weight is over the prediction. A zero is followed by a count of further zeros.
	Errors []byte
}

// A Column adds Scale × Of[i] × Of[j] to the link between the boundary buses i and j.
type Column struct {
	Scale float64
	Of    []float64
}

// MaxColumns bounds a Difference's, and so the work of applying one. More switchings than that gain little over a whole equivalent.
const MaxColumns = 48

// Code implements wire.Value.
func (d *Difference) Code(c *wire.Coder) {
	d.Rest.Code(c)
	c.Flags(&d.KeepsBuses, &d.KeepsTies)
	var cell ascent
	wire.Each(c, &d.Toggled, 2*MaxLinks, cell.code)
	wire.Each(c, &d.Columns, MaxColumns, func(c *wire.Coder, column *Column) {
		c.Float(&column.Scale)
		c.Floats(&column.Of)
	})
	c.Bytes(&d.Errors)
}

// Since returns what takes an earlier equivalent to this one. Both must be valid.
func (e *Equivalent) Since(earlier *Equivalent) *Difference {
	d := &Difference{Rest: *e, KeepsBuses: slices.Equal(e.Buses, earlier.Buses)}
	d.KeepsTies = slices.EqualFunc(e.Ties, earlier.Ties, sameTie)
	d.Rest.Links = nil
	if d.KeepsBuses {
		d.Rest.Buses = nil
	}
	if d.KeepsTies {
		d.Rest.Ties = nil
	}
	predicted, wanted := align(earlier.linksAmong(e.Buses), e.Links)
	for i, l := range predicted {
		if l.Weight == 0 || wanted[i] == 0 {
			d.Toggled = append(d.Toggled, l.From*len(e.Buses)+l.To)
		}
	}
	d.Columns = fitColumns(slices.Clone(predicted), wanted, len(e.Buses))
	for _, column := range d.Columns {
		column.addTo(predicted)
	}
	var errs []int64
	for i, l := range predicted {
		if wanted[i] != 0 {
			errs = append(errs, placesOver(wanted[i], l.Weight))
		}
	}
	d.Errors = packErrors(errs)
	return d
}

// sameTie tells 0 from -0, as a digest does.
func sameTie(a, b grid.Tie) bool {
	return a == b && placesOver(a.ShiftMW, b.ShiftMW) == 0 && placesOver(a.MWPerRad, b.MWPerRad) == 0
}

// On returns the equivalent that a difference makes of a valid one. Its sender may be hostile, so the result may not be valid.
func (d *Difference) On(earlier *Equivalent) (Equivalent, error) {
	e := d.Rest
	if d.KeepsBuses {
		e.Buses = earlier.Buses
	}
	if d.KeepsTies {
		e.Ties = earlier.Ties
	}
	buses := len(e.Buses)
	toggled := make([]sparse.Edge, len(d.Toggled))
	for i, cell := range d.Toggled {
		if cell < 0 || cell >= buses*buses {
			return e, errors.New("a link of the difference joins no boundary buses")
		}
		toggled[i] = sparse.Edge{From: cell / buses, To: cell % buses, Weight: 1}
	}
	links, isToggled := align(earlier.linksAmong(e.Buses), toggled)
	e.Links = links[:0]
	for i, l := range links {
		if l.Weight == 0 || isToggled[i] == 0 {
			e.Links = append(e.Links, l)
		}
	}
	for _, column := range d.Columns {
		if len(column.Of) != buses {
			return e, errors.New("a column of the difference needs a figure for each boundary bus")
		}
		column.addTo(e.Links)
	}
	return e, correct(e.Links, d.Errors)
}

// linksAmong returns the links whose ends are both among some buses, which name those by their index there.
func (e *Equivalent) linksAmong(buses []int) []sparse.Edge {
	index, kept := make([]int, len(e.Buses)), make([]bool, len(e.Buses))
	for i, id := range e.Buses {
		index[i], kept[i] = slices.BinarySearch(buses, id)
	}
	links := make([]sparse.Edge, 0, len(e.Links))
	for _, l := range e.Links {
		if kept[l.From] && kept[l.To] {
			links = append(links, sparse.Edge{From: index[l.From], To: index[l.To], Weight: l.Weight})
		}
	}
	return links
}

// align merges two ascending lists of links. It returns each pair of ends with its weight in the first, and
// apart from those its weight in the second. A link that a list lacks has a weight of 0 there.
func align(first, second []sparse.Edge) (links []sparse.Edge, weights []float64) {
	before := func(a, b sparse.Edge) bool { return a.From < b.From || a.From == b.From && a.To < b.To }
	size := max(len(first), len(second))
	links, weights = make([]sparse.Edge, 0, size), make([]float64, 0, size)
	for len(first)+len(second) > 0 {
		switch {
		case len(second) == 0 || len(first) > 0 && before(first[0], second[0]):
			links, weights, first = append(links, first[0]), append(weights, 0), first[1:]
		case len(first) == 0 || before(second[0], first[0]):
			links = append(links, sparse.Edge{From: second[0].From, To: second[0].To})
			weights, second = append(weights, second[0].Weight), second[1:]
		default:
			links, weights = append(links, first[0]), append(weights, second[0].Weight)
			first, second = first[1:], second[1:]
		}
	}
	return links, weights
}

// addTo gives the same bits on every processor.
func (c Column) addTo(links []sparse.Edge) {
	for i := range links {
		l := &links[i]
		l.Weight += float64(float64(c.Scale*c.Of[l.From]) * c.Of[l.To])
	}
}

// fitColumns factors what some links lack of the wanted weights, as a pivoted Cholesky would. It returns
// the first columns of that, as many as make the smallest difference. It overwrites the links.
func fitColumns(links []sparse.Edge, wanted []float64, buses int) []Column {
	const floatBytes = 8
	var columns []Column
	best, fewest, columnBytes := 0, errorBytes(links, wanted), floatBytes*(buses+1)
	// No column brings the errors much under a byte for each link, since the wanted weights are rounded too.
	for len(columns) < MaxColumns && (len(columns)+1)*columnBytes+len(links) < fewest {
		column := pivotColumn(links, wanted, buses)
		if !dense.Within(math.MaxFloat32, column.Of...) || !dense.Within(math.MaxFloat32, column.Scale) {
			break
		}
		column.addTo(links)
		columns = append(columns, column)
		if size := len(columns)*columnBytes + errorBytes(links, wanted); size < fewest {
			best, fewest = len(columns), size
		}
	}
	return columns[:best]
}

// pivotColumn returns the column that mends every link of the bus whose links lack most in all.
func pivotColumn(links []sparse.Edge, wanted []float64, buses int) Column {
	diagonal, pivot := make([]float64, buses), 0
	for i, l := range links {
		diagonal[l.From] -= wanted[i] - l.Weight
		diagonal[l.To] -= wanted[i] - l.Weight
	}
	for bus, x := range diagonal {
		if math.Abs(x) > math.Abs(diagonal[pivot]) {
			pivot = bus
		}
	}
	column := Column{Scale: 1 / diagonal[pivot], Of: make([]float64, buses)}
	column.Of[pivot] = diagonal[pivot]
	for i, l := range links {
		if l.From == pivot || l.To == pivot {
			column.Of[l.From+l.To-pivot] = wanted[i] - l.Weight
		}
	}
	return column
}

// placesOver counts the floats from b up to a. It wraps around, so adding it to b's bits always gives a's.
func placesOver(a, b float64) int64 { return int64(math.Float64bits(a) - math.Float64bits(b)) }

// errorBytes is about what packErrors makes of those of some links.
func errorBytes(links []sparse.Edge, wanted []float64) (sum int) {
	for i, l := range links {
		if places := placesOver(wanted[i], l.Weight); wanted[i] != 0 && places != 0 {
			sum += bits.Len64(uint64(max(places, -places)))/7 + 1
		}
	}
	return sum
}

func packErrors(errs []int64) (packed []byte) {
	for i := 0; i < len(errs); i++ {
		packed = binary.AppendVarint(packed, errs[i])
		if first := i; errs[i] == 0 {
			for i+1 < len(errs) && errs[i+1] == 0 {
				i++
			}
			packed = binary.AppendUvarint(packed, uint64(i-first))
		}
	}
	return packed
}

// correct adds packed errors to the weights of some links.
func correct(links []sparse.Edge, packed []byte) error {
	errCount, r := errors.New("the difference needs one error for each link"), bytes.NewReader(packed)
	for i := 0; i < len(links); i++ {
		places, err := binary.ReadVarint(r)
		var zeros uint64
		if err == nil && places == 0 {
			zeros, err = binary.ReadUvarint(r)
		}
		if err != nil || zeros >= uint64(len(links)-i) {
			return errCount
		}
		links[i].Weight = math.Float64frombits(math.Float64bits(links[i].Weight) + uint64(places))
		i += int(zeros)
	}
	if r.Len() > 0 {
		return errCount
	}
	return nil
}
