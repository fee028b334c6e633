package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAWitnessGivesUpItsTrialWhenTheTurnEnds(t *testing.T) {
	b, abandoned := ready(t), false
	b.witness.trial.abandon = func() { abandoned = true }
	if b.send(leader1, b.statusOfPeer(2)); !abandoned {
		t.Error("the trial runs on beside the next leader's solve")
	}
}

// With a third of a large pool absent, the audits fill the replicas' lines for longer than a leader may be idle.
func TestAPoolThatIsBeingSentItsAuditsIsNotIdle(t *testing.T) {
	b := readyWithout(t, 3).wait(5 * time.Second).close()
	final := b.run.Final()
	b.send(leader1, final)
	before := b.rotation.activity()
	if b.send(pool.Agent(1), &dispatch.AuditRequest{Final: final.Header.Digest(), Region: 3}); b.rotation.activity() == before {
		t.Error("an audit reply does not count as progress")
	}
}
