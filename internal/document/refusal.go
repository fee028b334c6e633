package document

import (
	"encoding/hex"
	"errors"
	"strings"
	"unicode/utf8"

	"tieline.dev/tieline/internal/bls"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// A Refusal says that no dispatch was saved from interval First to Interval.
type Refusal struct {
	Kind     string    `json:"kind"`
	Interval uint64    `json:"interval"`
	First    uint64    `json:"first_interval"`
	Digest   pool.Hash `json:"digest"`
	InForce  uint64    `json:"in_force"`
	Previous pool.Hash `json:"previous"`
	Reason   string    `json:"reason"`
	// ReasonBytes is the signed reason if that is not UTF-8, which JSON cannot
	// carry. Without it a leader could make a refusal unreadable for ever.
	ReasonBytes []byte     `json:"reason_bytes,omitempty"`
	Certificate Settlement `json:"certificate"`
}

// A Settlement holds the signatures that make a refusal final.
type Settlement struct {
	Origin
	Pledges  *Pledges  `json:"pledges,omitempty"`
	Excused  []*Proof  `json:"excused"`
	Receipts []Receipt `json:"receipts"`
}

// Pledges are the agents' joint promise never to seal the refused intervals.
type Pledges struct {
	Signers   string            `json:"signers"` // a bitmap, in hexadecimal
	Signature pool.BLSSignature `json:"signature"`
}

// NewRefusal lays out a refused outcome.
func NewRefusal(p *pool.Pool, o *protocol.Outcome) (*Refusal, error) {
	r, err := o.Roster(p)
	if err != nil {
		return nil, err
	}
	f := o.Refusal
	d := &Refusal{
		Kind: KindRefusal, Interval: f.Last, First: f.First, Digest: f.Digest(), InForce: f.InForce, Previous: f.Previous,
		Reason:      strings.ToValidUTF8(f.Reason, "?"),
		Certificate: Settlement{Origin: origin(p, r), Excused: []*Proof{}, Receipts: convert(o.Receipts, showReceipt)},
	}
	if !utf8.ValidString(f.Reason) {
		d.ReasonBytes = []byte(f.Reason)
	}
	if o.Pledges != nil {
		d.Certificate.Pledges = &Pledges{hex.EncodeToString(o.Pledges.Signers), pool.BLSSignature(o.Pledges.Signature)}
	}
	for _, proof := range o.Excused {
		excused, err := NewProof(p, proof)
		if err != nil {
			return nil, err
		}
		d.Certificate.Excused = append(d.Certificate.Excused, excused)
	}
	return d, nil
}

func (d *Refusal) outcome() (*protocol.Outcome, error) {
	c := &d.Certificate
	o := &protocol.Outcome{
		Refusal:  &protocol.Refusal{Roster: c.Roster, First: d.First, Last: d.Interval, InForce: d.InForce, Previous: d.Previous, Reason: d.Reason},
		Receipts: convert(c.Receipts, rebuildReceipt),
	}
	if d.ReasonBytes != nil {
		o.Refusal.Reason = string(d.ReasonBytes)
	}
	if c.Pledges != nil {
		signers, err := hex.DecodeString(c.Pledges.Signers)
		if err != nil {
			return nil, errors.New("the pledges' signers are not hexadecimal")
		}
		o.Pledges = &protocol.Aggregate{Signers: signers, Signature: bls.Signature(c.Pledges.Signature)}
	}
	for _, excused := range c.Excused {
		proof, err := excused.proof()
		if err != nil {
			return nil, err
		}
		o.Excused = append(o.Excused, proof)
	}
	return o, nil
}
