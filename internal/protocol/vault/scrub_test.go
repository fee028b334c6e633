package vault

import (
	"testing"
	"time"
)

func TestARunningAgentFetchesAnEntryThatIsDamaged(t *testing.T) {
	for missedByARead, wait := range map[bool]time.Duration{true: time.Second, false: 2 * ownScrubEvery} {
		s := newStage(t, 3, 4)
		n, damaged := s.agents[0], s.put("plan", []byte("old"))
		s.put("plan", []byte("new"))
		delete(n.disk.entries, Place{1, damaged.Stamp})
		if missedByARead {
			n.writer.Fetch(n.clock(), damaged)
		}
		s.run(wait, nil)
		if ReadEntry(n.disk, 1, damaged) == nil || !n.writer.Status().Unobtainable.IsZero() {
			t.Errorf("it still lacks the entry after %v", wait)
		}
	}
}

func TestAnAgentLearnsThatNobodyHasAnEntry(t *testing.T) {
	s := newStage(t, 3, 4)
	n, lost := s.agents[0], s.put("plan", []byte("old"))
	s.put("plan", []byte("new"))
	for _, nodes := range s.nodes {
		delete(nodes[0].disk.entries, Place{1, lost.Stamp})
	}
	s.cut(s.replicas[2])
	s.every(100*time.Millisecond, func() { // a reader that keeps trying must not keep the search from ending
		if n.writer.Status().Unobtainable != lost {
			n.writer.Fetch(n.clock(), lost)
		}
	})
	if !s.run(10*time.Second, func() bool { return n.writer.Status().Unobtainable == lost }) {
		t.Error("it goes on waiting")
	}
}
