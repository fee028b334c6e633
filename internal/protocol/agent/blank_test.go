package agent

import (
	"testing"
)

func TestAnAgentIsBlankFromTheLossOfItsStateUntilItRejoins(t *testing.T) {
	b := started(t)
	expect := func(want bool, when string) {
		t.Helper()
		if status := b.agentStatus(1); status.Blank() != want || b.witnesses() == want {
			t.Errorf("%s, it says that it is blank: %t, and is a witness: %t", when, status.Blank(), b.witnesses())
		}
	}
	expect(true, "on an empty disk")
	b.send(1, decision(b.p.Save(), 0))
	b.restart()
	expect(true, "after a restart with an outcome that one replica gave it")
	b.admit()
	expect(false, "once it has rejoined")
	b.restart()
	expect(false, "after another restart")
	delete(b.stored, blankKey)
	b.restart()
	expect(false, "on the disk of an older program")
	MarkRestored(b.stored)
	b.restart()
	expect(true, "after a restore")
}
