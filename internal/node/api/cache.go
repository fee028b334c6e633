package api

import (
	"context"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/publish/document"
)

// A record is a record of the ledger, with its outcome's document.
type record struct {
	*machine.Record
	document []byte
}

// A cache holds the outcomes that everyone asks for. The clients that wait for
// an interval all wake at once, and share one reading of it.
type cache struct {
	mu      sync.Mutex
	entries []*entry // least recently used first
}

type entry struct {
	interval uint64
	load     func() (*record, error)
}

func (c *cache) get(interval uint64, load func() (*record, error)) (*record, error) {
	c.mu.Lock()
	e := &entry{interval, sync.OnceValues(load)}
	if i := slices.IndexFunc(c.entries, func(e *entry) bool { return e.interval == interval }); i >= 0 {
		e = c.entries[i]
		c.entries = slices.Delete(c.entries, i, i+1)
	} else if len(c.entries) == cachedOutcomes {
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	c.entries = append(c.entries, e)
	c.mu.Unlock()

	value, err := e.load()
	if err != nil { // the record may be repaired by the next time
		c.mu.Lock()
		c.entries = slices.DeleteFunc(c.entries, func(other *entry) bool { return other == e })
		c.mu.Unlock()
	}
	return value, err
}

func (s *Server) load(interval uint64) (*record, error) {
	recordValue, err := s.replica.Record(interval)
	if err != nil {
		return nil, err
	}
	doc, err := document.WriteOutcome(s.replica.Pool(), &recordValue.Outcome)
	return &record{recordValue, doc}, err
}

// cached returns an outcome that is in demand.
func (s *Server) cached(interval uint64) (*record, error) {
	return s.recent.get(interval, func() (*record, error) { return s.load(interval) })
}

// outcome returns any committed outcome. History neither displaces the newest
// from the cache, nor takes more than a few cores from the running interval.
// A request that reads many holds one at a time, and queues again for each.
func (s *Server) outcome(ctx context.Context, interval uint64) (*record, error) {
	gate.Release(ctx)
	if latest, _ := s.replica.Committed(); interval+1 >= latest {
		return s.cached(interval)
	}
	return gate.Work(ctx, func() (*record, error) { return s.load(interval) })
}

// record is outcome without the document.
func (s *Server) record(ctx context.Context, interval uint64) (*machine.Record, error) {
	gate.Release(ctx)
	return gate.Work(ctx, func() (*machine.Record, error) { return s.replica.Record(interval) })
}
