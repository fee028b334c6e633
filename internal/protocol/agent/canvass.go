package agent

import (
	"time"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// Two majorities of the replicas may share only one, which lies or has gone back to a snapshot. So a majority is
// never enough, either to confirm a change or to clear a disk. It takes all the replicas, or else a majority and a quorum
// of the agents. All the replicas share a correct one with any majority, and two quorums share a correct agent.
//
// This file has the agent's own queries to the others. keeping.go answers theirs.

// A canvass is the one query that the agent has open. It stays open though there are newer changes, or a busy desk would never see one answered.
type canvass struct {
	query  *signed.Query
	agreed bls.Bitmap                       // by index: the agents that have signed a reply
	tried  [pool.MaxReplicas + 1]bls.Bitmap // the replies that each replica has brought since the query was last sent
	since  time.Duration                    // when it was made
	sent   bool
	retry  timer.Backoff
}

// review closes the query once it has been answered, or is of no more use.
func (a *Agent) review() {
	n, roster := &a.noted, a.pool.Current()
	c := n.canvass
	switch {
	case c == nil:
		return
	case c.query.Version != roster.Version:
	case c.query.Note == nil && n.cleared:
	case c.query.Note != nil && !n.confirmed.Before(c.query.Note.Revision):
	case c.agreed.Count() < roster.Quorum() || !a.signer.Rejoined(): // until it has rejoined, the roster may be a retired one
		return
	case c.query.Note == nil:
		n.cleared = true
	default:
		n.kept = c.query.Note.Revision
	}
	n.canvass = nil
	if c.sent && c.query.Version == roster.Version { // the replicas may still have it in line for some
		for index := range roster.Agents {
			c.agreed.Set(index)
		}
		a.ask(c)
	}
}

// sendQuery asks the other agents what a replica has left unanswered for a while.
func (a *Agent) sendQuery() {
	n, roster := &a.noted, a.pool.Current()
	if n.canvass == nil {
		n.canvass = a.newCanvass()
	}
	c := n.canvass
	if c == nil || !c.sent && a.clock.Since(c.since) < a.queryWait() || !c.retry.Over(a.clock.Running) {
		return
	}
	longest := limits.IdleHeartbeat
	if c.query.Note != nil { // no round waits for it
		longest = max(longest, limits.QueryAgain(len(roster.Agents)))
	}
	c.retry.Start(a.clock.Running, limits.NudgeAfter(len(roster.Agents)), longest)
	a.ask(c)
}

// queryWait is how long the last replica is given to answer. One that keeps its link and never answers is waited for only once.
func (a *Agent) queryWait() time.Duration {
	n, roster := &a.noted, a.pool.Current()
	wait := limits.LinkedWait(len(roster.Agents), !n.cleared)
	for _, m := range roster.Replicas {
		if k := &n.keepers[m.Party.ID]; k.stored.Before(n.confirmed) { // it missed the last one too
			return 0
		} else if !k.met {
			wait = limits.QueryWait(len(roster.Agents))
		}
	}
	return wait
}

// asksSoon reports whether the wait is nearly over. Sending a query again needs no such haste.
func (a *Agent) asksSoon() bool {
	c := a.noted.canvass
	return c != nil && !c.sent && a.clock.Since(c.since)+limits.Retry > a.queryWait()
}

func (a *Agent) ask(c *canvass) {
	roster := a.pool.Current()
	c.sent = true
	ask := &message.Ask{Query: *c.query, Agreed: append(bls.Bitmap(nil), c.agreed...)}
	for _, m := range roster.Replicas {
		c.tried[m.Party.ID] = bls.NewBitmap(len(roster.Agents))
		a.out.Post(m.Party, ask)
	}
}

// newCanvass returns nil if there is nothing to ask, or no majority to ask by.
func (a *Agent) newCanvass() *canvass {
	n, roster := &a.noted, a.pool.Current()
	unkept := n.newest != nil && n.newest.Version == roster.Version && n.confirmed.Before(n.newest.Revision) && n.kept.Before(n.newest.Revision)
	if n.cleared && !unkept {
		return nil
	}
	met := 0
	for _, m := range roster.Replicas {
		if n.keepers[m.Party.ID].met {
			met++
		}
	}
	own, member := roster.Index(a.self.ID)
	if met < roster.Majority() || !member {
		return nil
	}
	n.queries++
	q := &signed.Query{
		Region: a.self.ID, Version: roster.Version, Run: a.signer.Run(), Serial: a.signer.Run() + n.queries,
		Found: n.found, Lineage: a.cfg.Revisions.Lineage(),
	}
	if n.cleared {
		q.Note = n.newest
		if a.signer.SignQuery(q) != nil {
			return nil
		}
	}
	c := &canvass{query: q, agreed: bls.NewBitmap(len(roster.Agents)), since: a.clock.Running}
	c.agreed.Set(own) // if its disk is old then it is one of the faults that two quorums allow for
	return c
}

// onReplies takes the replies that a replica has passed on. The replica has not checked them, so a false one is no
// fault of its own. It can have one checked for each agent, each time that the query is sent.
func (a *Agent) onReplies(id int, m *message.Replies) {
	c, roster := a.noted.canvass, a.pool.Current()
	if c == nil || c.query.Version != roster.Version || c.tried[id] == nil { // the last, if the query has yet to be sent
		return
	}
	q, digest := c.query, c.query.ReplyDigest(roster)
	for _, reply := range m.List {
		index, member := roster.Index(reply.Keeper)
		if !member || reply.Serial != q.Serial || c.agreed.Has(index) || c.tried[id].Has(index) {
			continue
		}
		c.tried[id].Set(index)
		if n := reply.Lacked; n != nil {
			if q.Lacks(n) && !n.Lapsed(a.pool) && a.takeLoss(n, "another agent") == nil {
				return // or each of the others would show the same loss anew
			}
		} else if c.agreed.Count() < roster.Quorum() && roster.Agents[index].Keys.Message.Verify(digest, reply.Signature) {
			c.agreed.Set(index)
		}
	}
}
