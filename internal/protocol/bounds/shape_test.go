package bounds

import (
	"reflect"
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
)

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
			Hash  pool.Hash
		}
	}
	if gaps := Gaps(reflect.TypeFor[message]()); len(gaps) != 5 {
		t.Errorf("five fields lack a bound, and the layout finds %v", gaps)
	}
}
