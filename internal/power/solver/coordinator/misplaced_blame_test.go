package coordinator

import (
	"fmt"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

func TestASolveThatVastLinksBreakIsNotBlamedOnAnotherRegionsLoad(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{597, 1787, 2003} {
		p := newTestPool().centrally()
		p.unjudged = true
		data, liar := withVastLinks(seed)
		if _, err := p.play(data); err != nil && !strings.Contains(err.Error(), fmt.Sprintf("region %d would be left out", liar.ID)) {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// In this draw, region 5 leaves a stand-in with vast figures. Its own audit then fails, unless region 3 is held too.
func TestASolveThatAnAbsentRegionBreaksIsNotBlamedOnOneThatIsPresent(t *testing.T) {
	if !usualMethod.Bids {
		t.Skip("a central solve is the same under both methods")
	}
	if openbug.Expect(t, `honest region \d would be left out`) {
		return
	}
	if _, err := playEdgeDraw(4006824, true); err != nil {
		t.Error(err)
	}
}

// Region 3 is honest, and has a load that could pass for the most unusual figure in the pool.
func TestASecondLiarThatBreaksTheSolveIsFoundWhileTheFirstIsAbsentAndAbsurd(t *testing.T) {
	t.Parallel()
	data := withBystander(throughFlow(2, 4, 10))
	for _, r := range data {
		r.Contingencies.Branches, r.LinePriceCap = []int{4, 103}, 50_000
	}
	p := newTestPool().underFormat3().centrally()
	p.solve(t, data)
	lie, err := refrozen(p.standIns[1], func(f *model.Frozen) { withVastLoop(f, 1e7) })
	if !takes(lie, err) {
		t.Fatal("the region could not leave this stand-in:", err)
	}
	p.absent, p.standIns[1], p.hostile = map[int]bool{1: true}, lie, map[int]Optimiser{2: p.regions[2]}
	r := data[1].Clone()
	magnifyPrices(r, 300)
	r.Lines[len(r.Lines)-1].ShiftMW, data[1] = unlistableMW, r
	data[2] = data[2].Clone()
	data[2].Buses[0].LoadMW = 9e6
	data[2].Gens = append(data[2].Gens, grid.Gen{ID: 77, Bus: data[2].Buses[0].ID, InService: true, MaxMW: 1e7, C1: 20})
	iv, err := p.play(data)
	if err := iv.declined(0, err); err != nil || iv.leftOut[2] == nil {
		t.Errorf("%v, and the second liar is left out for %v", err, iv.leftOut[2])
	}
}
