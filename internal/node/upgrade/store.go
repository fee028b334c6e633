package upgrade

import (
	"cmp"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
)

// These are keys in the store of a party of format 1 or 2.
const (
	amendmentsKey  = "amendments"
	voterKey       = "voter"     // its promises and its lock
	decisionKey    = "notice"    // an agent's newest outcome, with its own part
	dispatchPrefix = "dispatch/" // and the digest of one that a replica has signed for
)

// kept are the keys, or their beginnings, whose values mean the same in format 3. The others hold stand-ins, which
// all lapse at the switch, networks that are sent again, and notes for rules that are gone.
var kept = []string{
	voterKey, decisionKey, dispatchPrefix, "shared", "rounds", "founded", "restored", "rival",
	"proof/", "proof-notes/", "unproved/",
}

// changesTo converts a store.
func changesTo(stored map[string][]byte, switched *pool.Pool) (changes machine.Output) {
	for key := range stored {
		if !slices.ContainsFunc(kept, func(start string) bool { return strings.HasPrefix(key, start) }) {
			changes.Put(key, nil)
		}
	}
	// What the replicas signed by themselves binds nobody now, unless the switch lists it.
	if lock := lockIn(stored); lock != nil && lock.Certificate.Agents == nil {
		changes.Put(voterKey, nil) // its promises are all below the first turn of format 3
	}
	if latest := decided(stored); latest != nil && latest.Committed(switched) != nil {
		changes.Put(decisionKey, nil)
	}
	changes.PutPool(switched)
	return changes
}

// lockIn returns the lock that a store holds, or nil.
func lockIn(stored map[string][]byte) *signed.Lock {
	voter, err := signer.LoadVoter(stored)
	if err != nil {
		return nil // the party refuses to start on it
	}
	return voter.Lock()
}

// decided returns the newest outcome that an agent's store holds, or nil.
func decided(stored map[string][]byte) *signed.Outcome {
	return cmp.Or(agent.StoredOutcomes(stored)...)
}
