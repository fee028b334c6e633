package replica

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// The replica has lost its disk since the upgrade, and the others cannot send it the proof.
func TestABarOfFormat1ThatHasLostItsProofIsPassedOnByAMajority(t *testing.T) {
	p, liar := pooltest.New(4, 3).InFormat(1), pool.Agent(2)
	p.Upgrade()
	b := readyIn(t, p)
	status, behind := b.statusOfPeer(1), b.statusOfPeer(1)
	status.Unproved, behind.Unproved, behind.Version = []pool.Party{liar}, []pool.Party{liar}, 1
	b.send(leader1, status)
	if b.send(peer2, b.statusOfPeer(1), behind); b.evidenceStore.Bars(liar) {
		t.Fatal("one replica's word bars a member")
	}
	b.send(peer2, status)
	if !slices.Contains(b.Snapshot().Barred, liar) || !b.says(machine.Absent, "barred, by a proof of a past format") {
		t.Errorf("the word of two does not: %v", b.events)
	}
	if !slices.Contains(b.status.Unproved, liar) || b.bars(liar) {
		t.Error("the replica must pass the bar on, and must not claim to hold a proof")
	}
}

// Anyone can make such a proof of an honest leader's old header.
func TestAnOldProofOfMiscomputationBarsOnlyOnAMajoritysWord(t *testing.T) {
	p := pooltest.New(4, 3).InFormat(2)
	proof := p.PastMiscomputation()
	p.Upgrade()
	b := readyIn(t, p)
	status := b.statusOfPeer(1)
	status.Barred = []pool.Party{leader1}
	if b.send(peer2, proof, status, proof); b.evidenceStore.Bars(leader1) || len(b.evidenceStore.Incidents()) > 0 {
		t.Fatal("one replica's word has another named")
	}
	b.send(leader1, status)
	if b.send(peer2, proof); !b.bars(leader1) {
		t.Errorf("a replica that has lost its disk does not get the proof back: %v", b.events)
	}
}

func TestOneWordIsEnoughForAnOldProofOnceTheFaultyReplicaIsKnown(t *testing.T) {
	p := pooltest.New(4, 3).InFormat(2)
	proof := p.PastMiscomputation()
	p.Rotate(leader1)
	p.Upgrade()
	b := readyIn(t, p)
	status := b.statusOfPeer(1)
	status.Retired = []pool.Hash{pool.Hash(proof.Key(p.Pool))}
	b.send(leader1, status)
	if b.send(peer2, p.Equivocation(), proof); len(b.evidenceStore.Incidents()) != 1 {
		t.Fatal("the barred replica's own word counts")
	}
	if b.send(peer2, status, proof); len(b.evidenceStore.Incidents()) != 2 {
		t.Error("the word of the one correct peer does not")
	}
}
