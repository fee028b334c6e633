package signed_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
)

// complaints plays an interval, and returns what is wrong with each report that is not consistent.
func complaints(p *pooltest.Pool) (all []string) {
	for run := p.Open(); !run.Closed(); run.Answer(run.Round()) {
		for i, rep := range run.Reports {
			if rep.Result != nil {
				continue
			}
			if err := rep.Consistent(p.Pool.Current(), run.Equivalents[i]); err != nil {
				all = append(all, err.Error())
			}
		}
	}
	return all
}

func TestABidOverTheCapContradictsTheRoster(t *testing.T) {
	for _, c := range []struct {
		pool   *pooltest.Pool
		most   float64
		caught bool
	}{
		{pooltest.New(4, 2), 1, true},
		{pooltest.ShortOfReserve(), 1000, false},
	} {
		c.pool.SetOfferLimits(0, c.most)
		got := strings.Join(complaints(c.pool), "; ")
		if (got != "") != c.caught || c.caught && !strings.Contains(got, "offer cap") {
			t.Errorf("with a cap of %v: %q", c.most, got)
		}
	}
}

func TestAShortageIsNoBidOverTheCap(t *testing.T) {
	p := pooltest.ShortOfReserve()
	p.SetOfferLimits(0, 1000)
	p.Regions[0].Buses[0].LoadMW += 5000
	if got := complaints(p); len(got) > 0 {
		t.Error(got)
	}
}
