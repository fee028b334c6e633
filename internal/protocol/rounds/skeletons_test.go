package rounds

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestALargeSurveyIsNotRepeatedWhileItIsOnItsWay(t *testing.T) {
	var ss Surveys
	for _, step := range []struct {
		what                string
		region, equivalents int
		incarnation         uint64
		skeleton            byte
		at                  time.Duration
		leftOut             bool
	}{
		{"the first", 1, manyEquivalents, 1, 1, 0, false},
		{"a repeat", 1, manyEquivalents, 1, 1, 9 * time.Second, true},
		{"a small one", 1, manyEquivalents - 1, 1, 1, 9 * time.Second, false},
		{"another agent's", 2, manyEquivalents, 1, 1, 9 * time.Second, false},
		{"one that must have been lost", 1, manyEquivalents, 1, 1, 10 * time.Second, false},
		{"after a restart", 1, manyEquivalents, 2, 1, 10 * time.Second, false},
		{"after switching", 1, manyEquivalents, 2, 2, 10 * time.Second, false},
	} {
		u := &signed.Update{Skeleton: pool.Hash{step.skeleton}, Survey: make([]model.Equivalent, step.equivalents)}
		if got := ss.OnItsWay(&signed.Report{Region: step.region, Incarnation: step.incarnation}, u, step.at, 10*time.Second); got != step.leftOut {
			t.Errorf("%s is left out: %v", step.what, got)
		}
	}
}
