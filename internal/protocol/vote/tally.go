// Package vote counts the agents' shares. The rules for giving a share are in package signer.
package vote

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A Tally gathers agents' shares on one digest until a quorum of them are good.
// Shares are checked together, which costs one pairing when all is well. A bad
// share proves nothing against its sender, and counts as silence.
type Tally struct {
	roster *pool.Roster
	digest pool.Hash

	shares    map[int]bls.Share // by key: see pool.Voter
	spoiled   map[int]bool
	aggregate *signed.Aggregate
}

// NewTally starts to count the shares of a roster's agents on a digest.
func NewTally(roster *pool.Roster, digest pool.Hash) *Tally {
	return &Tally{roster: roster, digest: digest, shares: map[int]bls.Share{}, spoiled: map[int]bool{}}
}

// Add takes the share of the key at an index in the RoundGroup. An agent whose share was found
// bad gets no second try, so it cannot keep the tally busy.
func (t *Tally) Add(index int, share bls.Share) {
	if t.roster.HalvesOf(index) > 0 && !t.spoiled[index] {
		t.shares[index] = share
	}
}

// Received is all that the tally holds, whether it has been checked or not.
func (t *Tally) Received() *signed.Recipients {
	received := &signed.Recipients{Aggregate: t.aggregate}
	for _, index := range slices.Sorted(maps.Keys(t.shares)) {
		received.Shares = append(received.Shares, signed.SingleShare{Index: index, Share: t.shares[index]})
	}
	return received
}

// Wants reports whether a share from this index would still be of use.
func (t *Tally) Wants(index int) bool {
	_, given := t.shares[index]
	return t.aggregate == nil && !given && !t.spoiled[index] && t.roster.HalvesOf(index) > 0
}

// Sum adds up the shares that have come from some indices, for a peer to check. It
// returns nil if there are none.
func (t *Tally) Sum(indices []int) *signed.Aggregate {
	shares := map[int]bls.Share{}
	for _, index := range indices {
		if share, ok := t.shares[index]; ok {
			shares[index] = share
		}
	}
	group, err := t.roster.RoundGroup()
	if err != nil || len(shares) == 0 {
		return nil
	}
	signature, signers := group.Sum(shares)
	return &signed.Aggregate{Signers: signers, Signature: signature}
}

// Aggregate returns one signature by a quorum, or nil if there is none yet. It
// also lists the indices whose shares this call has found to be bad.
//
// Finding bad shares is slow. So the caller keeps a set of suspects from one
// tally to the next, and their shares are used only if the rest are too few.
func (t *Tally) Aggregate(suspects map[int]bool) (aggregate *signed.Aggregate, bad []int) {
	if t.aggregate != nil || !t.enough(t.shares) {
		return t.aggregate, nil
	}
	group, err := t.roster.RoundGroup()
	if err != nil {
		return nil, nil // the roster's keys were checked when it was made
	}
	trusted := maps.Clone(t.shares)
	maps.DeleteFunc(trusted, func(index int, _ bls.Share) bool { return suspects[index] })
	for _, shares := range []map[int]bls.Share{trusted, t.shares} {
		if !t.enough(shares) {
			continue
		}
		signature, signers, failed := group.Aggregate(t.digest[:], shares)
		for _, index := range failed {
			delete(t.shares, index)
			t.spoiled[index], suspects[index], bad = true, true, append(bad, index)
		}
		if t.roster.HalvesIn(signers) >= t.roster.HalvesNeeded() {
			t.aggregate = &signed.Aggregate{Signers: signers, Signature: signature}
			break
		}
	}
	return t.aggregate, bad
}

func (t *Tally) enough(shares map[int]bls.Share) bool {
	lacking := t.roster.HalvesNeeded()
	if pool.WholeVote*len(shares) < lacking { // this is asked for each share that comes
		return false
	}
	for key := range shares {
		lacking -= t.roster.HalvesOf(key)
	}
	return lacking <= 0
}
