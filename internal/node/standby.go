package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/sleep"
)

// ErrSuperseded stops a copy of an agent from which a standby has taken over.
var ErrSuperseded = errors.New("a standby has taken over, so this copy has stopped and is now a standby itself")

// A Move is an operator's word that a standby is to take over.
type Move struct {
	OldCopyIsOff bool // see agent.Config
}

// TakeOver is StartAgents for a standby, or for any copy of an agent's folder. It declines if another copy is running.
// The move is made once the agent is ready: see AwaitReady.
func TakeOver(ctx context.Context, party *folder.Party, move Move, console Console, log *slog.Logger) (*Agents, error) {
	pools, err := loadPools([]*folder.Party{party})
	if err != nil {
		return nil, err
	}
	if err := callRoll(ctx, party, pools[0], (*agent.RollCall).Verdict); errors.Is(err, agent.ErrRunning) {
		return nil, fmt.Errorf("%w; stop it, and try again", err)
	} else if err != nil {
		return nil, fmt.Errorf("%w\nif the pool has been amended since, bring %s up to date with 'tieline pool confirm'", err, party.Dir)
	}
	as := &Agents{group: newGroup(ctx), move: &move}
	return as.start([]*folder.Party{party}, console, log, openFolder)
}

// AwaitReady returns once every agent can take part in an interval, or the process has stopped.
func (as *Agents) AwaitReady() (ready bool) {
	for _, n := range as.nodes {
		for !n.state().Ready() || as.move != nil && n.inputs.Writing() { // the vault must have the new term
			if !sleep.For(as.ctx, replicaTick) {
				return false
			}
		}
	}
	return true
}

// Stop ends the agents. Wait says when they have gone.
func (as *Agents) Stop() { as.stop() }

// runAgent lets the other agents of the process go on if one is superseded.
func (as *Agents) runAgent(n *agentNode) {
	ctx, hangUp := context.WithCancel(as.ctx)
	defer hangUp()
	n.run(ctx)
	if n.site.superseded && int(as.superseded.Add(1)) == len(as.nodes) {
		as.abort(fmt.Errorf("%s: %w", n.party.Dir, ErrSuperseded))
	}
}

// liveOnes leaves out any standby among several folders, so that it does not keep the other regions from starting.
func liveOnes(parties []*folder.Party, log *slog.Logger) (live []*folder.Party, err error) {
	for _, party := range parties {
		if standby := party.CheckLive(); standby != nil {
			err = errors.Join(err, standby)
		} else {
			live = append(live, party)
		}
	}
	if err != nil && live != nil {
		log.Error("the other agents start without a folder", "detail", err.Error())
		return live, nil
	}
	return live, err
}

// A site is where one copy of an agent stands. It belongs to the loop.
type site struct {
	vault.Copy
	Move
	began      time.Time
	superseded bool
	outranked  bool   // the vault's setup has a later term
	place      []byte // see placeKey
}

// openSite finds out which copy the folder is. move is nil unless it is to take over.
func (n *agentNode) openSite(move *Move) error {
	if move == nil {
		n.site.Copy = vault.Copy{Term: n.party.Site.Term, Copied: n.party.Site.Copied, Standby: n.party.Site.Second}
		return n.party.CheckLive()
	}
	n.site = site{Copy: vault.Copy{Moving: true}, Move: *move, began: time.Now()}
	return n.party.SaveSite(folder.Site{Standby: true}) // so that after a crash it does not simply start
}

// keepSite stores what a step has made of the copy, before anything of that step leaves.
func (n *agentNode) keepSite(s agent.Status) error {
	switch patience := limits.PatienceOf(n.pool.Load().Current().Settings); {
	case s.Superseded, n.site.outranked:
		n.site.superseded = true
		n.alarm("superseded", ErrSuperseded.Error())
		return n.party.SaveSite(folder.Site{Standby: true})
	case s.Copy != n.site.Copy:
		if err := n.party.SaveSite(folder.Site{Term: s.Copy.Term}); err != nil {
			return err
		}
		n.site.Copy = s.Copy
		n.log.Info("this copy has taken over")
	case s.Copy.Moving && time.Since(n.site.began) > patience:
		n.alarm("takeover", "the takeover waits for every replica, or for a majority of them and a quorum of the other agents; "+
			"if those are lost too, cut the old machine's power and run it again with --old-copy-is-off")
	}
	return nil
}
