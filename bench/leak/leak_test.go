package main

import (
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
)

func smallPool(t *testing.T, intervals int, method model.Method) [][]transcript {
	t.Helper()
	w, err := synth.Generate(synth.Options{Seed: 1, Buses: 600, Regions: 30, Intervals: intervals})
	if err != nil {
		t.Fatal(err)
	}
	played, err := play(w, intervals, method)
	if err != nil {
		t.Fatal(err)
	}
	return played
}

// Wind and sun change their limits in these intervals, which must not pass for being marginal.
func TestReportsPinFewHeldOffers(t *testing.T) {
	for _, method := range []model.Method{{}, {Bids: true, Window: cent}} {
		if found := measure(smallPool(t, 10, method)); found.Held < 40 || found.Pinned > found.Held/20 || found.Attacked > found.Held/10 {
			t.Errorf("with %+v: %+v", method, found)
		}
	}
}

// A measure that finds nothing must be able to find something.
func TestBothMeasuresSeeOffersThatAreSent(t *testing.T) {
	if found := measure(smallPool(t, 2, model.Method{Bids: true, Window: 1e4})); found.Pinned != found.Held || found.Attacked < found.Held*9/10 {
		t.Errorf("every offer was bid, but: %+v", found)
	}
}

func TestTheDefaultWindowShowsUnderATenthOfIdleOffers(t *testing.T) {
	if found := measure(smallPool(t, 10, pool.Settings{}.Optimiser())); 10*found.Attacked >= found.Held {
		t.Errorf("the attack guesses %d of %d offers", found.Attacked, found.Held)
	}
}

func TestAFalseForecastDrawsOutOnlyTheOffersThatAreShared(t *testing.T) {
	w, err := synth.Generate(synth.Options{Seed: 1, Buses: 300, Regions: 5, Intervals: 14})
	if err != nil {
		t.Fatal(err)
	}
	found, err := probeOutlooks(w, 2, pool.Settings{}.Optimiser())
	if err != nil {
		t.Fatal(err)
	}
	honest, exact, coarse := found[0], found[2], found[3]
	if honest.Drawn > 0 || exact.Drawn < exact.Held/5 || coarse.Drawn > exact.Drawn/3 || coarse.Solved != exact.Solved {
		t.Errorf("%+v", found)
	}
}
