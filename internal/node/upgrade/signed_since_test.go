package upgrade

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
)

func TestAnAgentIsAsBeforeTheSwitchUntilItHasSeenALaterOutcome(t *testing.T) {
	p := pooltest.New(4, 2).InFormat(4)
	old := p.Save()
	p.Upgrade()
	if !agentOf(t, p, oldStore(old, nil)).IsAsBeforeTheSwitch(p.Pool) {
		t.Error("it may enrol a new file, though it has not run since")
	}
	if agentOf(t, p, oldStore(p.Save(), nil)).IsAsBeforeTheSwitch(p.Pool) {
		t.Error("it may enrol none, though it has run")
	}
}

func TestAnAgentThatHasOnlySatOutSinceTheSwitchIsAsBeforeIt(t *testing.T) {
	if openbug.Expect(t, "it may enrol a new file") {
		return
	}
	p := pooltest.New(4, 2).InFormat(4)
	p.Save()
	p.Upgrade()
	if !agentOf(t, p, oldStore(p.Save(1), nil)).IsAsBeforeTheSwitch(p.Pool) {
		t.Error("it may enrol a new file, though it has signed nothing since")
	}
}
