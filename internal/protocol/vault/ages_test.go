package vault

import (
	"testing"
	"time"
)

// feed has region 1 write a fifth of its quota a day, and fails if it is told that there is no room for plans.
func (s *stage) feed(days int) {
	s.t.Helper()
	const writes = 8 // between two milestones
	for range days * int(day/milestoneEvery) {
		s.claims(s.agents[0]) // each run has volumes of its own
		for range writes {
			s.put("forecast", make([]byte, s.cfg.QuotaBytes/5/4/writes))
		}
		if s.agents[0].writer.Status().Full {
			s.t.Fatal("a steady feed is told that its vault is full")
		}
		s.pass(milestoneEvery)
	}
}

func TestASteadyFeedRunsForEverThoughReplicasGetNewDisks(t *testing.T) {
	s := newStage(t, 3, 4)
	s.setQuota(2 << 20)
	s.feed(7)
	for _, r := range s.replicas[:2] {
		if !s.replace(r) {
			t.Fatal("a new disk is not filled")
		}
	}
	s.feed(2)
}

func TestAThiefCannotMakeTheOperatorsLastEntryLookOldToANewDisk(t *testing.T) {
	now := time.UnixMilli(100 * day.Milliseconds())
	honest, forged := Stamp{1, 1}, Stamp{thiefsRun, 2}
	read := ages{}
	read.add(&Entry{Stamp: forged, From: forged, TimeMs: 1})
	read.add(&Entry{Stamp: honest, From: honest, TimeMs: uint64(now.Add(-time.Hour).UnixMilli())})
	if floor := read.among(nil, now).floor(now, leastKept); honest.Before(floor) {
		t.Errorf("all before %v may go", floor)
	}
}
