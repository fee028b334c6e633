package document

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// FuzzListsAreWrittenAsEncodingJSONDoes tries any number that can be signed.
func FuzzListsAreWrittenAsEncodingJSONDoes(f *testing.F) {
	for digits := range 16 {
		power := int64(math.Pow10(digits))
		for _, steps := range []int64{power, power - 1, power + 1, rand.Int64N(power)} {
			f.Add(steps, digits)
			f.Add(-steps, math.MaxInt32)
		}
	}
	f.Fuzz(func(t *testing.T, steps int64, id int) {
		x := float64(steps%1e15) / 1e6
		d := &Dispatch{Generators: []Generator{{id, x, 1, nil, nil}, {2, 0, id, &x, nil}, {3, 1, 2, nil, &x}, {4, 1, 2, &x, &x}}, Constraints: []Constraint{}}
		for _, status := range []dispatch.PriceStatus{{}, {Status: dispatch.HeldPrice}, {Status: dispatch.DeadPrice, PricedAs: id}} {
			d.Buses = append(d.Buses, Bus{id, x, 3, 0, 0, status}, Bus{id, 1, 3, x, 0, status}, Bus{id, 1, 3, 2, x, status})
		}
		if id%2 == 0 {
			d.Constraints = []Constraint{{Branch: id, ShadowPrice: x, Region: 4}}
		}
		got, want := must(d.marshal()), must(json.Marshal(d))
		if !bytes.Equal(got, want) {
			t.Fatalf("got  %s\nwant %s", got, want)
		}
		s := &scanner{rest: got[bytes.Index(got, []byte(generators.open)):]}
		if !readsBack(s, generators, d.Generators) || !readsBack(s, buses, d.Buses) {
			t.Fatalf("the short cut does not read %s", got)
		}
	})
}

func readsBack[T comparable](s *scanner, l layout[T], want []T) bool {
	got, err := readPieces(s.list(l.open), l.read)
	return err == nil && !s.failed && reflect.DeepEqual(got, want)
}

func TestAListInPiecesLosesNothingAtTheSeams(t *testing.T) {
	for _, n := range []int{2047, 2048, 3073, 9001} {
		d := &Dispatch{Generators: []Generator{}, Constraints: []Constraint{}}
		for i := range n {
			d.Buses, d.Regions = append(d.Buses, Bus{Bus: i, LMP: float64(i) / 8, Region: i % 7}), append(d.Regions, Region{Region: i})
		}
		data := must(d.marshal())
		s := &scanner{rest: data[bytes.Index(data, []byte(buses.open)):]}
		if !bytes.Equal(data, must(json.Marshal(d))) || !readsBack(s, buses, d.Buses) {
			t.Errorf("%d buses are not written and read as they are", n)
		}
		s.list(constraintsOpen)
		if regions, err := readPieces(s.list(regionsOpen), readRun[Region]); err != nil || !reflect.DeepEqual(regions, d.Regions) {
			t.Errorf("%d regions are not read as they are: %v", n, err)
		}
	}
}

func TestEveryDispatchIsWrittenAndReadAsEncodingJSONDoes(t *testing.T) {
	p := pooltest.New(7, 30)
	for _, absent := range [][]int{nil, {3}} {
		d, read := must(NewDispatch(p.Pool, p.Save(absent...))), new(Dispatch)
		data := must(d.marshal())
		if err := read.unmarshal(data); err != nil || !reflect.DeepEqual(read, d) || !bytes.Equal(data, must(json.Marshal(d))) {
			t.Errorf("%s: %v", data, err)
		}
	}
}

func TestListsAreSortedByIDAndThenByRegion(t *testing.T) {
	var list []Bus
	for region := range 300 {
		list = append(list, Bus{Bus: rand.IntN(100), Region: region}, Bus{Bus: math.MaxInt32 - region, Region: region})
	}
	want := slices.SortedFunc(slices.Values(list), func(a, b Bus) int { return cmp.Or(a.Bus-b.Bus, a.Region-b.Region) })
	if !slices.Equal(buses.sorted(list), want) {
		t.Error("another order")
	}
}

// The mutants of TestNoValueCanBeChangedAddedOrDropped are reformatted, and so
// miss the short cut. These keep the layout, and some are not JSON at all.
func TestTheShortCutForgivesNothing(t *testing.T) {
	longtest.Medium(t)
	p := pooltest.New(2, 2)
	doc := must(WriteOutcome(p.Pool, p.Save()))
	for i := bytes.Index(doc, []byte(`"absent"`)); i < bytes.Index(doc, []byte(`"pool"`)); i++ {
		mutants := [][]byte{slices.Concat(doc[:i], doc[i+1:])}
		for _, b := range []byte(`01+-.e_,"]} `) {
			mutants = append(mutants, slices.Concat(doc[:i], []byte{b}, doc[i:]), slices.Concat(doc[:i], []byte{b}, doc[i+1:]))
		}
		for _, mutant := range mutants {
			_, err := ReadOutcome(p.Pool, mutant)
			var claimed, genuine any
			harmless := json.Unmarshal(mutant, &claimed) == nil && json.Unmarshal(doc, &genuine) == nil && reflect.DeepEqual(claimed, genuine)
			if harmless != (err == nil) {
				t.Fatalf("%s: %v", mutant, err)
			}
		}
	}
}
