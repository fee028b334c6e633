package admm

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
)

// disclosures returns the inputs of a central solve, and how much work that takes.
func disclosures(t *testing.T, data []*grid.Region) ([]Input, time.Duration) {
	iv := newTestPool().centrally().solve(t, data)
	in, s := iv.inputs[iv.final-1], NewSolver(data[0].Penalties)
	if _, err := s.Solve(in); err != nil {
		t.Fatal(err)
	}
	return in, s.Worked()
}

func TestASolveEndsWhenTheTimeThatIsLeftDoes(t *testing.T) {
	in, needed := disclosures(t, priced(gridtest.Random(1, 120, 4).Regions()))
	s := NewSolver(penalties)
	s.TimeLeft = needed / 10
	if _, err := s.Solve(in); !errors.As(err, new(*Failure)) || s.Worked() > needed*2/3 {
		t.Errorf("with %v left, a solve that needs %v worked for %v, and ended in %v", s.TimeLeft, needed, s.Worked(), err)
	}
	s.TimeLeft = needed
	if _, err := s.Solve(in); err != nil {
		t.Errorf("with time enough: %v", err)
	}
}

// Such an offer is dispatched like any other, but the pool does not stake the interval on it.
func TestAnOfferThatOutbidsThePenaltyPricesGetsAShareOfTheTime(t *testing.T) {
	for _, c := range []struct {
		offer   grid.Gen
		outlier bool
	}{
		{grid.Gen{MaxMW: 1e4, C1: -1e4}, true}, {grid.Gen{MinMW: -1e4, C1: 1e4}, true},
		{grid.Gen{MaxMW: 1e5, C1: -1700}, false}, {grid.Gen{MinMW: -1e5, C1: 5700}, false},
		{grid.Gen{MaxMW: 1e5, C1: 1e5}, false}, {grid.Gen{MaxMW: 500, C1: -1e4}, false},
	} {
		data, g := priced(ring()), c.offer
		g.ID, g.Bus, g.InService = 9, 3, true
		data[1].Gens = []grid.Gen{g}
		in, needed := disclosures(t, data)
		s := NewSolver(penalties)
		s.TimeLeft = needed
		_, err := s.Solve(in)
		if unfit, _ := errors.AsType[*Unfit](err); c.outlier != (unfit != nil) || unfit == nil && err != nil || unfit != nil && unfit.Region != 2 {
			t.Errorf("%+v: the solve ended in %v", g, err)
		}
		r := NewRegion()
		if _, _, err := r.Open(data[1]); err != nil || strings.Contains(r.Outlier(), "generator 9") != c.outlier {
			t.Errorf("%+v: its operator is told %q", g, r.Outlier())
		}
	}
}
