package agent

import (
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A liar can complete a refusal at a few agents alone. If keys then change, the replicas cannot take their word, and commit
// it again: see replica/reaffirm.go. They may need the votes of those agents, which have closed that interval.

// reaffirm answers a replica that is still voting on the agent's newest outcome, if the signer allows it.
// Each replica's requests are rationed, since it could repeat one without end.
func (a *Agent) reaffirm(from int, m message.Message) {
	in := a.inbox
	switch m := m.(type) {
	case *signed.Proposal:
		if !in.maySignAnother(from, a.clock.Running) || m.Header.Verify(a.pool.Current()) != nil {
			return
		}
		if share, err := a.signer.Reaffirm(&m.Header); err == nil {
			in.signedInVain[from]++
			a.line.broadcast(&message.Share{Header: m.Header, Signed: true, Share: share})
		}
	case *signed.Lock:
		in.again[from] = m // the receipts vouch for it
	case *signed.Receipts:
		if in.again[from] == nil || !in.maySignAnother(from, a.clock.Running) {
			return
		}
		if vote, err := a.signer.Reconfirm(in.again[from], m); err == nil {
			in.signedInVain[from]++
			a.line.broadcast(vote)
		}
	}
}
