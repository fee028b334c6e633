package node

import (
	"maps"
	"sync"

	"tieline.dev/tieline/internal/node/rights"
)

// agentTokens are those that an agent's folder lists, less what its vault says was withdrawn.
type agentTokens struct {
	mu       sync.Mutex
	accepted *rights.Tokens // nil if the agent has no API
	listed   rights.Grants
	record   *rights.Record // nil until the vault has been read
}

// listTokens takes the folder's lists, at a start or a reload.
func (n *agentNode) listTokens(accepted *rights.Tokens, listed rights.Grants) {
	t := &n.tokens
	t.mu.Lock()
	defer t.mu.Unlock()
	t.accepted, t.listed = accepted, listed
	if t.record == nil {
		accepted.Replace(listed)
		return
	}
	n.useRecord(t.record.Edited(listed))
	n.rememberTokens()
}

// recallTokens takes the vault's record. What the folder lists is an edit only if the folder is current.
func (n *agentNode) recallTokens(found rights.Record, current bool) {
	t := &n.tokens
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.accepted == nil:
		n.inputs.NoteRights(found)
	case current:
		n.useRecord(found.Edited(t.listed))
		n.rememberTokens()
	default:
		n.useRecord(found.Moved(t.listed, n.rememberTokens()))
	}
}

// rememberTokens adds what the folder lists to all that it has ever listed. A full disk must not stop the agent.
func (n *agentNode) rememberTokens() rights.History {
	had, err := n.party.RememberGrants(n.tokens.listed)
	if err != nil {
		n.log.Warn("a token that is taken off this folder's lists while it is a standby may come back", "detail", err.Error())
	}
	return had
}

func (n *agentNode) useRecord(r rights.Record) {
	t := &n.tokens
	t.record = &r
	allowed := r.Allowed(t.listed)
	t.accepted.Replace(allowed)
	n.inputs.NoteRights(r)
	if !maps.Equal(allowed, t.listed) {
		n.log.Warn("this folder lists a token whose right was withdrawn, and stays so: bring its tokens up to date")
	}
}
