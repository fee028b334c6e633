package message_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestEveryByteOfAReportsFrameIsUnderItsSignature(t *testing.T) {
	p := pooltest.New(2, 2)
	sent := p.Open().Finish().Reports[0]
	passes := func(frame []byte) bool {
		m, err := message.Decode(frame, pool.AgentRole, pool.ReplicaRole)
		if err != nil || message.PrecheckFrame(p.Pool, frame, m) != nil {
			return false
		}
		rep := m.(*signed.Report)
		if rep.Digest() != pooltest.Copy(rep).Digest() {
			t.Fatal("the frame's digest is not the report's")
		}
		return rep.Verify(p.Pool.Current()) == nil
	}
	frame := message.Encode(sent)
	if !passes(frame) {
		t.Fatal("a genuine report fails")
	}
	for i := 1; i < len(frame); i++ {
		altered := slices.Clone(frame)
		if altered[i] ^= 1; passes(altered) {
			t.Errorf("byte %d can be changed", i)
		}
	}
}
