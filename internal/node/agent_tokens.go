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
		accepted.Replace(n.rememberTokens(rights.Record{}).Allowed(listed))
		return
	}
	n.useRecord(t.record.Edited(listed))
}

// recallTokens takes the vault's record.
func (n *agentNode) recallTokens(found rights.Record) {
	t := &n.tokens
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.accepted == nil {
		n.inputs.NoteRights(found)
		return
	}
	n.useRecord(found.Started(t.listed, n.rememberTokens(rights.Record{})))
}

// rememberTokens adds to the folder's own record, and returns that. A full disk must not stop the agent.
func (n *agentNode) rememberTokens(now rights.Record) rights.Record {
	own, err := n.party.RememberTokens(now)
	if err != nil {
		n.log.Warn("a token that is taken off this folder's lists while it is stopped may come back", "detail", err.Error())
	}
	return own
}

func (n *agentNode) useRecord(r rights.Record) {
	t := &n.tokens
	t.record = &r
	allowed := r.Allowed(t.listed)
	t.accepted.Replace(allowed)
	n.inputs.NoteRights(r)
	n.rememberTokens(r)
	if !maps.Equal(allowed, t.listed) {
		n.log.Warn("this folder lists a token whose right was withdrawn, and stays so: bring its tokens up to date")
	}
}
