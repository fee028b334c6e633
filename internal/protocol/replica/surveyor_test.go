package replica

import (
	"testing"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The first region's outage ends as the second's begins, so the network before both is the nearer to the new one.
func TestNoChangeBuildsOnASkeletonThatAnAgentHeldInAnEarlierInterval(t *testing.T) {
	skeleton := func(first, second int) *message.Skeleton {
		return message.NewSkeleton([]model.Equivalent{{Region: 1, Buses: []int{first}}, {Region: 2, Buses: []int{second}}})
	}
	whole, last, next := skeleton(1, 3), skeleton(2, 3), skeleton(1, 4)
	lib := &library{it: &interval{lasting: &lasting{number: 5}}}
	lib.skeletons.Add(whole)
	lib.skeletons.Add(last)
	rep := &rounds.Report{Report: &signed.Report{Skeleton: last.Digest()}}
	for committed, want := range map[uint64]*message.Skeleton{3: last, 4: whole} {
		status := &message.AgentStatus{Progress: signed.Progress{Committed: committed}, Skeletons: []pool.Hash{whole.Digest(), last.Digest()}}
		if lib.change(next, rep, status).Base != want {
			t.Errorf("after a status from interval %d, the change builds on the wrong skeleton", committed+1)
		}
	}
}
