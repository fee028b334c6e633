package sim

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/waits"
)

const stall = 4 * time.Second

// stalled plays a pool in which some parties stand still for a while, from when a message of interval 2 is due.
func stalled(t *testing.T, whom Target, message string) *Interval {
	fault := Fault{At: Moment{Interval: 2, Message: message}, Whom: whom, For: stall, What: Pause}
	return play(t, audited(3, 2, fault), allSaved).Intervals[2]
}

// blamed are the waits of over 0.9 s in a replica's account, which must have all of the interval's time.
func blamed(t *testing.T, it *Interval, replica int) []waits.Wait {
	t.Helper()
	a := it.Accounts[pool.Replica(replica)]
	if a == nil || a.Check() != nil || time.Duration(a.ElapsedMs)*time.Millisecond < it.Took()-100*time.Millisecond {
		t.Fatalf("the interval took %v, and replica %d says %+v", it.Took(), replica, a)
	}
	return slices.DeleteFunc(slices.Clone(a.Awaited), func(w waits.Wait) bool { return w.Ms < 900 })
}

func TestEveryReplicaNamesAStalledAgentAndNobodyElse(t *testing.T) {
	for message, step := range map[string]waits.Step{"": waits.Opening, "Update": waits.Answer, "Certificate": waits.Answer, "Final": waits.Seal} {
		it := stalled(t, Agents(2), message)
		for replica := 1; replica <= 3; replica++ {
			got := blamed(t, it, replica)
			if len(got) != 1 || got[0].Party != pool.Agent(5) || got[0].For != step || got[0].LateMs < 3800 || got[0].Ms > 4200 || got[0].LeftOut {
				t.Errorf("stalled at %q: replica %d says %+v", message, replica, got)
			}
		}
	}
}

// Nobody is then behind a quorum, and leaders come and go through no fault of theirs.
func TestAgentsThatTakeTheQuorumWithThemAreNamed(t *testing.T) {
	for _, message := range []string{"", "Update", "Certificate", "Final", "Receipts"} {
		it := stalled(t, Agents(1, 2, 3), message)
		for replica := 1; replica <= 3; replica++ {
			got := blamed(t, it, replica)
			if len(got) != 3 || slices.ContainsFunc(got, func(w waits.Wait) bool { return w.Party.IsReplica() || w.Ms < 3400 }) {
				t.Errorf("stalled at %q: replica %d says %+v", message, replica, got)
			}
		}
	}
}

func TestAnAgentIsAwaitedOnlyUntilItIsLeftOut(t *testing.T) {
	fault := Fault{At: Moment{Interval: 2}, Whom: Agents(2), For: 20 * time.Second, What: Pause}
	got := blamed(t, play(t, audited(3, 2, fault)).Intervals[2], 1)
	if len(got) != 1 || !got[0].LeftOut || got[0].Ms > 5500 {
		t.Errorf("the leader says %+v", got)
	}
}

func TestAStalledReplicaIsNamedByThePeersAndBlamesNoAgent(t *testing.T) {
	for _, message := range []string{"Update", "Certificate", "Final"} {
		it := stalled(t, Leader, message)
		for replica, step := range map[int]waits.Step{1: waits.Pause, 2: waits.NextRound, 3: waits.NextRound} {
			if got := blamed(t, it, replica); len(got) != 1 || got[0].Party != pool.Replica(1) || got[0].For != step {
				t.Errorf("the leader stalled at %q: replica %d says %+v", message, replica, got)
			}
		}
		got := blamed(t, stalled(t, Replicas(2, 3), message), 1)
		if len(got) != 2 || slices.ContainsFunc(got, func(w waits.Wait) bool { return !w.Party.IsReplica() || w.For != waits.Check }) {
			t.Errorf("the witnesses stalled at %q: the leader says %+v", message, got)
		}
	}
}

func TestALongSolveIsPutDownToTheLeader(t *testing.T) {
	it := play(t, audited(3, 2, longJobAt(Moment{Interval: 2}, Leader, 100*time.Millisecond, stall)), allSaved).Intervals[2]
	for replica, step := range map[int]waits.Step{1: "solve", 2: waits.NextRound} {
		if got := blamed(t, it, replica); len(got) != 1 || got[0].Party != pool.Replica(1) || got[0].For != step {
			t.Errorf("replica %d says %+v", replica, got)
		}
	}
}
