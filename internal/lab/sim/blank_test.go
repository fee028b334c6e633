package sim

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
)

// Replica 1 and agent 4 miss two dispatches, and then the rest stop. All come back but for replica 3 and agent 3,
// which are the only ones that still have those dispatches.
func TestAgentsWithNoStateLetNobodyGoOnFromAShorterHistory(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for name, c := range map[string]lostDisks{
		"empty disks":                    {},
		"standbys":                       {standbys: true},
		"standbys and an old replica":    {standbys: true, oldReplica: true},
		"empty disks and an old replica": {oldReplica: true},
	} {
		t.Run(name, c.play)
	}
}

func TestAnEmptyDiskBesideOldOnesLetsNobodyGoOnFromAShorterHistory(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `replica 1 does not wait`) {
		return
	}
	lostDisks{oldReplica: true, oldAgent: true}.play(t)
}

// lostDisks says which of the parties that come back have something other than an empty disk.
// With standbys, that of region 1 misses the dispatches too, and those of regions 2 and 4 come back empty.
type lostDisks struct{ standbys, oldReplica, oldAgent bool }

func (c lostDisks) play(t *testing.T) {
	p := newHandPool(t, 4)
	if c.standbys {
		p = newStandbyPool(t, 3, true)
	}
	p.reach(1, p.nodes...)
	behind, emptied := p.agents[3:], p.agents[:2]
	if c.standbys {
		behind, emptied = slices.Concat(behind, p.standbys[:1]), slices.Concat(emptied, p.standbys[1:2], p.standbys[3:])
	}
	oldDisk, oldAgentDisk := p.replicas[1].disk.Clone(), p.agents[1].disk.Clone()
	for _, n := range slices.Concat(p.replicas[:1], behind) {
		p.stop(n, false)
	}
	p.reach(3, slices.Concat(p.replicas[1:], p.agents[:3])...)
	saved := p.outcomeAt(p.replicas[2], 3)
	for _, n := range p.nodes {
		p.stop(n, false)
	}
	p.swapDisk(p.replicas[1], EmptyDisk)
	if c.oldReplica {
		p.replicas[1].disk = oldDisk
	}
	for _, n := range emptied {
		p.swapDisk(n, EmptyDisk)
	}
	if c.oldAgent {
		p.agents[1].disk = oldAgentDisk
	}
	for range 2 { // a second start finds disks that are not quite empty
		for _, n := range slices.Concat(p.replicas[:2], emptied, behind) {
			p.stop(n, false)
			p.start(n)
		}
		p.idle(20 * time.Second)
	}
	if got := p.replicas[0].committed(); got != 1 || !p.replicas[0].replica.Recovering() {
		t.Fatalf("replica 1 does not wait, and has got to interval %d", got)
	}
	p.start(p.replicas[2])
	p.reach(4, p.replicas...)
	for _, n := range p.replicas {
		if p.outcomeAt(n, 3).Digest() != saved.Digest() {
			t.Errorf("%s has another outcome for interval 3", n.party)
		}
	}
}

func TestEveryAgentCanLoseItsDiskWhileAReplicaIsAway(t *testing.T) {
	t.Parallel()
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	p.stop(p.replicas[2], true)
	for _, n := range p.agents {
		p.stop(n, true)
		p.swapDisk(n, EmptyDisk)
	}
	for _, n := range p.agents {
		p.start(n)
	}
	p.reach(3, p.replicas[:2]...)
	if o := p.outcomeAt(p.replicas[0], 3); !o.Saved() || len(o.Head.Absent) > 0 {
		t.Error("the agents have not all come back")
	}
}
