package replica

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
)

// The holder of a convicted key can sign any number of large proofs against itself, and
// have another party deliver them. A forgery shows whether one has been checked.
func TestProofAgainstAConvictedKeyIsNotChecked(t *testing.T) {
	b := ready(t)
	proof, forgery := b.p.Equivocation(), b.p.Equivocation()
	forgery.Headers[0].Signature[0]++
	if b.receiver.onProof(peer2, forgery) == nil {
		t.Fatal("the forgery passes")
	}
	b.send(peer2, proof)
	if err := b.receiver.onProof(peer2, forgery); err != nil {
		t.Error("the key is barred, and yet:", err)
	}
	b.amend(proof.Accused())
	if err := b.receiver.onProof(peer2, forgery); err != nil {
		t.Error("the key is retired, and yet:", err)
	}
	forgery.Headers[0].Leader = pool.MaxReplicas
	if b.receiver.onProof(peer2, forgery) == nil {
		t.Error("a proof against nobody passes")
	}
	forgery.Headers[0].Roster[0]++
	if b.receiver.onProof(peer2, forgery) == nil {
		t.Error("a proof under no roster passes")
	}
}

func TestHeadersOfKeysThatWereRetiredLongAgoAreForgotten(t *testing.T) {
	b := ready(t)
	founding, first := b.Pool().Current(), b.run.Round().Header
	for amendments := range 3 {
		h := first
		h.Roster, h.Round = b.Pool().Current().Hash, first.Round+uint64(amendments)
		h.Sign(b.p.Secret(leader1))
		must(b.receiver.observe(&h))
		if held := b.receiver.headers.Holds(founding, &first); held != (amendments < 2) {
			t.Errorf("after %d amendments, the first key's header is held: %t", amendments, held)
		}
		next := h
		next.Round += 10
		next.Sign(b.p.Secret(leader1))
		must(b.receiver.observe(&next))
		if !b.receiver.headers.Holds(b.Pool().Current(), &h) {
			t.Errorf("after %d amendments, a header of the key in force is forgotten", amendments)
		}
		b.amend(leader1)
	}
}
