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

	"tieline.dev/tieline/internal/pooltest"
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
		d := &Dispatch{Generators: []Generator{{id, x, 1}, {2, 0, id}}, Buses: []Bus{{id, x, 3}}, Constraints: []Constraint{}}
		if id%2 == 0 {
			d.Constraints = []Constraint{{id, x, 4}}
		}
		got, want := must(d.marshal()), must(json.Marshal(d))
		if !bytes.Equal(got, want) {
			t.Fatalf("got  %s\nwant %s", got, want)
		}
		s := &scanner{rest: got[bytes.Index(got, []byte(generators.open)):]}
		if !slices.Equal(generators.read(s), d.Generators) || !slices.Equal(buses.read(s), d.Buses) || !slices.Equal(constraints.read(s), d.Constraints) || s.failed {
			t.Fatalf("the short cut does not read %s", got)
		}
	})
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
		list = append(list, Bus{rand.IntN(100), 1, region}, Bus{math.MaxInt32 - region, 2, region})
	}
	want := slices.SortedFunc(slices.Values(list), func(a, b Bus) int { return cmp.Or(a.Bus-b.Bus, a.Region-b.Region) })
	if !slices.Equal(buses.sorted(list), want) {
		t.Error("another order")
	}
}

// The mutants of TestNoValueCanBeChangedAddedOrDropped are reformatted, and so
// miss the short cut. These keep the layout, and some are not JSON at all.
func TestTheShortCutForgivesNothing(t *testing.T) {
	p := pooltest.New(2, 2)
	doc := must(WriteOutcome(p.Pool, p.Save()))
	for i := bytes.Index(doc, []byte(`"absent"`)); i < bytes.Index(doc, []byte(`"covered"`)); i++ {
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
