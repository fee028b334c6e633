package region

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

func TestAForkThatIsDroppedLeavesNoTrace(t *testing.T) {
	for seed := range 20 {
		random, forked, plain := rand.New(rand.NewPCG(uint64(seed), 0)), New(), New()
		figures := func(n int, most float64) (list []float64) {
			for range n {
				list = append(list, most*random.Float64())
			}
			return list
		}
		e, from, err := plain.Open(gridtest.Simulated(seed, 1)[0])
		if _, _, again := forked.Open(gridtest.Simulated(seed, 1)[0]); err != nil || again != nil {
			t.Fatal(err, again)
		}
		for round := uint64(1); round < 12; round++ {
			slice := func() *model.Slice {
				return &model.Slice{
					Prices: figures(len(e.Buses), 200), Angles: figures(len(e.Buses), 1), TieShadows: figures(len(e.Ties), 0),
					LineShadows: figures(len(from.Monitored), 0), TakenMW: figures(from.Bids.Count(), 10),
					Signals: model.Signals{SlopeScale: 1, Closing: round > 3, Step: int(round)},
				}
			}
			dropped := forked.Fork()
			if _, err := dropped.Step(round+1, round-1, slice()); err != nil {
				t.Fatal(err)
			}
			for l := range dropped.released { // as a step does, in a region that monitors many lines
				dropped.released[l] = true
				if forked.released[l] != plain.released[l] {
					t.Fatal("the fork has let go of the region's line")
				}
			}
			next := slice()
			forked = forked.Fork()
			got, _ := forked.Step(round, round-1, next)
			from, err = plain.Step(round, round-1, next)
			if err != nil || got == nil || !bytes.Equal(wire.Encode(got), wire.Encode(from)) {
				t.Fatalf("seed %d, round %d: the answers differ, or %v", seed, round, err)
			}
		}
	}
}
