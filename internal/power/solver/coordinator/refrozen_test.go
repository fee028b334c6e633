package coordinator

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/wire"
)

// refrozen is the stand-in that a region would leave if it signed a changed copy of another.
func refrozen(s *model.StandIn, change func(*model.Frozen)) (*model.StandIn, error) {
	f := new(model.Frozen)
	if err := wire.Decode(wire.Encode(&s.Frozen), f); err != nil {
		return nil, err
	}
	change(f)
	sc := s.Screened
	if sc != nil {
		sc = &model.Screened{Stated: model.Stated{Pairs: slices.Clone(sc.Pairs), Rests: slices.Clone(sc.Rests), Count: sc.Count}}
	}
	return interior.OpenStated(f, sc)
}

// reopened is a stand-in as its receiver has it, but shares nothing with the original.
func reopened(t testing.TB, s *model.StandIn) *model.StandIn {
	sent, err := refrozen(s, func(*model.Frozen) {})
	if err != nil {
		t.Fatal(err)
	}
	return sent
}

func forged(t *testing.T, s *model.StandIn, lie lineLie, worstMW map[int]float64) *model.StandIn {
	next, err := refrozen(s, func(f *model.Frozen) {
		for i, l := range f.Wiring.Lines {
			l.LimitMW, l.EmergencyMW = f.LineRatings[i].LimitMW, f.LineRatings[i].EmergencyMW
			lie.change(i, &l, worstMW[l.ID])
			f.Wiring.Lines[i], f.LineRatings[i] = model.Unrated(l), model.RatingOf(&l)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return next
}
