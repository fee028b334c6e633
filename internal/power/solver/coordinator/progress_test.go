package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/model"
)

var (
	opening     = &model.Report{}
	unconverged = &model.Report{Residuals: &model.Residuals{MismatchMW: 1}}
	converged   = &model.Report{Residuals: &model.Residuals{}}
)

func TestConvergenceNeedsEveryRegionInTheSameRound(t *testing.T) {
	p := NewProgress([]int{1, 2})
	want := func(round uint64) {
		t.Helper()
		if got, _ := p.Converged(func(round uint64) bool { return round != 7 }); got != round {
			t.Errorf("converged in round %d, want %d", got, round)
		}
	}
	p.Heard(1, 5, converged)
	p.Heard(2, 6, converged)
	p.Heard(3, 5, converged)
	want(0)
	p.Heard(2, 5, converged)
	want(5)
	p.Heard(1, 7, converged)
	p.Heard(2, 7, converged)
	want(5)
	p.Heard(2, 0, opening) // it restarted, and can no longer sign round 5
	want(0)
}

func TestNoRoundIsSpentWithoutNews(t *testing.T) {
	p := NewProgress([]int{1, 2})
	want := func(worthwhile bool, when string) {
		t.Helper()
		if p.Worthwhile() != worthwhile {
			t.Errorf("worthwhile is not %v %s", worthwhile, when)
		}
	}
	p.Heard(1, 0, opening)
	want(false, "before every region has opened")
	p.Heard(2, 0, opening)
	for round := uint64(1); round <= maxLead; round++ {
		want(true, "while region 1 still moves")
		p.Issued(round, map[int]uint64{1: round - 1, 2: 0})
		want(false, "before any answer")
		p.Heard(1, round, unconverged)
	}
	want(false, "far ahead of the straggler")
	p.Heard(2, 0, opening)
	want(true, "once the straggler has restarted")
	p.Issued(20, map[int]uint64{1: maxLead, 2: 0})
	p.Heard(1, 20, converged)
	p.Heard(2, 19, converged)
	want(false, "while the last answer may yet end the interval")
	p.Heard(2, 20, converged)
	want(true, "when all have answered, and the leader wants more rounds")
}
