package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
)

// restartAll has every replica lose the large region's earlier reports, so that each asks for the whole of its newest.
func restartAll(t *testing.T, replicas, afterUpdates int, seed uint64) {
	all := Replicas([]int{1, 2, 3, 4, 5}[:replicas]...)
	restart := Fault{At: Moment{Interval: 2, Message: "Update", Skip: afterUpdates}, Whom: all, For: 100 * time.Millisecond, What: Crash(Killed, KeptDisk)}
	s := withLargeRegion(replicas, 2, from2(5, phantomLoad), restart)
	s.Seed = seed
	play(t, s)
}

// The whole report takes 3 s on the line. Three copies at once would outlast the patience.
func TestReplicasThatAllRestartDoNotEachGetAWholeReportAtOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, seed := range []uint64{6, 10} {
		restartAll(t, 3, 30, seed)
	}
}

func TestALargeRegionOnAThinLineStaysInWhenFiveReplicasAllRestart(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if *plainFlag {
		t.Skip("ADMM rounds have no abridged reports")
	}
	if openbug.Expect(t, "region 1 is absent from interval 2") {
		return
	}
	for seed := uint64(37); seed <= 56; seed++ { // about one in three shows it
		restartAll(t, 5, 10+int(seed)*7%40, seed)
	}
}
