package vault

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
)

func TestReplicasKeepThePastForThePeriodUnderASteadyFeed(t *testing.T) {
	if openbug.Expect(t, `the map of a week ago is gone`) {
		return
	}
	s := newStage(t, 3, 4)
	s.setQuota(2 << 20)
	first := s.put("loads", []byte("first"))
	s.feed(7)
	held := Archive{s.replicas[0].disk, s.agents[0].archive().Key, 1}
	if _, err := held.At(first); err != nil {
		t.Error("the map of a week ago is gone:", err)
	}
}
