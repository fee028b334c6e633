package document

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// An Excerpt is an outcome with only one region's part. It verifies by itself, so
// a week of one region's prices can be checked without a week of whole dispatches.
type Excerpt struct {
	Outcome *signed.Outcome // a summary
	// Part is nil in a refusal, and if the region was not then in the pool.
	Part *dispatch.Part
	Path dispatch.Path // from the part to the dispatch's digest
	// Across has each neighbour of a lower number with which the part has an exchange, since those list the ties.
	Across []Across
}

// An Across shows a neighbour's exchanges in the same dispatch.
type Across struct {
	Leaf      dispatch.Leaf
	Exchanges model.Exchanges
	Path      dispatch.Path

	past *past.Across // see past.go
}

func (a *Across) Code(c *wire.Coder) {
	a.Leaf.Code(c)
	a.Exchanges.Code(c)
	a.Path.Code(c)
}

// listers are the regions that an excerpt's Across must have.
func listers(part *dispatch.Part) (regions []int) {
	if part == nil || part.IsFormat1or2() {
		return nil
	}
	for _, x := range part.Exchanges {
		if x.Neighbour < part.Region {
			regions = append(regions, x.Neighbour)
		}
	}
	return regions
}

// NewExcerpt cuts a region's excerpt out of a whole outcome.
func NewExcerpt(o *signed.Outcome, region int) *Excerpt {
	e := &Excerpt{Outcome: o.Summary()}
	at := slices.IndexFunc(o.Parts, func(part dispatch.Part) bool { return part.Region == region })
	if at < 0 {
		return e
	}
	tree := dispatch.PartsTree(o.Parts)
	e.Part, e.Path = new(o.Parts[at]), tree.Path(at) // a copy, which keeps no other part in memory
	lower := listers(e.Part)
	for i := range o.Parts {
		part := &o.Parts[i]
		switch old, isOld := part.Past().(*past.Part3); {
		case !slices.Contains(lower, part.Region):
		case isOld:
			e.Across = append(e.Across, pastAcross(old.Across(), tree.Path(i)))
		default:
			e.Across = append(e.Across, Across{Leaf: part.Leaf(), Exchanges: part.Exchanges, Path: tree.Path(i)})
		}
	}
	return e
}

// ReadExcerpt verifies the encoding of a region's excerpt.
func ReadExcerpt(p *pool.Pool, region int, encoding []byte) (*Excerpt, error) {
	e := new(Excerpt)
	if err := decode(p, encoding, e); err != nil {
		return nil, err
	}
	if err := e.Outcome.VerifySummary(p); err != nil {
		return nil, err
	}
	roster, _ := e.Outcome.Roster(p)
	_, member := roster.Index(region)
	switch due := member && e.Outcome.Saved(); {
	case len(e.Outcome.Parts) > 0, !due && (e.Part != nil || len(e.Path) > 0):
		return nil, errors.New("it holds more than an excerpt")
	case due && (e.Part == nil || e.Part.Region != region || !e.Part.Leaf().In(roster, e.Outcome.Head, e.Path)):
		return nil, fmt.Errorf("it lacks region %d's part of interval %d", region, e.Outcome.Last())
	}
	shows := func(a Across, neighbour int) bool {
		listed := a.past != nil || a.Leaf.Exchanges == dispatch.ExchangesDigest(a.Exchanges) // an old one is compared as it is read
		return a.Leaf.Region == neighbour && listed && a.Leaf.In(roster, e.Outcome.Head, a.Path)
	}
	if !slices.EqualFunc(e.Across, listers(e.Part), shows) {
		return nil, fmt.Errorf("it lacks region %d's ties in interval %d", region, e.Outcome.Last())
	}
	return e, nil
}

func (e *Excerpt) Code(c *wire.Coder) {
	wire.Ref(c, &e.Outcome)
	wire.Optional(c, &e.Part)
	e.Path.Code(c)
	switch {
	case len(listers(e.Part)) == 0:
	case e.Part.IsPast():
		wire.Each(c, &e.Across, pool.MaxAgents, codePastAcross)
	default:
		wire.List(c, &e.Across, pool.MaxAgents)
	}
}
