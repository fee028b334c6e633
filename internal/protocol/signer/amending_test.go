package signer_test

import (
	"errors"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
)

// The caller of caller_test.go now also asks for consents, and tells each party of an amendment when it likes.
func TestNoCallerGetsTwoOutcomesByAmendingThePool(t *testing.T) {
	search(t, longtest.Choose(500, 5000), func(c *caller) { c.moves = append(c.moves, c.amend, c.briefSome, c.runSplit) },
		"outcome under a later roster", "draft that was refused", "dispatch")
}

// amend asks the agents to consent to a draft that changes nothing, or in which some of them leave.
// Fewer than four cannot bear a faulty agent, so if any leaves then the faulty do.
func (c *caller) amend() {
	now := c.pool.Current()
	a := &pool.Amendment{Version: now.Version + 1, Parent: now.Hash}
	for i, shrinks := 0, c.random.IntN(4) > 0; shrinks && i < len(now.Agents); i++ {
		if region := now.Agents[i].Party.ID; c.agents[region-1] != correct || c.random.IntN(2) == 0 {
			a.Remove = append(a.Remove, region)
		}
	}
	draft, err := signer.Review(c.pool, a)
	if _, overlap := errors.AsType[*signer.OverlapError](err); overlap {
		c.reached["draft that was refused"]++
	}
	if err != nil {
		return
	}
	for _, m := range now.Agents {
		a.Add(must(draft.Consent(m.Party.ID, pool.Keyring{c.keys.Secret(m.Party)})))
	}
	c.pool = must(c.pool.Amend(a))
}

// brief tells a party of the amendments up to a version.
func (c *caller) brief(p *party, version int) {
	c.granted(p.Amend(c.pool.Amendments[:max(version-1, 0)], &p.out))
}

func (c *caller) briefSome() {
	for _, p := range c.group() {
		c.brief(p, 1+c.random.IntN(c.pool.Current().Version))
	}
}

// runSplit amends the pool, tells only one side of a split, and has a replica on each side try to commit a refusal.
func (c *caller) runSplit() {
	c.amend()
	var sides [2][]*party
	for _, p := range c.honest {
		side := p.ID % 2
		if !p.IsReplica() && c.careful() {
			side = 0
			if c.pool.Current().Member(p.Party) != nil {
				side = 1
			}
		}
		sides[side] = append(sides[side], p)
	}
	for _, p := range sides[1] {
		c.brief(p, c.pool.Current().Version)
	}
	for _, i := range c.random.Perm(2) {
		if leader := slices.IndexFunc(sides[i], (*party).IsReplica); leader >= 0 {
			rd := c.issueAs(sides[i][leader], refusal, sides[i])
			if c.put(rd, sides[i]); rd != nil {
				c.ask(rd.lock, sides[i])
			}
		}
	}
}

// leaving is the next amendment of a pool, in which some regions leave and the quorum may change.
func leaving(p *pooltest.Pool, quorum int, regions ...int) *pool.Amendment {
	now := p.Pool.Current()
	settings := now.Settings
	settings.Quorum = quorum
	return &pool.Amendment{Version: now.Version + 1, Parent: now.Hash, Remove: regions, Settings: &settings}
}

func enact(t *testing.T, p *pooltest.Pool, a *pool.Amendment, shown ...*signed.Outcome) {
	t.Helper()
	draft, err := signer.Review(p.Pool, a, shown...)
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range p.Pool.Current().Agents {
		a.Add(must(draft.Consent(m.Party.ID, pool.Keyring{p.Secret(m.Party)})))
	}
	p.Pool = must(p.Pool.Amend(a))
}

// Ten regions become eight, and then seven. Quorums of the first and the last share two agents, who may both be faulty.
func TestOnlyAnOutcomeThatItsAgentsConfirmedPutsTheOlderRostersBehindAPool(t *testing.T) {
	p := pooltest.New(10, 2)
	before := p.Save()
	enact(t, p, leaving(p, 0, 9, 10))
	alone := p.RefuseWithoutAgents("no agent is up")
	saved := p.Save()
	forged := *before
	forged.Voters = p.Pool.Current().Hash
	for name, o := range map[string]*signed.Outcome{"none": nil, "an older one": before, "the replicas' own": alone, "a forgery": &forged} {
		if _, err := signer.Review(p.Pool, leaving(p, 0, 8), o); err == nil {
			t.Errorf("%s is enough", name)
		}
	}
	enact(t, p, leaving(p, 0, 8), saved, before)
	enact(t, p, leaving(p, 0)) // the same voters need no outcome
}

// In each case the draft is safe beside the present roster, and not beside the founding one.
func TestADraftThatChangesOnlyOneThingAboutTheVotersIsHeldAgainstOlderRosters(t *testing.T) {
	eight, nine := pooltest.New(10, 2), pooltest.New(13, 2)
	enact(t, eight, leaving(eight, 0, 9, 10))        // six are a quorum, and two may be faulty
	enact(t, nine, leaving(nine, 0, 10, 11, 12, 13)) // seven are, and two may
	swap := leaving(eight, 0, 8)
	swap.Enrol = []*pool.Member{pool.Enrol("Example", pool.Member{Party: pool.Agent(11), Territory: pool.Territory{Buses: []int{900}}}, pool.SecretFromSeed(pool.Hash{1}))}
	review := func(p *pooltest.Pool, a *pool.Amendment) error { _, err := signer.Review(p.Pool, a); return err }
	for name, err := range map[string]error{
		"how many may be faulty": review(eight, leaving(eight, 6)),
		"the quorum":             review(nine, leaving(nine, 6)),
		"the regions":            review(eight, swap),
	} {
		if overlap, ok := errors.AsType[*signer.OverlapError](err); !ok || overlap.Older != 1 {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestADraftIsSignedOnlyByTheKeyInForceAndOnlyIfItFollows(t *testing.T) {
	p := pooltest.New(4, 2)
	draft := must(signer.Review(p.Pool, leaving(p, 0)))
	if _, err := draft.Consent(1, pool.Keyring{p.Secret(pool.Agent(2))}); err != signer.ErrNoKey {
		t.Errorf("another's key gave %v", err)
	}
	if _, err := signer.Review(p.Pool, leaving(p, 0, 9)); err == nil {
		t.Error("a region that is not in the pool can leave it")
	}
}
