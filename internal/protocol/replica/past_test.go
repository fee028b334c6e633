package replica

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Anyone can make such a proof of an honest leader's old header.
func TestAnOldProofOfMiscomputationBarsNobodyAnew(t *testing.T) {
	p := pooltest.New(4, 3).InFormat(2)
	proof := p.PastMiscomputation()
	p.Upgrade()
	b := readyIn(t, p)
	if b.send(peer2, proof); b.evidenceStore.Bars(leader1) || len(b.evidenceStore.Incidents()) > 0 {
		t.Error("one replica's word has another named")
	}
}

func TestAReplicaThatHasLostItsDiskGetsAnOldBarAndItsProofBack(t *testing.T) {
	p := pooltest.New(4, 3).InFormat(2)
	proof := p.PastMiscomputation()
	p.Incidents = append(p.Incidents, evidence.NewIncident(proof))
	p.Upgrade()
	b := startedIn(t, p, map[string][]byte{})
	if !slices.Equal(b.Snapshot().Barred, []pool.Party{leader1}) {
		t.Errorf("before it has heard from anyone, it bars %v", b.Snapshot().Barred)
	}
	if b.send(peer2, proof); len(b.evidenceStore.Incidents()) != 1 {
		t.Errorf("it does not take the proof: %v", b.events)
	}
}
