package agent

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

func TestAnAgentKnowsTheOverloadOfATieThatIsListedUnderItsNeighbour(t *testing.T) {
	for name, absent := range map[string][]int{"present": nil, "absent": {4}} {
		b := strained(t, absent...)
		if f := b.final(); !b.seals(f) && !b.seals(b.run.AuditReply(b.last, sent[dispatch.AuditRequest](b))) {
			t.Fatalf("the agent did not seal: %v", b.events)
		}
		o, prices := b.run.Outcome(b.last), b.pool.Current().Settings.Market.Penalties
		ties := b.pool.Current().Member(pool.Agent(1)).Territory.Ties
		want := slices.DeleteFunc(dispatch.Violations(prices, o.Parts[1:]...), func(v dispatch.Violation) bool {
			return !slices.ContainsFunc(ties, func(t pool.Tie) bool { return t.Branch == v.Branch })
		})
		check := func(when string) {
			shared := b.Status().Shared
			if shared == nil || len(want) == 0 || !slices.Equal(dispatch.Violations(prices, shared.Parts...), want) {
				t.Errorf("with its neighbour %s, and %s, it has %+v for %+v", name, when, shared, want)
			}
		}
		b.restart()
		b.commit(b.p.Commit(o))
		check("a restart after its seal")
		b.restart()
		check("another restart")
		b.commit(b.p.Refuse(1, "no time"))
		check("a refusal")
		if b.commit(b.p.Save(1)); b.Status().Shared != nil {
			t.Error("it shows old overloads beside a dispatch that it has not sealed")
		}
	}
}

func TestAnAgentUsesWhatAnUpgradeKeptOfADispatchThatItHadSealed(t *testing.T) {
	b := ready(t)
	saved := b.p.Save()
	b.stored[UpgradedSharedKeys[1]] = wire.Encode(&Shared{Dispatch: saved.Digest()})
	b.restart()
	if b.commit(saved); b.Status().Shared == nil {
		t.Error("it has no record of sealing that dispatch")
	}
}
