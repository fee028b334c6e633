package past

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A ProofDocument is the JSON form of a [Proof].
type ProofDocument struct {
	Kind       string     `json:"kind"`
	Offence    string     `json:"offence"`
	Party      pool.Party `json:"party"`
	Interval   uint64     `json:"interval"`
	Round      uint64     `json:"round"`
	Digest     pool.Hash  `json:"digest"`
	Pool       pool.Hash  `json:"pool"`
	Version    int        `json:"version"`
	Roster     pool.Hash  `json:"roster"`
	Key        pool.Key   `json:"key"`
	Headers    []Header   `json:"headers,omitempty"`
	Reports    []Report   `json:"reports,omitempty"`
	Evidence   []byte     `json:"evidence,omitempty"` // the whole of a proof of miscomputation
	Equivalent []byte     `json:"equivalent,omitempty"`
	Lines      []byte     `json:"lines,omitempty"`
}

var offences = map[uint8]string{
	Miscomputation: "miscomputation", DoubleReport: "double-report", Contradiction: "contradiction",
}

// Document lays out a proof whose signatures have been checked.
func (p *Proof) Document(of *pool.Pool) (*ProofDocument, error) {
	hash, interval, round := p.When()
	r, err := of.Roster(hash)
	if err != nil {
		return nil, err
	}
	d := &ProofDocument{
		Kind: "proof", Offence: offences[p.Offence], Party: p.Accused(), Interval: interval, Round: round,
		Digest: pool.Digest("proof", p), Pool: of.Fingerprint(), Version: r.Version, Roster: r.Hash,
		Key: r.Member(p.Accused()).Keys.Message, Reports: p.Reports, Equivalent: p.equivalent, Lines: p.lines,
	}
	if p.Offence == Miscomputation {
		d.Headers, d.Evidence = []Header{p.Header}, p.encoding
	}
	return d, nil
}

// Proof is the reverse of [Proof.Document]. The caller must verify the proof, lay it out again, and compare.
func (d *ProofDocument) Proof(of *pool.Pool) (*Proof, error) {
	r, err := of.Roster(d.Roster)
	if err != nil {
		return nil, err
	}
	var encoding []byte
	var added byte
	if !r.IsFormat1or2() {
		added = from3
	}
	switch {
	case d.Offence == offences[Miscomputation]:
		encoding = d.Evidence
	case d.Offence == offences[DoubleReport] && len(d.Reports) == 2:
		encoding = slices.Concat([]byte{DoubleReport + added}, d.Reports[0].Encoding, d.Reports[1].Encoding)
	case d.Offence == offences[Contradiction] && len(d.Reports) == 1:
		hasLines := []byte{byte(min(len(d.Lines), 1))}
		encoding = slices.Concat([]byte{Contradiction + added}, d.Reports[0].Encoding, d.Equivalent, hasLines, d.Lines)
	default:
		return nil, errors.New("it is not a proof: its offence is unknown, or it lacks the statements")
	}
	p := new(Proof)
	if err := wire.Decode(encoding, p); err != nil {
		return nil, fmt.Errorf("the evidence is malformed: %w", err)
	}
	return p, nil
}
