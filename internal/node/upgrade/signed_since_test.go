package upgrade

import (
	"testing"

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
