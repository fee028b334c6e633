package document

import (
	"encoding/hex"
	"errors"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Votes are the confirmations that committed a dispatch or a refusal. They were
// all given in one ballot, by members of the roster that Voters names.
type Votes struct {
	Voters pool.Hash `json:"voters"`
	Ballot Ballot    `json:"ballot"`
	// Confirmed is missing only from a refusal that every replica confirmed.
	Confirmed *Aggregate `json:"confirmed,omitempty"`
	Receipts  []Receipt  `json:"receipts"`
}

// A Ballot is the turn and the number of the final round that was confirmed.
type Ballot struct {
	Turn  uint64 `json:"turn"`
	Round uint64 `json:"round"`
}

// An Aggregate is one BLS signature by a quorum of the agents.
type Aggregate struct {
	Signers   string            `json:"signers"` // a bitmap, in hexadecimal
	Signature pool.BLSSignature `json:"signature"`
}

// A Receipt is one replica's confirmation.
type Receipt struct {
	Replica   int            `json:"replica"`
	Signature pool.Signature `json:"signature"`
}

func showVotes(o *signed.Outcome) Votes {
	v := Votes{Voters: o.Voters, Ballot: Ballot(o.Ballot), Receipts: convert(o.Receipts, func(rc signed.Receipt) Receipt { return Receipt(rc) })}
	if a := o.Confirmed; a != nil {
		v.Confirmed = &Aggregate{hex.EncodeToString(a.Signers), pool.BLSSignature(a.Signature)}
	}
	return v
}

// rebuild puts the votes into an outcome.
func (v *Votes) rebuild(o *signed.Outcome) error {
	o.Voters, o.Ballot = v.Voters, signed.Ballot(v.Ballot)
	o.Receipts = convert(v.Receipts, func(rc Receipt) signed.Receipt { return signed.Receipt(rc) })
	if v.Confirmed == nil {
		return nil
	}
	signers, err := hex.DecodeString(v.Confirmed.Signers)
	if err != nil {
		return errors.New("the signers of the agents' confirmation are not hexadecimal")
	}
	o.Confirmed = &signed.Aggregate{Signers: signers, Signature: bls.Signature(v.Confirmed.Signature)}
	return nil
}
