package protocol

import (
	"reflect"
	"slices"
	"testing"
)

// To mend a failure, give the field its bound in bounds.go.
func TestEveryFieldOfEveryMessageHasABound(t *testing.T) {
	var l layout
	for _, k := range kinds {
		l.shape(k.of, k.of.Name(), nil)
	}
	var gaps []string
	for _, gap := range l.gaps {
		gaps = append(gaps, gap.Error())
	}
	slices.Sort(gaps)
	for _, gap := range slices.Compact(gaps) {
		t.Error("bounds.go:", gap)
	}
}

func TestAFieldWithoutABoundIsNoticed(t *testing.T) {
	type inner struct{ Count int }
	type message struct {
		Number int64
		Floats []float64
		Text   string
		Deep   [2]*inner
		Map    map[int]int
		Fine   struct {
			Price float64
			Hash  Hash
		}
	}
	var l layout
	if l.shape(reflect.TypeFor[message](), "message", nil); len(l.gaps) != 5 {
		t.Errorf("five fields lack a bound, and the layout finds %v", l.gaps)
	}
}
