package coordinator

import (
	"errors"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// The absent region's lines all have next to no emergency rating, and bring two pairs each.
func TestEveryPairOfAnAbsurdRegionIsPriced(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	b := heldWithTinyRatings(t, newTestPool().centrally())
	if len(b.Pairs()) < heldPairs/2 {
		t.Errorf("it counts %+v, and prices %d pairs", b.Contingencies, len(b.Pairs()))
	}
}

func TestAnIntervalWithAPairThatCannotBePricedHasNoDispatch(t *testing.T) {
	t.Parallel()
	if err := playBesideAVastLoop(t); !errors.As(err, new(*model.Failure)) {
		t.Errorf("it ends with %v", err)
	}
}

func TestATunerThatStaysAwayCannotHaveTheIntervalRefused(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `prices or angles are out of range`) {
		return
	}
	wantAbout(t, "", playBesideAVastLoop(t))
}

func playBesideAVastLoop(t *testing.T) error {
	p, data := newTestPool().centrally(), throughFlow(2, 4, 10)
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{4, 103}}
	}
	p.solve(t, data)
	lie, err := refrozen(p.standIns[2], func(f *model.Frozen) { withVastLoop(f, 1e7) })
	if err != nil {
		t.Fatal(err)
	}
	p.absent, p.standIns[2] = map[int]bool{2: true}, lie
	_, err = p.play(data)
	return err
}
