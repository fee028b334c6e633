package mirror

import (
	"context"
	"errors"
	"slices"
	"sync"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/outlooks"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/tables"
	"tieline.dev/tieline/internal/sleep"
	"tieline.dev/tieline/internal/wire"
)

// advisor is the mirror's api.Outlooks. It sums up only what it has verified.
type advisor struct{ *Mirror }

// shownAdvice is the newest that the mirror has fetched.
type shownAdvice struct {
	mu     sync.Mutex // held during the fetch, so that many screens cost the line one copy
	coming []*tables.Forecast
}

// Coming never uses the line during an interval's rounds, since an outlook is twelve times a dispatch's size. It then has what it last fetched.
func (m advisor) Coming(committed uint64) ([]*tables.Forecast, error) {
	m.advice.mu.Lock()
	defer m.advice.mu.Unlock()
	if !m.isBusy() {
		list, err := ask(m.Mirror, m.outlookWhileFree)
		if err == nil {
			m.advice.coming = forecastsOf(list)
		} else if !m.isBusy() {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(m.advice.coming), func(f *tables.Forecast) bool { return f.Interval <= committed }), nil
}

func (m advisor) outlookWhileFree(c *client.Client, ctx context.Context) ([]*client.Advice, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for !m.isBusy() && sleep.For(ctx, snapshotEvery) {
		}
		cancel()
	}()
	return c.Outlook(ctx)
}

func (m *Mirror) isBusy() bool { return m.config.Busy != nil && m.config.Busy() }

func (m advisor) After(interval uint64) ([]*tables.Forecast, error) {
	list, err := ask(m.Mirror, func(c *client.Client, ctx context.Context) ([]*client.Advice, error) {
		return c.OutlookAfter(ctx, interval)
	})
	return forecastsOf(list), err
}

func (m advisor) Get(k outlooks.Key) (*signed.Advice, error) {
	found, err := ask(m.Mirror, func(c *client.Client, ctx context.Context) (*client.Advice, error) {
		return c.Advice(ctx, k.After, k.Interval)
	})
	if errors.Is(err, client.ErrUnknown) {
		return nil, outlooks.ErrNotKept
	} else if err != nil {
		return nil, err
	}
	a := new(signed.Advice)
	return a, wire.Decode(found.Encoding(), a)
}

// ask puts a question to the replicas once the line is free.
func ask[T any](m *Mirror, question func(*client.Client, context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(m.ctx, readTimeout)
	defer cancel()
	m.yield(ctx)
	c := m.currentClient()
	answer, err := question(c, ctx)
	if err == nil {
		err = m.follow(c)
	}
	return answer, err
}

func forecastsOf(list []*client.Advice) (all []*tables.Forecast) {
	for _, a := range list {
		all = append(all, &a.Forecast)
	}
	return all
}
