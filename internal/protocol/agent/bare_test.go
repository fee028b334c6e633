package agent

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// closedAndLarge returns the agent of a region whose copies travel bare, when the rounds have converged.
func closedAndLarge(t *testing.T) *bench {
	b := startedIn(t, pooltest.New(2, 500))
	b.admit()
	b.open()
	return b.close()
}

func TestABareCopyIsSealedAndKeptWhole(t *testing.T) {
	b := closedAndLarge(t)
	whole := b.final()
	bare := pooltest.Copy(whole.Bare(1))
	if saved := message.Size(whole) - message.Size(bare); saved < 1000 {
		t.Errorf("it saves %d bytes", saved)
	}
	if !b.seals(bare) || !wire.Equal(b.inbox.finalOf(whole.Header.Update), whole) {
		t.Errorf("it is not: %v", b.events)
	}
}

func TestABareCopyCannotHideOtherFiguresThanTheRegionSigned(t *testing.T) {
	for name, change := range map[string]func(*signed.Round){
		"a price":  func(rd *signed.Round) { rd.Draft.Parts[0].Outputs.Prices[7].LMP++ },
		"an angle": func(rd *signed.Round) { rd.Draft.Boundaries[0].Angles[0]++ },
	} {
		b := closedAndLarge(t)
		if b.seals(b.final(change).Bare(1)) || !b.notes(machine.Rejected) {
			t.Errorf("one with %s changed is sealed, or its sender is not rejected", name)
		}
	}
}

func TestAnAgentThatHasLostItsResultShowsABareCopysHeaderAndBlamesNobody(t *testing.T) {
	b := closedAndLarge(t)
	f := b.final().Bare(1)
	b.restart()
	b.admit()
	if b.seals(f) || b.notes(machine.Rejected) {
		t.Errorf("it seals or rejects: %v", b.events)
	}
	if share := sent[message.Share](b); share == nil || share.Header.Digest() != f.Header.Digest() {
		t.Error("it does not show the header")
	}
}
