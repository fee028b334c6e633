package upgrade

import (
	"cmp"
	"maps"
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
	proofPrefix    = "proof/"    // and the key that it convicts
	unprovedPrefix = "unproved/" // and a key that format 2 barred by a proof of format 1 which it could not read
)

// kept are the keys, or their beginnings, whose values mean the same in format 3. The others hold stand-ins, which
// all lapse at the switch, networks that are sent again, and notes for rules that are gone.
var kept = []string{
	voterKey, decisionKey, dispatchPrefix, "shared", "rounds", "founded", "restored", "rival",
	proofPrefix, "proof-notes/",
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

// hashesUnder lists, in order, the hashes that follow a prefix in a store's keys.
func hashesUnder(stored map[string][]byte, prefix string) (hashes []pool.Hash) {
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		var hash pool.Hash
		if text, is := strings.CutPrefix(key, prefix); is && hash.UnmarshalText([]byte(text)) == nil {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}
