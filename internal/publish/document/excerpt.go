package document

import (
	"errors"
	"fmt"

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
}

// NewExcerpt cuts a region's excerpt out of a whole outcome.
func NewExcerpt(o *signed.Outcome, region int) *Excerpt {
	e := &Excerpt{Outcome: o.Summary()}
	for i, part := range o.Parts {
		if part.Region == region {
			e.Part, e.Path = &part, dispatch.PartsTree(o.Parts).Path(i) // a copy, which keeps no other part in memory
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
	return e, nil
}

func (e *Excerpt) Code(c *wire.Coder) {
	wire.Ref(c, &e.Outcome)
	wire.Optional(c, &e.Part)
	e.Path.Code(c)
}
