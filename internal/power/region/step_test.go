package region

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// The slices here are worse than any that a witness would let through. A slice that may be the last
// ends the ADMM rounds, so every seed is played twice: with such slices from the start, and with none until round 60.
func TestNoSliceMakesAnHonestAnswerFail(t *testing.T) {
	fallbacks := 0
	for play := range 40 * longtest.Choose(4, 12) {
		seed, firstClosing := play/2, uint64(play%2*60)
		random, r := rand.New(rand.NewPCG(uint64(seed), 0)), New()
		e, opening, err := r.Open(gridtest.Simulated(seed, 1)[0])
		if err != nil {
			t.Fatal(err)
		}
		reports, wild := []*model.Report{opening}, func(n int, decades float64) (list []float64) {
			for range n {
				list = append(list, gridtest.Wildly(random, decades))
			}
			return list
		}
		for round := uint64(1); round < 80; round++ {
			basedOn := round - 1 - random.Uint64N(min(round, 3))
			from, n := reports[basedOn], len(e.Buses)
			slice := &model.Slice{Prices: wild(n, 16*random.Float64()), Angles: wild(n, 18), TieShadows: wild(len(e.Ties), 11),
				LineShadows: wild(len(from.Monitored), 11), TakenMW: wild(from.Bids.Count(), 7), Signals: model.Signals{SlopeScale: math.Abs(gridtest.Wildly(random, 60)), LargestMultiplier: gridtest.Wildly(random, 11),
					ErrorMW: math.Abs(gridtest.Wildly(random, 60)), Closing: random.IntN(2) == 0 && round >= firstClosing, Step: min(int(round), model.BidStep+5)}}
			if s := r.state(basedOn); round%40 == 0 && len(s.supplies) > 0 && r.Units[0].Movable() {
				s.supplies[0].slope = 1e70 // no slice has been found that does so much harm
			}
			answer, err := r.Step(round, basedOn, slice)
			if err == nil {
				var sent model.Report
				if err := wire.Decode(wire.Encode(answer), &sent); err != nil {
					t.Fatal(err)
				}
				err = errors.Join(ValidateReport(&sent, e), check.Answer(from, slice, &sent))
			}
			if reports = append(reports, answer); err != nil {
				t.Fatalf("seed %d, closing from round %d, round %d: %v", seed, firstClosing, round, err)
			}
			if r.state(round).slice == nil {
				fallbacks++
			}
		}
	}
	if t.Logf("%d answers fell back on a cold start", fallbacks); fallbacks == 0 {
		t.Error("too little was tested")
	}
}
