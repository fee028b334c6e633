package vault

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAWritersBeatIsHowLongAMajorityTookOverItsLastNote(t *testing.T) {
	older, note, sent := Stamp{Run: 1, Seq: 1}, Stamp{Run: 1, Seq: 2}, time.Unix(1e9, 0)
	w := &Writer{cfg: &Config{Replicas: []int{1, 2, 3}, Beat: time.Second}}
	w.run = run{note: note, offered: offered{note: note}, offeredAt: sent, replicas: map[int]*answers{1: {has: older}, 2: {has: older}, 3: {has: older}}}
	for _, step := range []struct {
		replica     int
		after, beat time.Duration
	}{
		{1, 1500 * time.Millisecond, time.Second}, // one is no majority
		{2, 2 * time.Second, 2 * time.Second},
		{3, time.Minute, 2 * time.Second}, // the last cannot draw it out
	} {
		w.replicas[step.replica].has = note
		w.count(sent.Add(step.after))
		if got := w.beat(); got != step.beat {
			t.Errorf("once %d of 3 replicas have the note, the beat is %v, not %v", step.replica, got, step.beat)
		}
	}
}

func TestAWriterAmongThousandsWaitsLongerBeforeItHasThemAllWoken(t *testing.T) {
	note, sent := Stamp{Run: 1, Seq: 2}, time.Unix(1e9, 0)
	for agents, beats := range map[int]time.Duration{400: 1, 2000: 4, 60_000: 8} {
		w := &Writer{cfg: &Config{Replicas: []int{1, 2, 3}, Regions: make([]int, agents), Beat: time.Second}}
		w.run = run{note: note, calm: pace{sent}, replicas: map[int]*answers{1: {has: note}, 2: {has: note}, 3: {}}}
		w.count(sent.Add(beats*time.Second - 1))
		early := w.settle
		w.count(sent.Add(beats * time.Second))
		if early || !w.settle {
			t.Errorf("among %d agents it asks to settle before %d beats: %t, and then: %t", agents, beats, early, w.settle)
		}
	}
}

func TestARunThatDrawsTheLastOnesNumberClaimsAgain(t *testing.T) {
	s := newStage(t, 3, 4)
	s.bytes = rand.NewChaCha8([32]byte{})
	s.put("plan", []byte("outage"))
	s.bytes = rand.NewChaCha8([32]byte{})
	s.agents[0].skew = -s.now
	s.expect("plan", "outage")
}
