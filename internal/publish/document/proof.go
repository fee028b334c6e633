package document

import (
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A Proof convicts a party. An equivocation has two Headers, a miscomputation
// one header and Evidence, a double report two Reports, and a contradiction one
// report and the Equivalent that it names. Two headers may be of different turns
// and rosters; Origin is that of the first.
type Proof struct {
	Kind     string     `json:"kind"`
	Offence  string     `json:"offence"`
	Party    pool.Party `json:"party"`
	Interval uint64     `json:"interval"`
	Round    uint64     `json:"round"`
	Digest   pool.Hash  `json:"digest"`
	Origin
	Key      pool.Key `json:"key"` // the accused's, which is now barred
	Headers  []Header `json:"headers,omitempty"`
	Reports  []Report `json:"reports,omitempty"`
	Evidence []byte   `json:"evidence,omitempty"` // the encoding of the whole proof

	Equivalent []byte `json:"equivalent,omitempty"` // its encoding
	Lines      []byte `json:"lines,omitempty"`      // likewise, if the report has a result
}

// A Header is what a leader signed for one round.
type Header struct {
	Roster    pool.Hash         `json:"roster"`
	Interval  uint64            `json:"interval"`
	Turn      uint64            `json:"turn"`
	Round     uint64            `json:"round"`
	Leader    int               `json:"leader"`
	Final     bool              `json:"final"`
	Refuses   bool              `json:"refuses"`
	Previous  pool.Hash         `json:"previous"`
	Parent    pool.Hash         `json:"parent"`
	Inputs    pool.Hash         `json:"inputs"`
	Update    pool.Hash         `json:"update"`
	Nonces    musig.PublicNonce `json:"nonces,omitzero"` // only a new dispatch has them
	Signature pool.Signature    `json:"signature"`
}

// A Report is what an agent signed for one round.
type Report struct {
	Interval    uint64         `json:"interval"`
	Region      int            `json:"region"`
	Round       uint64         `json:"round"`
	Incarnation uint64         `json:"incarnation,string"`
	Answers     pool.Hash      `json:"answers"`
	BaseMW      []float64      `json:"base_mw"` // the first maxShown
	Digest      pool.Hash      `json:"digest"`
	Signature   pool.Signature `json:"signature"`
	Encoding    []byte         `json:"encoding"` // of the whole report
}

// NewProof lays out a proof that has been verified.
func NewProof(p *pool.Pool, proof *signed.Proof) (*Proof, error) {
	hash, interval, round := proof.When()
	r, err := p.Roster(hash)
	if err != nil {
		return nil, err
	}
	d := &Proof{
		Kind: KindProof, Offence: proof.Offence.String(), Party: proof.Accused(), Interval: interval, Round: round,
		Digest: proof.Digest(), Origin: origin(p, r), Key: proof.Key(p),
	}
	switch proof.Offence {
	case signed.Equivocation:
		d.Headers = []Header{Header(proof.Headers[0]), Header(proof.Headers[1])}
	case signed.Miscomputation:
		d.Headers, d.Evidence = []Header{Header(proof.Told()[0])}, wire.Encode(proof)
	case signed.DoubleReport:
		d.Reports = convert(proof.Reports[:], showReport)
	case signed.Contradiction:
		d.Reports, d.Equivalent = convert(proof.Reports[:1], showReport), wire.Encode(proof.Equivalent)
		if proof.Lines != nil {
			d.Lines = wire.Encode(proof.Lines)
		}
	}
	return d, nil
}

func showReport(rep *signed.Report) Report {
	// Adding zero turns a negative zero into the zero that was signed.
	baseMW := convert(rep.Values.BaseMW[:min(len(rep.Values.BaseMW), maxShown)], func(mw float64) float64 { return mw + 0 })
	return Report{rep.Interval, rep.Region, rep.Round, rep.Incarnation, rep.Answers, baseMW, rep.Digest(), rep.Signature, wire.Encode(rep)}
}

func (d *Proof) proof(p *pool.Pool) (*signed.Proof, error) {
	proof := &signed.Proof{}
	var err error
	switch {
	case d.Offence == signed.Equivocation.String() && len(d.Headers) == 2:
		proof.Offence, proof.Headers = signed.Equivocation, [2]signed.Header{signed.Header(d.Headers[0]), signed.Header(d.Headers[1])}
	case d.Offence == signed.Miscomputation.String():
		err = decode(p, d.Evidence, proof)
	case d.Offence == signed.DoubleReport.String() && len(d.Reports) == 2:
		proof.Offence, proof.Reports = signed.DoubleReport, [2]*signed.Report{{}, {}}
		err = errors.Join(decode(p, d.Reports[0].Encoding, proof.Reports[0]), decode(p, d.Reports[1].Encoding, proof.Reports[1]))
	case d.Offence == signed.Contradiction.String() && len(d.Reports) == 1:
		proof = signed.ProveContradiction(&signed.Report{}, &signed.Equivalent{})
		err = errors.Join(decode(p, d.Reports[0].Encoding, proof.Reports[0]), decode(p, d.Equivalent, proof.Equivalent))
		if d.Lines != nil {
			proof.Lines = new(signed.Lines)
			err = errors.Join(err, decode(p, d.Lines, proof.Lines))
		}
	default:
		return nil, errors.New("it is not a proof: its offence is unknown, or it lacks the statements")
	}
	if err != nil {
		return nil, fmt.Errorf("the evidence is malformed: %w", err)
	}
	return proof, nil
}
