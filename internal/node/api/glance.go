package api

import (
	"context"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/publish/document"
)

// Every screen asks for the same newest day, again and again, and each answer needs only a little of each record.
// So a replica keeps those little parts. A mirror keeps what it has read by itself.

// A glance is a record's summary, and as much of the record as names its proofs, which may come later.
type glance struct {
	summary summary
	record  *machine.Record
}

func (s *Server) glanceAt(ctx context.Context, interval uint64) (summary, error) {
	if _, isMirror := s.replica.(Mirror); isMirror {
		record, err := s.record(ctx, interval)
		if err != nil {
			return summary{}, err
		}
		return s.summarise(record), nil
	}
	g, err := s.glances.inTurn(ctx, interval, func() (*glance, error) {
		record, err := s.replica.Record(interval)
		if err != nil {
			return nil, err
		}
		slim := *record
		slim.Outcome = *record.Outcome.Summary()
		return &glance{s.summarise(record), &slim}, nil
	})
	if err != nil {
		return summary{}, err
	}
	return s.withProofs(g.summary, g.record), nil
}

type excerptKey struct {
	region   int
	interval uint64
}

// excerpt keeps only those of the last two days, so that a month's statement does not sweep them away.
func (s *Server) excerpt(ctx context.Context, region int, interval uint64) (*document.Excerpt, error) {
	load := func() (*document.Excerpt, error) {
		record, err := s.replica.Record(interval)
		if err != nil {
			return nil, err
		}
		return document.NewExcerpt(&record.Outcome, region), nil
	}
	if latest, _ := s.replica.Committed(); interval+2*maxSpan > latest {
		return s.excerpted.inTurn(ctx, excerptKey{region, interval}, load)
	}
	gate.Release(ctx)
	return gate.Work(ctx, load)
}

// excerptBytes is roughly the memory that an excerpt takes.
func excerptBytes(e *document.Excerpt) int {
	const besideEntries, perEntry = 2048, 24
	bytes := besideEntries * (1 + len(e.Across))
	if p := e.Part; p != nil {
		out := &p.Outputs
		bytes += perEntry * (len(out.Prices) + len(out.Gens) + len(out.Shortages) + len(out.Surpluses) + len(out.Dead) + 2*len(p.Listing.Sums))
		bytes += perEntry * (len(out.Awards) + len(out.Obligations))
	}
	return bytes
}
