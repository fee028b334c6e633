package protocol_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/sim"
	"tieline.dev/tieline/internal/workload"
)

// kinds is how many kinds of message there are.
const kinds = 29

// realFrames returns a few frames of each kind, from a pool that suffers a lie,
// a slow link, an infeasible interval, a new leader that lacks the locked dispatch,
// an absent region and an empty disk.
func realFrames(tb testing.TB) (*pool.Pool, [][]byte) {
	s := sim.Calm(1)
	s.Regions, s.Intervals, s.Twists = 4, 6, map[uint64]sim.Twist{3: sim.Shortage}
	s.Faults = []sim.Fault{
		{Whom: sim.Leader, What: sim.Drill(workload.Skew, 1, 2)},
		{At: sim.Moment{Interval: 2}, Whom: sim.Agents(1), For: 2 * time.Second, What: sim.Slow(sim.ToLeader, time.Second)},
		{At: sim.Moment{Interval: 4, Message: "Final"}, Whom: sim.Next(1), For: 2 * time.Second, What: sim.Cut(sim.WithLeader)},
		{At: sim.Moment{Interval: 4, Message: "Confirmation"}, Whom: sim.Leader, For: 2 * time.Second, What: sim.Cut(sim.Both)},
		{At: sim.Moment{Interval: 5}, Whom: sim.Agents(0), For: 7 * time.Second, What: sim.Cut(sim.Both)},
		{At: sim.Moment{Interval: 6}, Whom: sim.Replicas(1), For: time.Second, What: sim.Crash(sim.Killed, sim.EmptyDisk)},
	}
	byKind := map[byte][][]byte{}
	s.Tap = func(_, _ pool.Party, frame []byte) { byKind[frame[0]] = append(byKind[frame[0]], frame) }
	r := sim.Run(s)
	if r.Failure != nil {
		tb.Fatal(r.Failure)
	}
	var frames [][]byte
	for kind := range byte(kinds) {
		all := byKind[kind]
		if len(all) == 0 {
			tb.Fatalf("the pool sent no message of kind %d", kind)
		}
		longest := slices.MaxFunc(all, func(a, b []byte) int { return len(a) - len(b) })
		frames = append(frames, all[0], all[len(all)/2], all[len(all)-1], longest)
	}
	return r.Pool, frames
}

// checkFrame reports whether a frame decodes, whichever way it travels.
func checkFrame(t *testing.T, p *pool.Pool, frame []byte) (decodes bool) {
	for _, way := range [][2]pool.Role{{pool.AgentRole, pool.ReplicaRole}, {pool.ReplicaRole, pool.AgentRole}, {pool.ReplicaRole, pool.ReplicaRole}} {
		m, err := protocol.Decode(frame, way[0], way[1])
		if err != nil {
			continue
		}
		decodes = true
		_ = protocol.Precheck(p, m) // it may fail, but must neither panic nor change the message
		if again := protocol.Encode(m); !bytes.Equal(again, frame) {
			t.Fatalf("a %s has two encodings:\n%x\n%x", protocol.Name(m), frame, again)
		}
	}
	return decodes
}

func FuzzFrameHasOneEncodingAndSurvivesPrecheck(f *testing.F) {
	p, frames := realFrames(f)
	for _, frame := range frames {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) { checkFrame(t, p, frame) })
}

func TestFrameCutShortOrPaddedIsRejected(t *testing.T) {
	p, frames := realFrames(t)
	for _, frame := range frames {
		if !checkFrame(t, p, frame) {
			t.Errorf("a real frame of kind %d does not decode", frame[0])
		}
		if checkFrame(t, p, frame[:len(frame)-1]) || checkFrame(t, p, append(slices.Clone(frame), 0)) {
			t.Errorf("a frame of kind %d decodes with a byte more or less", frame[0])
		}
	}
	if _, err := protocol.Decode([]byte{kinds}, pool.ReplicaRole, pool.ReplicaRole); err == nil || err.Error() != "unknown kind of message" {
		t.Errorf("there are more than %d kinds, so the seeds miss some: %v", kinds, err)
	}
}
