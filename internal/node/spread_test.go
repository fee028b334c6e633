package node

import (
	"context"
	"testing"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
)

func (p *testPool) awaitSpread(r *Replica) {
	p.Helper()
	ctx, cancel := context.WithTimeout(p.Context(), time.Minute)
	defer cancel()
	if err := r.AwaitSpread(ctx, r.Pool().Current().Version); err != nil {
		p.Fatalf("%s never heard that a majority hold its amendment: %v", r.self, err)
	}
}

func TestAnAmendmentThatChangesEveryReplicasKeyIsConfirmed(t *testing.T) {
	p := newPool(t, onDemand())
	p.separate()
	p.startAll()
	p.save(1)
	check(p.replicas[2].Amend(t.Context(), must(folder.Readmit(p.dir, pool.Replica(1), pool.Replica(2), pool.Replica(3)))))
	p.awaitSpread(p.replicas[2])
}

// Until the switch the replicas have no links, and so hear of each other's versions only in visits.
func TestAnAmendmentToAPoolOfFormat1IsConfirmedOnceAMajorityHoldIt(t *testing.T) {
	p := unpackOldPool(t)
	p.run(pool.Replica(2))
	alone := p.replicas[2]
	now := alone.Pool().Current()
	a := &pool.Amendment{Version: now.Version + 1, Parent: now.Hash, Reason: "before the switch"}
	for _, m := range now.Agents {
		a.Add(pool.Consent{Region: m.Party.ID, Signature: p.party(m.Party).Keys.For(now, m.Party).Sign(a.Digest())})
	}
	check(alone.Amend(t.Context(), a))
	if alone.majorityHolds(a.Version) {
		t.Fatal("one replica passes for a majority")
	}
	p.run(pool.Replica(3))
	p.awaitSpread(alone)
	p.switchFormat(p.replicas[3])
	p.awaitSpread(p.replicas[3])
	if alone.Pool().Current().AwaitsSwitch() {
		t.Error("the switch is confirmed, and only one replica has it")
	}
}

func TestOnlyTheNewestRostersReplicasConfirmAnAmendment(t *testing.T) {
	p := newPool(t, onDemand())
	p.separate()
	p.start(pool.Replica(1))
	r := p.replicas[1]
	old := r.Pool().Current()
	r.noteVersion(old.Member(pool.Replica(3)).Keys.Link, 2)
	check(r.Amend(t.Context(), must(folder.Readmit(p.dir, pool.Replica(3)))))
	r.noteVersion(old.Member(pool.Agent(1)).Keys.Link, 2)
	r.noteVersion(old.Member(pool.Replica(2)).Keys.Link, 1)
	if r.majorityHolds(2) {
		t.Fatal("a retired key, an agent or a replica that is behind was counted")
	}
	r.noteVersion(old.Member(pool.Replica(2)).Keys.Link, 2)
	if !r.majorityHolds(2) {
		t.Fatal("two replicas of three are not enough")
	}
}
