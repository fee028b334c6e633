package agent

import "tieline.dev/tieline/internal/protocol/signed"

// onNotice takes the replicas' word that some intervals can only be refused. The agent only passes that on
// to its operator: it votes as before, and moves on when the refusal is committed.
func (a *Agent) onNotice(n *signed.Notice) error {
	return a.notices.Take(a.pool, a.latest(), n, &a.out)
}

// onPledge frees the agent from a lock that it adopted at its start, if the replicas show that lock to be void.
// They send their pledges again for as long as the agent shows the lock.
func (a *Agent) onPledge(g *signed.Pledge) error {
	if a.signer.Lock() == nil || !g.Voids(a.inbox.lock) {
		return nil
	}
	if err := g.Verify(a.pool); err != nil {
		return err
	}
	a.signer.Release(a.inbox.lock, g, &a.out)
	return nil
}
