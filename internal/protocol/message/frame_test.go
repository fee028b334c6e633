package message_test

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/lab/sim"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// realFrames returns a few frames of each kind, from the simulator's scripts, which
// between them show every kind. The scripts share a pool, which one of them amends.
var realFrames = sync.OnceValues(func() (p *pool.Pool, frames [][]byte) {
	paths, _ := filepath.Glob("../../lab/sim/testdata/*.txt") // the pattern is well formed
	byKind := map[byte][][]byte{}
	for _, path := range paths {
		script, err := os.ReadFile(path)
		if err != nil {
			panic(err)
		}
		// If a script fails, that is for the simulator's tests to say.
		_, r := sim.PlayScript(string(script), 0, func(_, _ pool.Party, frame []byte) { byKind[frame[0]] = append(byKind[frame[0]], frame) })
		if p == nil || len(r.Pool.Amendments) > len(p.Amendments) {
			p = r.Pool
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		all := byKind[kind]
		longest := slices.MaxFunc(all, func(a, b []byte) int { return len(a) - len(b) })
		frames = append(frames, all[0], all[len(all)/2], all[len(all)-1], longest)
	}
	frames = append(frames, message.Encode(&message.Advisory{After: 1, Frame: frames[0]}))
	frames = append(frames, message.Encode(&message.Rewiring{Difference: model.Rewiring{Gone: []int{1}}}))
	corrected := pooltest.New(4, 2)
	first := &message.Decision{Latest: corrected.Save().Summary()}
	frames = append(frames, message.Wrap(new(message.Learned), 1, pool.Hash{1}),
		message.Encode(&message.Summons{After: 1, Correction: corrected.DraftOf(1).Correction, First: first}),
		message.Encode(&message.GetRevisions{Nonce: 1}), message.Encode(&message.Revisions{Nonce: 1, Encoding: []byte{1, 2}}))
	// No script has an outlook or a correction, begins in a past format, or has a region with a large equivalent or many lines.
	return p, append(frames, message.Encode(&message.PastStandIn{Encoding: []byte{1, 2}}), message.Encode(&message.Switching{Packed: []byte{1, 2}}))
})

// checkFrame reports whether a frame decodes, whichever way it travels.
func checkFrame(t *testing.T, p *pool.Pool, frame []byte) (decodes bool) {
	for _, way := range [][2]pool.Role{{pool.AgentRole, pool.ReplicaRole}, {pool.ReplicaRole, pool.AgentRole}, {pool.ReplicaRole, pool.ReplicaRole}} {
		m, err := message.Decode(frame, way[0], way[1])
		if err != nil {
			continue
		}
		decodes = true
		// A check may fail, but must neither panic nor change the message. Each gets its own
		// copy, since a message remembers its successes.
		twin, _ := message.Decode(frame, way[0], way[1])
		if (message.Precheck(p, m) == nil) != (message.PrecheckFrame(p, frame, twin) == nil) {
			t.Fatalf("a %s is judged otherwise by its frame than by its fields:\n%x", message.Name(m), frame)
		}
		if again := message.Encode(m); !bytes.Equal(again, frame) {
			t.Fatalf("a %s has two encodings:\n%x\n%x", message.Name(m), frame, again)
		}
	}
	return decodes
}

func FuzzFrameHasOneEncodingAndSurvivesPrecheck(f *testing.F) {
	p, frames := realFrames()
	for _, frame := range frames {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) { checkFrame(t, p, frame) })
}

func TestFrameCutShortOrPaddedIsRejected(t *testing.T) {
	p, frames := realFrames()
	for _, frame := range frames {
		if !checkFrame(t, p, frame) {
			t.Errorf("a real frame of kind %d does not decode", frame[0])
		}
		if checkFrame(t, p, frame[:len(frame)-1]) || checkFrame(t, p, append(slices.Clone(frame), 0)) {
			t.Errorf("a frame of kind %d decodes with a byte more or less", frame[0])
		}
	}
	for kind, name := range message.Names() {
		if !slices.ContainsFunc(frames, func(frame []byte) bool { return int(frame[0]) == kind }) {
			t.Errorf("no script sends a %s, so the fuzzer has no seed for it", name)
		}
	}
}
