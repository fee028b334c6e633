package vault

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

func (s *stage) setQuota(bytes int64) {
	s.cfg.QuotaBytes = bytes
	s.amend()
}

// flood has a thief of region 1's key offer ten times its quota, as entries that each begin a new map.
func (s *stage) flood(boxBytes int, noted bool) {
	for i := range uint64(10 * s.cfg.QuotaBytes / int64(max(boxBytes, VolumeOverheadBytes))) {
		at := Stamp{thiefsRun + i, 1}
		e := Entry{Stamp: at, From: at, Box: make([]byte, boxBytes)}
		if noted {
			s.plant(e)
		} else {
			s.agents[0].send(pool.Replica(1), &Offer{Notes: []Note{s.note(Ref{Stamp: Stamp{Run: at.Run}})}, Tip: e.Ref(), Entries: []Entry{e}})
		}
		s.run(10*time.Millisecond, nil)
	}
}

func TestAnAgentCannotFillTheReplicasDisks(t *testing.T) {
	for _, boxBytes := range []int{1, MaxBoxBytes} {
		for _, noted := range []bool{false, true} {
			s := newStage(t, 3, 4)
			s.setQuota(1 << 20)
			s.flood(boxBytes, noted)
			s.replicas[0].start()
			s.plant(Entry{Stamp: Stamp{thiefsRun * 3 / 2, 1}, Box: make([]byte, MaxBoxBytes)})
			s.run(time.Second, nil)
			if used := s.replicas[0].disk.usedBytes(); used > s.cfg.QuotaBytes || used < s.cfg.QuotaBytes/2 {
				t.Errorf("boxes of %d bytes, noted %v: a replica stores %d bytes", boxBytes, noted, used)
			}
			if other := s.agents[1]; !s.claims(other) || !s.confirms(other) {
				t.Error("another region cannot write")
			}
		}
	}
}

func TestAnAgentCannotFillTheMemoryOfAReplicaWithASlowDisk(t *testing.T) {
	s := newStage(t, 3, 4)
	stock := s.replicas[0].keeper.stock
	s.setQuota(1 << 30)
	s.slowSaves, s.cfg.QuotaBytes = day, sharedUnsavedBytes/5
	if s.flood(MaxBoxBytes, false); stock.unsavedBytes > sharedUnsavedBytes+2*MaxBoxBytes {
		t.Errorf("%d bytes wait for the disk", stock.unsavedBytes)
	}
	if other := s.agents[1]; s.claims(other) && !s.confirms(other) && stock.of(2).unsavedBytes == 0 {
		t.Error("another region's entry is turned away")
	}
}

func TestARegionThatOutgrowsItsQuotaIsToldSoAndStillHasRoomForEachInterval(t *testing.T) {
	s := newStage(t, 3, 4)
	s.setQuota(2 << 20)
	s.put("plan", []byte("outage"))
	agent := s.agents[0]
	for i := range 3000 {
		if s.put("loads", make([]byte, 1000)); i%50 == 0 {
			s.pass(milestoneEvery)
			used := s.replicas[0].disk.usedBytes()
			if full := agent.writer.Status().Full; used > s.cfg.QuotaBytes || full {
				t.Fatalf("%d bytes are used, and Full is %v", used, full)
			}
		}
	}
	for range s.cfg.QuotaBytes / 2 / 10_000 {
		s.put("loads", make([]byte, 10_000))
	}
	if !agent.writer.Status().Full {
		t.Error("half of the quota is used within a day, and the vault is not full")
	}
	if s.pass(s.cfg.Period + day); agent.writer.Status().Full {
		t.Error("the vault is still full after a period")
	}
	if agent.disk.usedBytes() < 3000*1000 {
		t.Error("the agent has not kept its own entries")
	}
	s.expect("plan", "outage")
}

func TestReplicasKeepThePastForThePeriodAndWhatIsInForceForGood(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("outage"))
	var days []Ref
	for i := range 50 {
		s.claims(s.agents[0]) // each run has volumes of its own
		days = append(days, s.put("loads", fmt.Appendf(nil, "%10000d", i)))
		s.pass(day)
		s.replicas[0].start()
	}
	held := Archive{s.replicas[0].disk, s.agents[0].archive().Key, 1}
	for i, at := range days {
		ago := len(days) - i
		if _, err := held.At(at); ago <= 31 && err != nil || ago > 35 && err == nil {
			t.Errorf("the map of %d days ago: %v", ago, err)
		}
	}
	if n := len(s.replicas[0].keeper.desks.byRegion[1].milestones); n > 40 {
		t.Errorf("there are %d milestones", n)
	}
	s.pass(100 * day)
	if !s.replace(s.replicas[1]) {
		t.Error("a new replica waits for entries that the others have dropped")
	}
	s.expect("plan", "outage")
	if !s.run(time.Second, func() bool { return s.agents[0].writer.Status().Recalled }) {
		t.Error("the agent waits for entries that the replicas have dropped")
	}
}

func TestTheVaultOfARegionThatHasLeftGoesAfterThePeriod(t *testing.T) {
	s := newStage(t, 3, 4)
	s.put("plan", []byte("outage"))
	s.cfg.Regions, s.cfg.Former = []int{2, 3, 4}, []int{1}
	s.amend()
	if s.pass(s.cfg.Period - day); s.replicas[0].disk.usedBytes() == 0 {
		t.Error("it has gone early")
	}
	s.replicas[0].start()
	if s.pass(3 * day); s.replicas[0].disk.usedBytes() > 0 {
		t.Error("it is still there")
	}
}

func TestAWrongClockAtEachReplicaInTurnCostsNoEntry(t *testing.T) {
	for _, skew := range []time.Duration{-40 * day, 40 * day} {
		s := newStage(t, 3, 4)
		first := s.put("loads", make([]byte, 10000))
		for range 6 {
			s.claims(s.agents[0]) // each run has volumes of its own
			s.put("loads", make([]byte, 10000))
			s.pass(day)
		}
		s.claims(s.agents[0])
		s.put("loads", make([]byte, 10000))
		s.put("loads", make([]byte, 10000))
		for _, n := range s.replicas {
			for _, n.skew = range []time.Duration{skew, 0} {
				n.start()
				s.run(10*time.Second, nil)
			}
			if ReadEntry(n.disk, 1, first) == nil {
				t.Fatalf("after a clock that was out by %v, a replica lacks an entry of last week", skew)
			}
		}
	}
}
