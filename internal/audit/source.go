package audit

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/disk"
	"tieline.dev/tieline/internal/document"
	"tieline.dev/tieline/internal/ledger"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/wire"
)

// A Source is a ledger, on a disk or behind the API.
type Source struct {
	// Last is its newest interval. Confirmed says that a majority of replicas
	// knew of none newer, which a ledger by itself can never show.
	Last      uint64
	Confirmed bool

	pool atomic.Pointer[pool.Pool]
	read func(context.Context, uint64) (*protocol.Record, error)
}

// Pool is the source's pool, with the amendments met so far.
func (s *Source) Pool() *pool.Pool { return s.pool.Load() }

// Get returns the verified record of an interval. It is safe for concurrent use.
func (s *Source) Get(ctx context.Context, interval uint64) (*protocol.Record, error) {
	record, err := s.read(ctx, interval)
	if err != nil {
		return nil, err
	}
	if first, last := record.Outcome.Span(); interval < first || last < interval {
		return nil, fmt.Errorf("the outcome of interval %d is in its place", last)
	}
	return record, nil
}

// Folder reads a replica's data folder, or a backup. The replica may be running.
func Folder(p *pool.Pool, dir string) (*Source, error) {
	files, err := disk.OpenReadOnly(dir)
	if err != nil {
		return nil, err
	}
	l, err := ledger.OpenReadOnly(files)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	s := &Source{Last: l.Last(), read: func(_ context.Context, interval uint64) (*protocol.Record, error) {
		stored, err := l.Get(interval)
		if err != nil {
			return nil, err
		}
		record := new(protocol.Record)
		if err := wire.Decode(stored.Data, record); err != nil {
			return nil, fmt.Errorf("the record is malformed: %w", err)
		}
		return record, record.Verify(p)
	}}
	s.pool.Store(p)
	return s, nil
}

// API reads through a client of the pool p. Its records hold no proofs.
func API(ctx context.Context, p *pool.Pool, c *client.Client) (*Source, error) {
	now, err := c.InForce(ctx)
	s := &Source{Confirmed: err == nil}
	if unconfirmed, ok := errors.AsType[*client.UnconfirmedError](err); ok {
		now = unconfirmed.LastKnown
	} else if err != nil {
		return nil, err
	}
	if now.Latest != nil {
		s.Last = now.Latest.Interval
	}
	s.pool.Store(p)
	s.read = func(ctx context.Context, interval uint64) (*protocol.Record, error) {
		o, err := c.Outcome(ctx, interval)
		if err != nil {
			return nil, err
		}
		v, err := document.ReadOutcome(s.Pool(), o.Raw)
		if errors.Is(err, pool.ErrUnknownRoster) { // the client has followed an amendment
			var amended *pool.Pool
			if amended, err = pool.ParseConfirmed(c.Pool(), p.Fingerprint()); err == nil {
				s.pool.Store(amended)
				v, err = document.ReadOutcome(amended, o.Raw)
			}
		}
		if err != nil {
			return nil, err
		}
		return &protocol.Record{Outcome: *v.Outcome}, nil
	}
	return s, nil
}
