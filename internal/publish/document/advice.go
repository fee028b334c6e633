package document

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// An advisory is the document of an advisory dispatch. Its figures have the form of a Dispatch, but are one level down and of
// another kind, so that a program which looks for set points finds none, even if it checks nothing.
type advisory struct {
	Kind    string          `json:"kind"`
	Base    pool.Base       `json:"base"`
	Figures json.RawMessage `json:"figures"`
}

// figuresOfKind is NewDispatch for a second run.
func figuresOfKind(kind string) func(*pool.Pool, *signed.Outcome) (*Dispatch, error) {
	return func(second *pool.Pool, o *signed.Outcome) (*Dispatch, error) {
		d, err := NewDispatch(second, o)
		if err == nil {
			d.Kind = kind
		}
		return d, err
	}
}

// wrap spares the figures a second parse.
func wrap(base pool.Base, figures []byte) []byte {
	named, _ := json.Marshal(base) // it has only hashes and a number
	return slices.Concat(fmt.Appendf(nil, `{"kind":%q,"base":%s,"figures":`, KindAdvisory, named), figures, []byte("}"))
}

// WriteAdvice returns the document of an advisory dispatch, on one line.
func WriteAdvice(p *pool.Pool, a *signed.Advice) ([]byte, error) {
	under, err := a.Under(p)
	if err != nil {
		return nil, err
	}
	figures, err := write(figuresOfKind(KindAdvisory)(under, &a.Outcome))
	return wrap(a.Base, figures), err
}

// ReadAdvice verifies the document of an advisory dispatch.
func ReadAdvice(p *pool.Pool, data []byte) (*signed.Advice, error) {
	var claimed advisory
	if err := Parse(data, maxValues(p), &claimed); err != nil {
		return nil, err
	}
	if claimed.Kind != KindAdvisory || claimed.Figures == nil {
		return nil, errors.New("it is not an advisory dispatch with its base and its figures")
	}
	under, err := p.Advisory(claimed.Base)
	if err != nil {
		return nil, err
	}
	o, _, err := read(under, claimed.Figures, (*Dispatch).outcome, figuresOfKind(KindAdvisory))
	if err != nil {
		return nil, err
	}
	a := &signed.Advice{Base: claimed.Base, Outcome: *o}
	if _, err := a.Under(p); err != nil {
		return nil, err
	}
	if err := same(data, wrap(a.Base, claimed.Figures)); err != nil {
		return nil, err
	}
	return a, nil
}
