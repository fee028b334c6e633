package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The last leader left two rounds unfinished. The grace of the first is long over, and the lie could be in the second.
func TestANewLeaderGivesItsGraceToTheNewestUnfinishedRound(t *testing.T) {
	b := ready(t)
	for round := uint64(1); round <= 2; round++ {
		b.it.roundStore.Add(&signed.Header{Interval: 1, Turn: b.turns.Turn() - 1, Round: round}, time.Duration(round)*time.Minute)
	}
	l := b.newLeader()
	if l.noteUnfinished(); l.graceEnds != 2*time.Minute+limits.LongGrace {
		t.Errorf("the grace ends at %v", l.graceEnds)
	}
}

func TestAReplicaThatHasRejoinedTakesNoRefusalByRetiredKeysFromOnePeersHistory(t *testing.T) {
	b := ready(t)
	refusal := b.p.Fork().RefuseWithoutAgents("late")
	b.amend(peer2)
	whole := b.statusOfPeer(1) // a peer whose disk was emptied would count as a sender
	whole.Founded = true
	b.send(leader1, whole)
	if b.send(peer2, &message.Records{Outcomes: []*signed.Outcome{refusal}}); b.ledger.Last() != 0 {
		t.Error("it has taken one peer's word")
	}
}
