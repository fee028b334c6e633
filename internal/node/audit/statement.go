package audit

import (
	"context"
	"errors"
	"runtime"

	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/statement"
	"tieline.dev/tieline/internal/wire"
)

// Outcome is Get, for the outcome alone. Over the API that is far less to read.
func (s *Source) Outcome(ctx context.Context, interval uint64) (*signed.Outcome, error) {
	if s.client != nil {
		encoding, err := s.client.Encoding(ctx, interval)
		if err != nil {
			return nil, err
		}
		o := new(signed.Outcome)
		return o, errors.Join(wire.Decode(encoding, o), s.follow(s.client, s.client.Version()))
	}
	record, err := s.Get(ctx, interval)
	if err != nil {
		return nil, err
	}
	return &record.Outcome, nil
}

// ForStatement reads the source on every core. Over the API it takes only a region's own excerpts.
func (s *Source) ForStatement() statement.Source {
	src := statement.Source{Pool: s.Pool, Outcome: s.Outcome, Workers: min(runtime.GOMAXPROCS(0)+1, 16)}
	if s.client != nil {
		src.Excerpts = s.excerpts
	}
	return src
}

func (s *Source) excerpts(ctx context.Context, region int, from, to uint64) (excerpts []*document.Excerpt, err error) {
	verified, err := s.client.Excerpts(ctx, region, from, to)
	if err != nil {
		return nil, err
	}
	for _, v := range verified {
		e := new(document.Excerpt)
		if err := wire.Decode(v.Encoding, e); err != nil {
			return nil, err
		}
		excerpts = append(excerpts, e)
	}
	return excerpts, s.follow(s.client, s.client.Version())
}
