package main

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/model"
)

// readCosts is an attack that needs no report. A dispatch publishes each region's
// cost, and a marginal generator's offer is its price. So if only one other generator
// ran, or moved since the last interval, the rest of the cost is that one's.
func readCosts(transcripts []transcript) []guess {
	guesses := make([]guess, len(transcripts[0].data.Gens))
	read := func(interval int, before *transcript) {
		t, rest, only, others := &transcripts[interval], transcripts[interval].result.Outputs.CostPerH, 0, 0
		fromMW := make([]float64, len(guesses))
		if before != nil {
			rest -= before.result.Outputs.CostPerH
		}
		for gen := range guesses {
			offer := t.price(gen) // this takes it to be flat, unless it was seen at both outputs
			if before != nil {
				if fromMW[gen] = before.outputMW(gen); before.marginal(gen) && t.marginal(gen) {
					offer = (offer + before.price(gen)) / 2
				}
			}
			if movedMW := t.outputMW(gen) - fromMW[gen]; t.marginal(gen) {
				rest -= offer * movedMW
			} else if math.Abs(movedMW) > roundingMW {
				only, others = gen, others+1
			}
		}
		if toMW := t.outputMW(only); others == 1 {
			guesses[only] = guess{interval, (fromMW[only] + toMW) / 2, rest / (toMW - fromMW[only]), fromCost}
		}
	}
	if len(guesses) == 0 {
		return nil
	}
	for interval := range transcripts {
		read(interval, nil)
	}
	for interval := 1; interval < len(transcripts); interval++ { // better, since fixed costs cancel
		read(interval, &transcripts[interval-1])
	}
	return guesses
}

// price returns the published price at a generator's bus.
func (t *transcript) price(gen int) float64 {
	prices := t.result.Outputs.Prices
	at, _ := slices.BinarySearchFunc(prices, t.data.Gens[gen].Bus, func(p model.Price, bus int) int { return p.Bus - bus })
	return prices[at].LMP
}
