package document

import (
	"bytes"
	"cmp"
	"fmt"

	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// This file is the door for the documents of formats 1 to 4: see package past. Each is served byte for
// byte as it was. Those of a refusal and of an equivocation are alike in every format. A dispatch of format 3 or 4
// is laid out as today's are, so a new field must be left out while it is empty.

// A pastDispatch is the document of a dispatch of format 1 or 2.
type pastDispatch struct {
	Kind     string    `json:"kind"`
	Interval uint64    `json:"interval"`
	Digest   pool.Hash `json:"digest"`
	Previous pool.Hash `json:"previous"`
	OpenedMs int64     `json:"opened_ms"`
	past.Figures
	Certificate Seal `json:"certificate"`
}

// pastLists is documentLists for an old document.
type pastLists struct {
	Generators  []weighed[past.Generator, struct{}]
	Buses       []weighed[past.Bus, struct{}]
	Constraints []weighed[past.Constraint, struct{}]
	Regions     []weighed[past.Region, struct {
		Starts []weighed[past.Start, struct{}]
	}]
	Violations  []weighed[past.Violation, struct{}]
	Exchanges   []weighed[past.RegionExchange, struct{}]
	Headers     []weighed[past.Header, struct{}]
	Reports     []weighed[past.Report, struct{}]
	Certificate struct{ Receipts []weighed[Receipt, struct{}] }
}

// claimedPast returns the roster that a document names, if that is of a past format. It verifies nothing:
// a document that misleads it is read by the wrong rules, and fails them.
func claimedPast(p *pool.Pool, data []byte) *pool.Roster {
	if p.Founding.Format >= pool.OldestLiveFormat {
		return nil
	}
	if r, err := p.Roster(claimedRoster(data)); err == nil && r.IsPast() {
		return r
	}
	return nil
}

func claimedRoster(data []byte) (roster pool.Hash) {
	_, rest, _ := bytes.Cut(data, []byte(`"roster":"`))
	if digits, _, _ := bytes.Cut(rest, []byte(`"`)); roster.UnmarshalText(digits) == nil {
		return roster // it is laid out as a replica writes a dispatch, which spares a second parse
	}
	var named struct {
		Roster      pool.Hash
		Certificate struct{ Roster pool.Hash }
	}
	_ = unmarshal(data, &named) // whatever reads it next says what is wrong
	return cmp.Or(named.Roster, named.Certificate.Roster)
}

func claimsPastProof(p *pool.Pool, data []byte) bool {
	var named struct{ Offence string }
	return claimedPast(p, data) != nil && unmarshal(data, &named) == nil && named.Offence != signed.Equivocation.String()
}

func isFormat1or2(p *pool.Pool, o *signed.Outcome) bool {
	r, err := o.Roster(p)
	return err == nil && r.IsFormat1or2()
}

func newPastDispatch(p *pool.Pool, o *signed.Outcome) (*pastDispatch, error) {
	head, err := NewDispatch(p, o.Summary())
	if err != nil {
		return nil, err
	}
	r, _ := o.Roster(p) // NewDispatch has found it
	parts := convert(o.Parts, func(part dispatch.Part) *past.Part { return part.Past().(*past.Part) })
	figures := past.Lay(r, head.Interval, head.Absent, parts)
	return &pastDispatch{head.Kind, head.Interval, head.Digest, head.Previous, head.OpenedMs, figures,
		head.Certificate}, nil
}

func (d *pastDispatch) outcome() (*signed.Outcome, error) {
	head := Dispatch{Interval: d.Interval, Previous: d.Previous, OpenedMs: d.OpenedMs, Absent: d.Absent}
	head.Certificate = d.Certificate
	o, err := head.outcome()
	if err != nil {
		return nil, err
	}
	for _, old := range d.Parts() {
		o.Parts = append(o.Parts, dispatch.FromPast(old))
	}
	return o, nil
}

// outcome3or4 is outcome for a document of format 3 or 4.
func (d *Dispatch) outcome3or4() (*signed.Outcome, error) {
	o, err := d.outcome()
	for i := range o.Parts {
		o.Parts[i] = o.Parts[i].AsFormat3or4(d.Regions[i].Unguarded)
	}
	return o, err
}

// readPastDispatch verifies an old document, and lays its figures out as those of today are.
func readPastDispatch(p *pool.Pool, data []byte) (*signed.Outcome, *Dispatch, error) {
	if !claimedPast(p, data).IsFormat1or2() {
		return read(p, data, (*Dispatch).outcome3or4, NewDispatch)
	}
	o, _, err := read(p, data, (*pastDispatch).outcome, newPastDispatch)
	if err != nil {
		return nil, nil, err
	}
	d, err := NewDispatch(p, o)
	return o, d, err
}

func newPastProof(p *pool.Pool, proof *signed.Proof) (*past.ProofDocument, error) {
	return proof.Past().Document(p)
}

func pastProofOf(p *pool.Pool, d *past.ProofDocument) (*signed.Proof, error) {
	old, err := d.Proof(p)
	if err != nil {
		return nil, err
	}
	return signed.FromPast(old), nil
}

// pastAcross is an Across in an excerpt of format 3 or 4.
func pastAcross(old *past.Across, path dispatch.Path) Across {
	return Across{dispatch.AcrossLeaf(old), old.Exchanges, path, old}
}

func codePastAcross(c *wire.Coder, a *Across) {
	wire.Ref(c, &a.past)
	a.Path.Code(c)
	if c.Decoding() && a.past != nil {
		*a = pastAcross(a.past, a.Path)
	}
}

// past shows the statements of an old proof, and returns what the accused is said to have signed.
func (c *Contrast) past(r *pool.Roster, old *past.Proof) (deed string) {
	if old.Offence == past.DoubleReport {
		shown := convert(old.Reports, func(rep past.Report) Report {
			return Report{
				Interval: rep.Interval, Region: rep.Region, Round: rep.Round, Answers: rep.Answers,
				BaseMW: rep.BaseMW, Digest: rep.Digest, Signature: rep.Signature,
			}
		})
		c.reports(shown[0], shown[1])
		return "two different reports"
	}
	c.Left, c.Right = "this program", "release "+past.Release(r.Format)
	c.add("the signature", "genuine", "genuine")
	c.add("the figures", "not checked", "can check them")
	return fmt.Sprintf("figures of format %d that are said to be wrong, which only release %s of tieline can check",
		r.Format, past.Release(r.Format))
}
