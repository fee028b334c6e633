package coordinator

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

func TestAStandInLimitsItsOwnLines(t *testing.T) {
	data, p := ring(), newTestPool()
	data[1].Lines[0].LimitMW, data[2].Buses[0].LoadMW = 50, 100
	p.solve(t, data)

	p.absent = map[int]bool{2: true}
	data = ring()
	data[2].Buses[0].LoadMW = 220
	iv := p.solve(t, data)
	if binding := iv.boundaries[2].Constraints(); len(binding) != 1 || binding[0].Branch != 2 {
		t.Errorf("the absent region's line should bind, not %v", binding)
	}
	tighter := *p.standIns[2]
	tighter.LineLimits = []model.Limit{tighter.LineLimits[0]}
	tighter.LineLimits[0].HighMW -= 0.01
	if check.StandIn(&tighter, iv.boundaries[2], iv.boundaries) == nil {
		t.Error("an overload of 0.01 MW in the absent region passed the check")
	}

	data = ring()
	data[2].Buses[0].LoadMW = 290
	if _, proof := p.refuse(t, data); !strings.Contains(proof.Cause, "branch 2 (region 2)") {
		t.Errorf("the cause is %v", proof)
	}
}

// Held outputs leave lines exactly at their limits, and islands exactly in
// balance, with nothing free to take up the rounding.
func TestHeldOutputsThatPinALineAreNotRefused(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range longtest.Choose(50, 200) {
		p, data := newTestPool(), awkward(seed)
		p.solve(t, data)
		for turn := 0; turn < 7 && len(data) > 1; turn++ {
			p.absent = map[int]bool{}
			for i, r := range data {
				if i%3 == turn%3 {
					p.absent[r.ID] = true
				}
			}
			if iv, err := p.play(data); err != nil {
				t.Fatalf("seed %d, turn %d, round %d: %v", seed, turn, iv.round, err)
			}
		}
		p.absent = nil
		p.solve(t, data)
	}
}

// withHardPairs returns a random grid whose emergency ratings are hard, and raised where they could not be kept.
func withHardPairs(t *testing.T, seed uint64) []*grid.Region {
	data := secured(gridtest.Random(seed, 6+int(seed%20), 2+int(seed%4)).Regions(), seed, 0, 2000)
	overMW := newTestPool().solve(t, data).security(data).OverMW
	for _, r := range data {
		r.ContingencyPriceCap = 0
		for i, l := range r.Lines {
			r.Lines[i].EmergencyMW += 1.01 * overMW[l.ID]
		}
		for i, tie := range r.Ties {
			r.Ties[i].EmergencyMW += 1.01 * overMW[tie.ID]
		}
	}
	return data
}

// A pair gives way by other watts in each interval, so none of those may be left in the outputs that are held.
func TestHeldOutputsThatPinAHardPairAreNotRefused(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	pinned := 0
	for seed := range longtest.Choose[uint64](20, 100) {
		p, data := newTestPool(), withHardPairs(t, seed)
		pinned += len(p.solve(t, data).security(data).Shadow)
		for turn := range 6 {
			p.absent, p.leader.Overdue, p.witness.Overdue = map[int]bool{}, turn == 3, turn == 3
			for i, r := range data {
				if i != turn%len(data) && (turn%2 == 0 || i%2 == 0) {
					p.absent[r.ID] = true
				}
			}
			p.before = func(iv *interval) {
				for i := range iv.in {
					iv.in[i].Interval = uint64(1 + turn)
				}
			}
			if iv, err := p.play(data); err != nil {
				t.Fatalf("seed %d, turn %d, round %d: %v", seed, turn, iv.round, err)
			}
		}
	}
	if pinned < 10 {
		t.Errorf("only %d pairs were at their limits", pinned)
	}
}

func TestARegionMayBecomeAbsentInMidInterval(t *testing.T) {
	w, p := synthetic(t, 500, 10, 2), newTestPool()
	p.solve(t, w.Regions(1))
	p.before = func(iv *interval) {
		if iv.round != 2 {
			return
		}
		iv.absent, iv.in[9] = map[int]bool{10: true}, model.Input{Region: 10, StandIn: iv.standIns[10]}
		iv.progress = NewProgress([]int{1, 2, 3, 4, 5, 6, 7, 8, 9})
		for _, in := range iv.in[:9] {
			iv.progress.Heard(in.Region, 2, in.Report)
		}
	}
	p.solve(t, w.Regions(2))
}

// An empty stand-in must give what the pool would get without the region: the same
// cost, or a proof of infeasibility. That holds for a central solve too.
func TestAnEmptyStandInLeavesItsTiesOpen(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	saved, refused := 0, 0
	for seed := range 200 {
		data, p, without := awkward(seed), newTestPool(), newTestPool()
		if len(data) == 1 {
			continue
		}
		if seed%2 == 1 {
			p, without = overduePool(), overduePool()
		}
		gone := seed / 2 % len(data)
		id := data[gone].ID
		for _, r := range data { // for the independent check, which would join them
			for i := range r.Ties {
				r.Ties[i].InService = r.Ties[i].InService && r.Ties[i].Neighbour != id
			}
		}
		want, wantErr := without.play(slices.Delete(slices.Clone(data), gone, gone+1))

		p.absent, p.standIns[id], p.covered[id], p.published[id] = map[int]bool{id: true}, model.EmptyStandIn(id), &grid.Region{ID: id}, &model.Outputs{}
		p.judge = func(judged []*grid.Region) { copy(judged[:gone], data); copy(judged[gone+1:], data[gone+1:]) }
		if _, infeasible := errors.AsType[*model.Infeasible](wantErr); infeasible {
			p.refuse(t, awkward(seed))
			refused++
			continue
		}
		got := p.solve(t, awkward(seed))
		if saved++; wantErr != nil || !dense.Within(0.01, gridtest.Cost(data, got.dispatch.MW)-gridtest.Cost(data, want.dispatch.MW)) {
			t.Errorf("seed %d: the cost differs from that of a pool without region %d (%v)", seed, id, wantErr)
		}
	}
	if t.Logf("%d saved, %d refused", saved, refused); saved == 0 || refused == 0 {
		t.Error("the grids do not try both cases")
	}
}
