package main

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/offline/solve"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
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

// This is S11. The attack guesses $0 for each offer that the reports show to be cheap.
func TestGuessingZeroFindsUnderATenthOfIdleOffers(t *testing.T) {
	if openbug.Expect(t, `the attack guesses \d+ of \d+ offers`) {
		return
	}
	found, held := 0, 0
	for _, transcripts := range smallPool(t, 10, pool.Settings{}.Optimiser()) {
		for gen, g := range attack(transcripts, false) {
			if g.source == fromBlock && math.Abs(g.price) < interior.CheapOffer {
				g.price = 0
			}
			if neverMarginal(transcripts, gen) {
				held++
				if right(transcripts, gen, g) {
					found++
				}
			}
		}
	}
	if 10*found >= held {
		t.Errorf("the attack guesses %d of %d offers", found, held)
	}
}

func TestNoReportTellsAnOfferOfZeroFromOtherCheapOnes(t *testing.T) {
	found := measure(smallPool(t, 10, pool.Settings{}.Optimiser()))
	if 10*found.WithZero >= found.Held {
		t.Errorf("narrow cells give away %d of %d offers", found.WithZero, found.Held)
	}
	if found.Free == 0 || found.FreeTold > 0 {
		t.Errorf("the reports tell %d of %d offers of $0 from other cheap ones", found.FreeTold, found.Free)
	}
}

// The largest regret of a round of sketches is some unit's price less its true offer.
func TestAnAnswerToASketchStatesNoRegret(t *testing.T) {
	for _, transcripts := range smallPool(t, 1, pool.Settings{}.Optimiser()) {
		for _, answer := range transcripts[0].reports[1 : 1+model.ColdSteps] {
			if answer.Residuals.Price != 2*model.ConvergedPrice {
				t.Fatalf("region %d states a regret of $%g", transcripts[0].data.ID, answer.Residuals.Price)
			}
		}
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

// A region's headroom is its units' limits less their published outputs. This is S10.
func TestAFalseForecastDrawsOutNoUnitsLimit(t *testing.T) {
	if openbug.Expect(t, `one outlook shows the limits of \d+ more units`) {
		return
	}
	w, err := synth.Generate(synth.Options{Seed: 1, Buses: 300, Regions: 5, Intervals: 1})
	if err != nil {
		t.Fatal(err)
	}
	p := probe{w: w, method: pool.Settings{}.Optimiser(), hostile: bestConnected(w.Base()), lies: true, coarse: true}
	var solver solve.Pool
	last, shown := new(solve.Dispatch), map[int]bool{}
	play := func(regions []*grid.Region, interval int) {
		if last, _, err = p.dispatch(&solver, regions, interval, last); err != nil {
			t.Fatal(err)
		}
		outputsMW := last.OutputsMW()
		for i, r := range p.regions(1) {
			for _, g := range r.Gens {
				if i != p.hostile && movable(g) && math.Abs(outputsMW[g.ID]-g.MaxMW) < roundingMW {
					shown[g.ID] = true
				}
			}
		}
	}
	play(p.regions(1), 1)
	before := len(shown)
	for step := range pool.MaxOutlook {
		play(p.advisory(step+2, step), step+2)
	}
	if len(shown) > before {
		t.Errorf("one outlook shows the limits of %d more units than the dispatch did", len(shown)-before)
	}
}
