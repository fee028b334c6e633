package audit

import (
	"context"
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// Revisions gives an interval's final revision, verified and held against its dispatch, or nil if it has none.
type Revisions func(ctx context.Context, interval uint64) (*signed.Revision, error)

// Revisions are those that the source has now. A folder may lack one that the pool has.
func (s *Source) Revisions(ctx context.Context) (Revisions, error) {
	if s.client == nil {
		keys, _ := s.shelf.Keys()
		return func(ctx context.Context, interval uint64) (*signed.Revision, error) {
			if k, found := signed.FinalKey(keys, interval); found {
				return s.shelved(ctx, k)
			}
			return nil, nil
		}, nil
	}
	all, err := s.client.Revisions(ctx)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, interval uint64) (*signed.Revision, error) {
		final, err := all.Final(ctx, interval)
		if final == nil {
			return nil, err
		}
		v := new(signed.Revision)
		return v, errors.Join(wire.Decode(final.Encoding(), v), s.follow(s.client, s.client.Version()))
	}, nil
}

func (s *Source) shelved(ctx context.Context, k signed.RevisionKey) (*signed.Revision, error) {
	v, err := s.shelf.Get(k)
	if err == nil {
		err = s.Bind(ctx, v)
	}
	if err != nil {
		return nil, fmt.Errorf("revision %s: %w", k.Digest.Short(), err)
	}
	return v, nil
}

// Bind holds a verified revision or draft against the source's dispatch of its interval.
func (s *Source) Bind(ctx context.Context, v *signed.Revision) error {
	first, err := s.Outcome(ctx, v.Interval())
	if err != nil {
		return fmt.Errorf("the first dispatch of interval %d: %w", v.Interval(), err)
	}
	return v.BoundTo(s.Pool(), first)
}

// checkRevisions verifies every one that a folder has, final or not.
func (r *Report) checkRevisions(ctx context.Context, s *Source) {
	if s.shelf == nil {
		return
	}
	keys, _ := s.shelf.Keys()
	for _, k := range keys {
		if k.Interval > s.Last { // a replica that is catching up fetches its revisions beside its ledger
			continue
		}
		if _, err := s.shelved(ctx, k); err == nil {
			r.Revisions++
		} else if len(r.Problems) < maxProblems {
			r.Problems = append(r.Problems, Problem{k.Interval, err.Error()})
		}
	}
}
