package coordinator

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/wire"
)

// A misled region first takes each step on a fork, with false prices and angles, and with every line asked for.
type misled struct {
	*region.Region
	t      *testing.T
	random *rand.Rand
}

func (r misled) Step(round, basedOn uint64, slice *model.Slice) (*model.Report, error) {
	lie := resend(r.t, slice)
	lie.FinePrices, lie.FineAngles, lie.Monitor = nil, nil, nil
	for i := range lie.Prices {
		lie.Prices[i], lie.Angles[i] = 200*r.random.Float64(), r.random.Float64()
	}
	for _, line := range r.Network.Lines {
		lie.Monitor = append(lie.Monitor, line.ID)
	}
	if _, err := r.Fork().Step(round, basedOn, lie); err != nil {
		r.t.Error(err)
	}
	return r.Region.Step(round, basedOn, slice)
}

func TestALieThatAForkHasTakenChangesNoRoundOfAMarket(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	w, err := synth.Generate(synth.Options{Buses: 400, Regions: 4, Intervals: 3, Seed: 1, Market: true, Losses: true, Reserves: true, Towers: 4})
	if err != nil {
		t.Fatal(err)
	}
	plain, forked := newTestPool(), newTestPool()
	plain.unjudged, forked.unjudged, forked.hostile = true, true, map[int]Optimiser{}
	for _, data := range w.Regions(1) {
		r := region.New()
		forked.regions[data.ID], forked.hostile[data.ID] = r, misled{r, t, rand.New(rand.NewPCG(uint64(data.ID), 0))}
	}
	transcript := func(p *testPool, interval int) (all []byte) {
		data := w.Regions(interval)
		for i := range data {
			data[i] = data[i].Under(w.Market, nil)
		}
		iv, err := p.play(data)
		if err != nil {
			t.Fatal(err)
		}
		for round, u := range iv.updates {
			all = append(all, wire.Encode(u)...)
			for _, in := range iv.inputs[round] {
				all = append(all, wire.Encode(in.Report)...)
			}
		}
		return all
	}
	for interval := 1; interval <= 3; interval++ {
		if !bytes.Equal(transcript(plain, interval), transcript(forked, interval)) {
			t.Fatalf("the rounds of interval %d differ", interval)
		}
	}
}
