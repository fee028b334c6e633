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
	p, liar := pooltest.New(4, 3).InFormat1(), pool.Agent(2)
	p.Upgrade()
	b := readyIn(t, p)
	status, behind := b.statusOfPeer(1), b.statusOfPeer(1)
	status.Unproved, behind.Unproved, behind.Version = []pool.Party{liar}, []pool.Party{liar}, 1
	b.send(leader1, status)
	if b.send(peer2, b.statusOfPeer(1), behind); b.evidenceStore.Bars(liar) {
		t.Fatal("one replica's word bars a member")
	}
	b.send(peer2, status)
	if !slices.Contains(b.Snapshot().Barred, liar) || !b.says(machine.Absent, "barred, by a proof of format 1") {
		t.Errorf("the word of two does not: %v", b.events)
	}
	if !slices.Contains(b.status.Unproved, liar) || b.bars(liar) {
		t.Error("the replica must pass the bar on, and must not claim to hold a proof")
	}
}
