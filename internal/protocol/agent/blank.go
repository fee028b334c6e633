package agent

import (
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// An agent is blank from when it knows that it may have forgotten its votes, until it has rejoined. That is so on an empty
// disk, and on one that was restored. The mark is stored, so that a restart does not lift it.
const blankKey = "blank"

func blankMark(blank *bool) wire.Value { return pool.Fields(func(c *wire.Coder) { c.Bool(blank) }) }

// MarkRestored is for a store that comes from a backup.
func MarkRestored(stored map[string][]byte) { stored[blankKey] = encodeBlank(true) }

func encodeBlank(blank bool) []byte { return wire.Encode(blankMark(&blank)) }

// loadBlank is for New, once the vault is open and the decision loaded.
func (a *Agent) loadBlank() {
	if wire.Decode(a.cfg.Stored[blankKey], blankMark(&a.blank)) != nil {
		a.blank = a.decision == nil
	}
	if a.blank {
		a.signer.MarkBlank()
		a.out.Put(blankKey, blankMark(&a.blank))
	}
}

func (a *Agent) clearBlank() {
	if a.blank {
		a.blank = false
		a.out.Put(blankKey, blankMark(&a.blank))
	}
}

// echo is the number that answers a replica's probe, or 0.
func (a *Agent) echo(replica int) uint64 {
	return a.line.replicas[replica].probe
}

// witnesses reports whether the agent helps to confirm writes and claims. One that is blank has lost its marks,
// so it first waits for a majority of the replicas to show that they are not behind.
func (a *Agent) witnesses() bool {
	return !a.blank || a.signer.CaughtUp(a.inbox.lock)
}
