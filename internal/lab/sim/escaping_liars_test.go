package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Nobody acts on the lies in this file, but their tellers are named late, or never.

const nobodyNamed = "nobody is named"

func wantSomebodyNamed(t *testing.T, s Scenario) {
	s.Prompt = false
	if len(play(t, s).Named) == 0 {
		t.Error(nobodyNamed)
	}
}

func fromInterval2(lie Harm) Fault { return Fault{At: Moment{Interval: 2}, Whom: Leader, What: lie} }

func TestALeaderThatFalsifiesAnAbsentRegionsPartIsNamed(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, nobodyNamed) {
		return
	}
	lie := forgery("skews an absent region's prices", func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
		if genuine.Draft == nil || !genuine.Absent(0) {
			return nil
		}
		return toAll(f.w.nodes, f.sign(skewed(genuine, 0)))
	})
	wantSomebodyNamed(t, punctual(fromInterval2(lie), Fault{At: Moment{Interval: 2}, Whom: Agents(0), For: time.Minute, What: Crash(Killed, KeptDisk)}))
}

func TestALieAboutAnglesIsNamedThoughNoWitnessIsSentItsRound(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, nobodyNamed) {
		return
	}
	wantSomebodyNamed(t, punctual(fromInterval2(forgery("sends only the agents false angles", func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
		lie := clone(genuine)
		lie.Update.Slices[1].Angles[0] += 0.1
		stories := toAll(f.w.nodes, f.sign(lie))
		for _, n := range f.w.replicas {
			stories[n.party] = nil
		}
		return stories
	}))))
}

func TestALieIsNamedThoughItsVictimIsCutOffAndCrashesAtOnce(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, nobodyNamed) {
		return
	}
	wantSomebodyNamed(t, punctual(lieToTheFirst,
		Fault{At: afterTheLie(0), Whom: Agents(0), For: 3 * time.Second, What: Cut(Outbound)},
		Fault{At: afterTheLie(30 * time.Millisecond), Whom: Agents(0), For: 3 * time.Second, What: Cut(Inbound)},
		Fault{At: afterTheLie(500 * time.Millisecond), Whom: Agents(0), For: time.Second, What: Crash(Killed, KeptDisk)}))
}

func TestASecondReportThatComesAfterEveryReplicaHasRestartedIsNamed(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, nobodyNamed) {
		return
	}
	s := audited(3, 3, from2(1, doubleReportAfter(5*time.Second)),
		Fault{At: afterTheLie(2 * time.Second), Whom: AllReplicas, For: time.Second, What: Crash(Killed, KeptDisk)})
	s.Settings.PeriodMs = 60_000
	wantSomebodyNamed(t, s)
}

func TestALieToAllIsNamedThoughEveryPartyCrashesBeforeItIsChecked(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, nobodyNamed) {
		return
	}
	wantSomebodyNamed(t, punctual(Fault{Whom: Leader, What: Drill(workload.Skew, 2, 1)},
		Fault{At: Moment{Interval: 2}, Whom: AllReplicas, What: LongJobs(100 * time.Millisecond)},
		Fault{At: afterTheLie(50 * time.Millisecond), Whom: Everyone, For: time.Second, What: Crash(Killed, KeptDisk)}))
}
