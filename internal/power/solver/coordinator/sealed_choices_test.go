package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// In this file every replica lies, and the agents seal a dispatch that is not the market's optimum.

func TestReplicasThatAllLieCannotBringAShortagePriceByLeavingTheWattsIn(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `the dearest price is (5000|4999)`) {
		return
	}
	wantNear(t, "the dearest price", dearestAfterWattsAreLeftIn(t, 0), 20, 0.01)
}

func TestReplicasThatAllLieMoveNoUntiltedPriceByACent(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `the price's error is 0\.01`) {
		return
	}
	wantNear(t, "the price's error", worstUntiltedPrice(), 0, 0.01)
}

func TestReplicasThatAllLieHaveNoChoiceOfPriceInACloseCall(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `their change of a price is`) {
		return
	}
	s := choices{alone: true}
	s.add(t, closePool(9380015), usualMethod)
	for _, x := range s.steered {
		wantNear(t, "their change of a price", x.price, 0, 0.01)
	}
}

// Region 2 has an island of its own, in which a unit of $30 sets the price. The replicas solve as if it asked for more.
func TestReplicasThatAllLieMispriceNoOfferBesideAVastPrice(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	data := besideATuner()
	data[0].Lines[0].ShiftMW = 2000
	for _, r := range data {
		r.ContingencyPriceCap = 100_000
	}
	r := data[1]
	r.Buses = append(r.Buses, grid.Bus{ID: 9000, LoadMW: 10})
	r.Gens = append(r.Gens, grid.Gen{ID: 9000, Bus: 9000, InService: true, MaxMW: 50, C1: 30})
	p := newTestPool().centrally()
	p.unjudged = true
	var genuine *model.Report
	p.before = func(iv *interval) {
		in := &iv.in[1]
		if genuine = in.Report; genuine.Disclosure != nil {
			in.Report = resend(t, genuine)
			in.Report.Disclosure.Gens[0].C1 += 0.012
		}
	}
	p.observe = func(iv *interval, _ *model.Update) { iv.in[1].Report = genuine }
	if iv, err := p.play(data); iv.declined(0, err) == nil {
		wantNear(t, "the island's price", iv.dispatch.LMP[9000], 30, 0.01)
	}
}
