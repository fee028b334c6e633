package protocol

import (
	"reflect"
	"slices"
	"testing"
)

// To mend a failure, give the field its bound in bounds.go.
func TestEveryFieldOfEveryMessageHasABound(t *testing.T) {
	var gaps []string
	for _, k := range kinds {
		for _, gap := range Gaps(k.of) {
			gaps = append(gaps, gap.Error())
		}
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
	if gaps := Gaps(reflect.TypeFor[message]()); len(gaps) != 5 {
		t.Errorf("five fields lack a bound, and the layout finds %v", gaps)
	}
}
