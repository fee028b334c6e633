package message

import (
	"testing"

	"tieline.dev/tieline/internal/power/model"
)

func TestADifferenceNeedsItsBaseAndComesOnce(t *testing.T) {
	base := NewSkeleton([]model.Equivalent{{Region: 1, Buses: []int{1}}, {Region: 3, Buses: []int{3}}})
	of := func(regions ...int) (ch changes) {
		for _, region := range regions {
			ch.differences = append(ch.differences, model.Difference{Rest: model.Equivalent{Region: region}, KeepsBuses: true})
		}
		return ch
	}
	good := of(1, 3)
	good.whole = packed{{Region: 2}}
	if got, err := good.on(base); err != nil || len(got) != 3 || got[1].Region != 2 || !base.Has(&got[2]) {
		t.Errorf("the changes give %v, %v", got, err)
	}
	malformed := of(1)
	malformed.differences[0].Errors = []byte{2}
	for name, ch := range map[string]changes{"twice": of(1, 1), "out of order": of(3, 1), "of no region held": of(2), "malformed": malformed} {
		if _, err := ch.on(base); err == nil {
			t.Errorf("a difference that is %s is taken", name)
		}
	}
	if _, err := good.on(nil); err == nil {
		t.Error("a difference is taken without a base")
	}
}
