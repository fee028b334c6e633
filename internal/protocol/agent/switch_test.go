package agent

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/wire"
)

func TestAnAgentThatHasOnlySatOutSinceTheSwitchIsAsBeforeIt(t *testing.T) {
	p := pooltest.New(4, 3).InFormat(4)
	old := p.Save()
	p.Upgrade()
	b := startedIn(t, p)
	b.stored[decisionKey] = wire.Append(nil, decision(old, 0))
	for range 2 {
		b.restart()
		b.commit(p.SaveAltered(func(parts []dispatch.Part) { parts[0] = parts[0].Today() }, 1))
		if b.latest().Last() != p.Latest().Last() || !IsAsBeforeTheSwitch(b.stored, p.Pool) {
			t.Errorf("after interval %d it may enrol a new file, though it has signed nothing since", b.latest().Last())
		}
	}
	for _, absent := range [][]int{nil, {1}} {
		b.commit(p.Save(absent...))
		if IsAsBeforeTheSwitch(b.stored, p.Pool) {
			t.Errorf("after interval %d it may enrol none, though it has been covered", b.latest().Last())
		}
	}
}
