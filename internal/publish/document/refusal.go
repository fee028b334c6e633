package document

import (
	"strings"
	"unicode/utf8"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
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
	ReasonBytes []byte        `json:"reason_bytes,omitempty"`
	Certificate Confirmations `json:"certificate"`
}

// A Confirmations holds the signatures that make a refusal final.
type Confirmations struct {
	Origin
	Votes
}

// NewRefusal lays out a refused outcome.
func NewRefusal(p *pool.Pool, o *signed.Outcome) (*Refusal, error) {
	r, err := o.Roster(p)
	if err != nil {
		return nil, err
	}
	f := o.Refusal
	d := &Refusal{
		Kind: KindRefusal, Interval: f.Last, First: f.First, Digest: f.Digest(), InForce: f.InForce, Previous: f.Previous,
		Reason:      strings.ToValidUTF8(f.Reason, "?"),
		Certificate: Confirmations{origin(p, r), showVotes(o)},
	}
	if !utf8.ValidString(f.Reason) {
		d.ReasonBytes = []byte(f.Reason)
	}
	return d, nil
}

func (d *Refusal) outcome() (*signed.Outcome, error) {
	c := &d.Certificate
	o := &signed.Outcome{
		Refusal: &signed.Refusal{Roster: c.Roster, First: d.First, Last: d.Interval, InForce: d.InForce, Previous: d.Previous, Reason: d.Reason},
	}
	if d.ReasonBytes != nil {
		o.Refusal.Reason = string(d.ReasonBytes)
	}
	return o, c.rebuild(o)
}
