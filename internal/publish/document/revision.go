package document

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A revision is the document of one, or of a draft, which has no consents. Its figures are wrapped as advice's are.
type revision struct {
	Kind       string            `json:"kind"`
	Digest     pool.Hash         `json:"digest"`
	Correction signed.Correction `json:"correction"`
	After      pool.Base         `json:"after"`
	Consents   []pool.Consent    `json:"consents,omitempty"`
	Figures    json.RawMessage   `json:"figures,omitempty"`
}

// kindRerun is that of the figures of either.
const kindRerun = "rerun"

func wrapRevision(v *signed.Revision, figures []byte) []byte {
	doc := revision{Kind: KindRevision, Digest: v.Digest(), Correction: v.Correction, After: v.After, Consents: v.Consents}
	if len(v.Consents) == 0 {
		doc.Kind = KindDraft
	}
	around, _ := json.Marshal(doc) // it has only text, hashes and whole numbers
	return slices.Concat(around[:len(around)-1], []byte(`,"figures":`), figures, []byte("}"))
}

// WriteRevision returns the document of a revision or, if it has no consents, of a draft. It is on one line.
func WriteRevision(p *pool.Pool, v *signed.Revision) ([]byte, error) {
	under, err := v.Under(p)
	if err != nil {
		return nil, err
	}
	figures, err := write(figuresOfKind(kindRerun)(under, &v.Outcome))
	return wrapRevision(v, figures), err
}

// ReadRevision verifies the document of a revision, as far as that can be done without its first dispatch.
func ReadRevision(p *pool.Pool, data []byte) (*signed.Revision, error) {
	v, err := readRerun(p, data, KindRevision)
	if err != nil {
		return nil, err
	}
	if err := v.Verify(p); err != nil {
		return nil, err
	}
	return v, nil
}

// ReadDraft does the same for a draft, which binds nobody.
func ReadDraft(p *pool.Pool, data []byte) (*signed.Revision, error) {
	return readRerun(p, data, KindDraft)
}

func readRerun(p *pool.Pool, data []byte, kind string) (*signed.Revision, error) {
	var claimed revision
	if err := Parse(data, maxValues(p)+4*pool.MaxAgents+signed.MaxCorrectionReason, &claimed); err != nil {
		return nil, err
	}
	if claimed.Kind == KindDraft && kind == KindRevision {
		return nil, errors.New("it is a draft, which binds nobody until it has the operators' consents")
	}
	if claimed.Kind != kind || claimed.Figures == nil {
		return nil, fmt.Errorf("it is not a %s with its correction and its figures", kind)
	}
	if err := claimed.Correction.Verify(p); err != nil { // or else an altered one would only seem to be of another pool
		return nil, err
	}
	var inner struct{ Absent []int }
	if err := unmarshal(claimed.Figures, &inner); err != nil {
		return nil, err
	}
	terms, err := claimed.Correction.Terms(claimed.After, inner.Absent)
	if err != nil {
		return nil, err
	}
	under, err := p.Rerun(terms)
	if err != nil {
		return nil, err
	}
	o, _, err := read(under, claimed.Figures, (*Dispatch).outcome, figuresOfKind(kindRerun))
	if err != nil {
		return nil, err
	}
	v := &signed.Revision{Rerun: signed.Rerun{Correction: claimed.Correction, After: claimed.After, Outcome: *o}, Consents: claimed.Consents}
	if err := v.Rerun.Verify(p); err != nil {
		return nil, err
	}
	if err := same(data, wrapRevision(v, claimed.Figures)); err != nil {
		return nil, err
	}
	return v, nil
}
