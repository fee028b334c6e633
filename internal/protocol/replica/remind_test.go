package replica

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAReplicaWhoseLinksWereDownAsItWasNamedIsSentTheProof(t *testing.T) {
	b := ready(t)
	rd := b.run.Round()
	proof := signed.ProveEquivocation(rd.Header, b.changed(rd, func(rd *signed.Round) { rd.Update.Slices[0].Angles[0]++ }).Header)
	b.send(peer2, proof)
	b.Connected(b.clock.Wall, proof.Accused())
	if !slices.Contains(b.out.Send, message.Envelope{To: proof.Accused(), Message: b.evidenceStore.Against(proof.Accused())}) {
		t.Error("the liar's operator is never sent the proof")
	}
}
