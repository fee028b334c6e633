package upgrade

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/protocol/vault"
)

// These are keys in the store of a party of a past format.
const (
	amendmentsKey  = "amendments"
	voterKey       = "voter"     // its promises and its lock
	decisionKey    = "notice"    // an agent's newest outcome, with its own part
	dispatchPrefix = "dispatch/" // and the digest of one that a replica has signed for
	proofPrefix    = "proof/"    // and the key that it convicts
	unprovedPrefix = "unproved/" // and a key that format 2 barred by a proof of format 1 which it could not read
)

// kept are the keys, or their beginnings, of format 1 or 2 whose values mean the same today. The others hold stand-ins, which
// all lapse at the switch, networks that are sent again, and notes for rules that are gone.
var kept = []string{
	voterKey, decisionKey, dispatchPrefix, "shared", "rounds", "founded", "restored", "rival",
	proofPrefix, "proof-notes/",
}

// outdated are the beginnings of the keys whose values, in formats 3 and 4, have encodings that today's program does
// not read. They hold what an agent had of the open interval and of the network, and a replica's stand-ins.
var outdated = []string{"piece ", "skeleton", "switched", past.StandInPrefix, past.EquivalentPrefix, past.LinesPrefix}

func (p *Plan) convertStore() error {
	switch {
	case p.isConverted():
	case p.fromFormat1or2():
		p.convertStoreOfFormat1or2()
	case len(p.stored) > 0: // an empty one must stay so, since that is how its party knows that it has lost its disk
		p.convertStoreOfFormat3or4()
	}
	return nil
}

// convertStoreOfFormat3or4 keeps every promise, lock, proof and vault, and the stand-ins at which absent regions are held.
func (p *Plan) convertStoreOfFormat3or4() {
	for key := range p.stored {
		if beginsWithOneOf(outdated, key) {
			p.changes.Put(key, nil)
		}
	}
	for _, standIn := range past.StoredStandIns(p.stored) {
		p.changes.Put(history.PastKey(standIn.Digest()), &standIn)
	}
	p.changes.PutPool(p.pool)
}

func beginsWithOneOf(starts []string, key string) bool {
	return slices.ContainsFunc(starts, func(start string) bool { return strings.HasPrefix(key, start) })
}

func (p *Plan) convertStoreOfFormat1or2() {
	if !p.hasSwitch() {
		return
	}
	p.changes = changesTo(p.stored, p.pool)
	if !p.isReplica() {
		keepShared(&p.changes, p.stored, p.pool, p.party.Config.Party.ID)
		return
	}
	if p.endsAtTheSwitch() {
		vault.MarkBegun(p.changes.Store, p.pool.LedgerClosedBy().Version)
	}
	keepLegacies(&p.changes, p.stored, lastParts(p.data))
}

// endsAtTheSwitch reports whether a replica's disk is the one on which it stopped for the switch. The vaults begin there,
// so it has none to fetch. Any other may be a backup of a replica that has stored some since.
func (p *Plan) endsAtTheSwitch() bool {
	if p.stored["founded"] == nil {
		return false
	}
	l, err := ledger.OpenReadOnly(p.data)
	return err == nil && l.Last() >= p.pool.Closing().Closes
}

// checkHeld sees that the switch has room for the party's newest outcome.
func (p *Plan) checkHeld() error {
	if p.data == nil || !p.hasSwitch() || !p.fromFormat1or2() { // only the switch from those formats can void one
		return nil
	}
	latest := decided(p.stored)
	if p.isReplica() {
		l, err := ledger.OpenReadOnly(p.data)
		if err != nil {
			return err
		}
		if record, err := history.Get(l, l.Last()); err == nil { // a replica mends a damaged record by itself
			latest = &record.Outcome
		}
	}
	switch {
	case latest == nil || latest.Committed(p.pool) == nil:
		return nil
	case latest.Confirmed != nil:
		return fmt.Errorf("%s holds an outcome of interval %d that the agents confirmed, and the switch would void "+
			"it: start no party, and tell the other operators", p.party.Dir, latest.Last())
	case p.isReplica():
		return fmt.Errorf("the replicas alone refused interval %d, and the switch does not list that: "+
			"move %s aside and run this again, and the replica will fetch the history", latest.Last(), p.party.DataDir())
	}
	return nil // see changesTo
}

// noteUnlistedProofs is for a party that was caught after the switch had been drafted, or by too few replicas.
func (p *Plan) noteUnlistedProofs() error {
	if p.isConverted() || !p.hasSwitch() {
		return nil
	}
	proved, listed := hashesUnder(p.stored, proofPrefix), p.pool.ConvictedInPast()
	for _, m := range p.pool.Newest().Members() {
		if key := m.Keys.Message; slices.Contains(proved, pool.Hash(key)) && !slices.Contains(listed, key) {
			p.note("This replica keeps %s barred by a proof that the switch does not list. A reader, or a replica on an "+
				"empty disk, may be unable to check that proof: give that party new keys, or remove it.", m.Party)
		}
	}
	return nil
}

// changesTo converts a store of format 1 or 2.
func changesTo(stored map[string][]byte, switched *pool.Pool) (changes machine.Output) {
	for key := range stored {
		if !beginsWithOneOf(kept, key) {
			changes.Put(key, nil)
		}
	}
	// What the replicas signed by themselves binds nobody now, unless the switch lists it.
	if lock := lockIn(stored); lock != nil && lock.Certificate.Agents == nil {
		changes.Put(voterKey, nil) // its promises are all below the first turn after the switch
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
