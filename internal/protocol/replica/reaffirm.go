package replica

import (
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A liar can complete a refusal at one honest replica alone. If keys then change, the other voters cannot take that
// replica's word, since it might have forged the receipts. So they commit it again under the new keys. The one that
// has it shows it, is not waited for, and signs for it once more. To the others it is hearsay: see hearsay.go.
// The same holds for a few agents that have it: see agent/reaffirm.go.

// showDoubted sends a peer the newest outcome, if that is all it lacks and rests on retired keys.
func (g *gossip) showDoubted(p *peer) {
	if latest := g.chain.Latest(); latest != nil && latest.RestsOnRetiredKeys(g.self.pool()) && latest.Refusal.First == p.status.Committed+1 {
		g.out.Post(p.party, latest)
	}
}

// noteClosed notes that a voter has shown the open interval as refused, by keys that are retired. That is hearsay too.
// An agent's is noted only once it can be counted as well. Otherwise a replica on an old disk would take every agent to be level with it.
func (r *Replica) noteClosed(from pool.Party, m message.Message) {
	if !from.IsReplica() && !r.barrier.knowsRetired() {
		return
	}
	o, is := m.(*signed.Outcome)
	if is && o.RestsOnRetiredKeys(r.self.pool()) && r.mayBeHearsay(o) && o.VerifySummary(r.self.pool()) == nil {
		r.it.hearsay[from] = hearsay{closed: o.Refusal, triedIn: r.it.hearsay[from].triedIn}
	}
}

// withoutClosed is a voter's progress, less its claim to have committed that refusal. One that has a lock of the next
// interval has gone on with the agents, and its claim stands. So it does for a replica that has lost its disk, which takes
// the refusal from a peer that has it.
func (r *Replica) withoutClosed(from pool.Party, at signed.Progress) signed.Progress {
	if f := r.it.hearsay[from].closed; f != nil && at.Committed == f.Last && at.Locked == (signed.Ballot{}) && r.barrier.founded {
		at.Committed = f.First - 1
	}
	return at
}

// reaffirm answers a peer that is still voting on the replica's newest outcome, if the signer allows it.
func (r *Replica) reaffirm(p *peer, m message.Message) {
	if !r.self.active() || p.committed >= r.chain.Latest().Last() {
		return
	}
	switch m := m.(type) {
	case *signed.Proposal:
		if s, err := r.signer.Reaffirm(&m.Header); err == nil {
			r.out.Post(p.party, s)
		}
	case *signed.Outcome:
		if receipt, err := r.signer.Reconfirm(m); err == nil {
			r.out.Post(p.party, &signed.Outcome{Refusal: m.Refusal, Voters: m.Voters, Ballot: m.Ballot, Receipts: []signed.Receipt{receipt}})
		}
	}
}
