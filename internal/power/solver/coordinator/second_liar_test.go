package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/model"
)

// Format 4 concedes no pair, so each experiment must price all that the absent region's outage overloads.
// With a larger loop the first liar needs no second: see TestATunerThatStaysAwayCannotHaveTheIntervalRefused.
func TestASecondLiarIsFoundWhileTheFirstIsAbsentAndNoPairIsConceded(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, loopMW := range []float64{1e3, 1e5, 1e6} {
		data := withBystander(throughFlow(2, 4, 10))
		for _, r := range data {
			r.Contingencies.Branches, r.LinePriceCap = []int{4, 103}, 50_000
		}
		p := newTestPool().centrally()
		p.solve(t, data)
		lie, err := refrozen(p.standIns[1], func(f *model.Frozen) { withVastLoop(f, loopMW) })
		if !takes(lie, err) {
			t.Fatal("the region could not leave this stand-in:", err)
		}
		p.absent, p.standIns[1], p.hostile = map[int]bool{1: true}, lie, map[int]Optimiser{2: p.regions[2]}
		r := data[1].Clone()
		magnifyPrices(r, 300)
		r.Lines[len(r.Lines)-1].ShiftMW, data[1] = unlistableMW, r
		iv, err := p.play(data)
		if err := iv.declined(0, err); err != nil || iv.leftOut[2] == nil || iv.leftOut[3] != nil {
			t.Errorf("with a loop of %v MW: %v; left out: %v", loopMW, err, iv.leftOut)
		}
	}
}
