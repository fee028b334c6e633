package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAnOldFolderObeysNoWithdrawnTokenBeforeItHasReadTheVault(t *testing.T) {
	if openbug.Expect(t, `the withdrawn token has a right`) {
		return
	}
	fakeclock.Test(t, func(t *testing.T) {
		p := newEditedPool(t)
		party, token := p.party(p.self), strings.Repeat("w", 32)
		party.Config.WriteTokens = "writers"
		check(party.SaveConfig())
		check(os.WriteFile(party.Path("writers"), []byte(token), 0o600))
		p.startAll()
		p.expectBid(0)
		var restore func()
		p.restartAfter(func() { restore = p.copyFolder() })
		check(os.WriteFile(party.Path("writers"), nil, 0o600))
		check(p.agents[4].Reload())
		p.expectBid(0)
		p.stop(p.self)
		for id := range p.replicas {
			p.stop(pool.Replica(id))
		}
		restore()
		p.start(p.self)
		if p.agents[4].nodes[0].tokens.accepted.Holder(token).Right != 0 {
			t.Error("the withdrawn token has a right")
		}
	})
}

// Like a clone of a whole machine, the first folder finds itself in the place where it last ran.
func TestACopyInItsUsualPlaceDoesNotStartBesideTheLiveAgent(t *testing.T) {
	if openbug.Expect(t, `the copy does not decline: <nil>`) {
		return
	}
	fakeclock.Test(t, func(t *testing.T) {
		p, dir := newEditedPool(t), filepath.Join(t.TempDir(), "copy")
		p.startAll()
		p.expectBid(0)
		p.stop(p.self)
		p.copyPlainly(dir)
		log := slog.New(slog.DiscardHandler)
		p.agents[4] = must(StartAgents(context.Background(), []*folder.Party{p.open(dir)}, nil, log))
		p.expectBid(0)
		as := &Agents{group: newGroup(t.Context())}
		err := as.load([]*folder.Party{p.party(p.self)}, log, openFolder)
		as.Stop()
		check(as.Wait())
		if !errors.Is(err, agent.ErrRunning) {
			t.Error("the copy does not decline:", err)
		}
	})
}

func TestRealTimeACopyDoesNotStartBesideALiveAgentThatIsStalled(t *testing.T) {
	if openbug.Expect(t, `the copy does not decline: <nil>`) {
		return
	}
	t.Parallel()
	live := runningPool(t).agents[4].nodes[0]
	live.inbox.mu.Lock()
	defer live.inbox.mu.Unlock()
	if err := callRoll(t.Context(), live.party, live.pool.Load()); !errors.Is(err, agent.ErrRunning) {
		t.Error("the copy does not decline:", err)
	}
}

func TestAReplicasOldFolderObeysNoWithdrawnToken(t *testing.T) {
	if openbug.Expect(t, `the withdrawn token has a right`) {
		return
	}
	fakeclock.Test(t, func(t *testing.T) {
		p, self, token := newPool(t, onDemand()), pool.Replica(1), strings.Repeat("r", 32)
		party := p.party(self)
		party.Config.ReadTokens = "readers"
		check(party.SaveConfig())
		check(os.WriteFile(party.Path("readers"), []byte(token), 0o600))
		p.startAll()
		must(p.replicas[1].LoadTokens())
		check(os.WriteFile(party.Path("readers"), nil, 0o600))
		check(p.replicas[1].Reload())
		p.save(1)
		p.stop(self)
		p.wipe(self)
		check(os.WriteFile(party.Path("readers"), []byte(token), 0o600))
		p.start(self)
		p.read(1, 1)
		if must(p.replicas[1].LoadTokens()).Holder(token).Right != 0 {
			t.Error("the withdrawn token has a right")
		}
	})
}
