package contingency

import (
	"testing"

	"tieline.dev/tieline/internal/wire"
)

func TestAFineSelfIsSentAndMayBeNoMoreThanRounding(t *testing.T) {
	for fine, fits := range map[float64]bool{0: true, -1e-16: true, 1e-14: false} {
		sent, got := Line{Branch: 1, MWPerRad: 5e6, Self: 0.5, FineSelf: fine}, Line{}
		if err := wire.Decode(wire.Encode(&sent), &got); err != nil || !SameSheet([]Line{got}, []Line{sent}) || got.FineSelf != fine {
			t.Errorf("%+v arrives as %+v, with error %v", sent, got, err)
		}
		if err := got.Validate(); (err == nil) != fits {
			t.Errorf("a fine part of %v gives error %v", fine, err)
		}
	}
}

func TestAFineCouplingOfMoreThanRoundingMakesALossSingular(t *testing.T) {
	s, err := NewSkeleton([]Equivalent{{Region: 1, Buses: []int{1}}})
	if err != nil {
		t.Fatal(err)
	}
	for fine, fits := range map[float64]bool{-1e-16: true, 1e-14: false} {
		m := Member{Line: Line{Branch: 1, MWPerRad: 5e6}, Couplings: []float64{1 - 1e-5}, FineCouplings: []float64{fine}}
		if regular := s.newTrip([]lost{{Member: &m}}, 1).regular; regular != fits {
			t.Errorf("with a fine part of %v, regular is %v", fine, regular)
		}
	}
}
