package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/tables"
	"tieline.dev/tieline/internal/wire"
)

// ErrNoOutlook means that the pool has never asked for advisory intervals.
var ErrNoOutlook = errors.New("the pool has no outlook; 'tieline pool propose --outlook 12' drafts the amendment")

// A Forecast sums up an [Advice]: its load, prices and shortages, for the pool and by region.
type Forecast = tables.Forecast

// An Advice is an advisory dispatch: what the pool expects of an interval to come. It has been verified, but binds
// nobody, and no price in it is ever paid. Callers may share one, and must not change it.
type Advice struct {
	Forecast

	pool   *pool.Pool
	signed *signed.Advice
}

// Opens is when its interval begins.
func (a *Advice) Opens() time.Time { return time.UnixMilli(a.OpensMs) }

// Buses has the price that is expected at each, by region and then by number.
func (a *Advice) Buses() []Bus { return busesOf(&a.signed.Outcome) }

func busesOf(o *signed.Outcome) (all []Bus) {
	for i := range o.Parts {
		part := &o.Parts[i]
		for _, b := range part.Outputs.Prices {
			split, _ := part.Outputs.PartsAt(b.Bus)
			status := part.StatusOf(b.Bus, o.Last())
			all = append(all, Bus{b.Bus, b.LMP, part.Region, status.Status, status.PricedAs, split.Energy, split.Loss})
		}
	}
	return all
}

// AdvisedMW has what each of a region's generators is expected to produce. These are not set points.
func (a *Advice) AdvisedMW(region int) map[int]float64 {
	mw := map[int]float64{}
	for _, part := range a.signed.Outcome.Parts {
		for _, g := range part.Outputs.Gens {
			if part.Region == region {
				mw[g.Gen] = g.MW
			}
		}
	}
	return mw
}

// Violations are the limits that are expected to give way.
func (a *Advice) Violations() []Violation {
	advisory, _ := a.signed.Under(a.pool) // it was verified under that
	return convert(a.signed.Outcome.Violations(advisory), func(v dispatch.Violation) Violation { return Violation(v) })
}

// Document is the advice as the API serves it; 'tieline verify --advisory' accepts it.
func (a *Advice) Document() ([]byte, error) { return document.WriteAdvice(a.pool, a.signed) }

// Encoding is its binary form.
func (a *Advice) Encoding() []byte { return wire.Encode(a.signed) }

func newAdvice(p *pool.Pool, a *signed.Advice) (*Advice, error) {
	f, err := tables.ForecastOf(p, a)
	if err != nil {
		return nil, err
	}
	return &Advice{*f, p, a}, nil
}

// VerifyAdvice checks the document of an advisory dispatch, offline. [Client.Verify] rejects one.
func (c *Client) VerifyAdvice(raw []byte) (*Advice, error) {
	p := c.pool.Load()
	a, err := document.ReadAdvice(p, raw)
	if err != nil {
		return nil, err
	}
	return newAdvice(p, a)
}

// Advice returns what the outlook after one interval said of another, or ErrUnknown. Replicas keep that for a day.
func (c *Client) Advice(ctx context.Context, after, interval uint64) (*Advice, error) {
	if after == 0 || interval <= after {
		return nil, fmt.Errorf("no outlook after interval %d has interval %d", after, interval)
	}
	k := tables.AdviceKey{After: after, Interval: interval}
	if held := c.outlook.Load(); held != nil {
		if at := slices.IndexFunc(*held, func(a *Advice) bool { return a.AdviceKey == k }); at >= 0 {
			return (*held)[at], nil
		}
	}
	return first(ctx, c, adviceHedge, func(ctx context.Context, r replica) (*Advice, error) { return c.fetchAdvice(ctx, r, k) })
}

// adviceHedge is long, since a second copy of twelve dispatches would cost a thin line more than the wait.
const adviceHedge = 2 * time.Second

func (c *Client) fetchAdvice(ctx context.Context, r replica, k tables.AdviceKey) (*Advice, error) {
	path := fmt.Sprintf("/v1/outlook/intervals/%d?after=%d", k.Interval, k.After)
	encoding, _, err := c.do(ctx, r, request{path: path, binary: new(bool)})
	if code(err) == "unknown" || code(err) == "no_outlook" {
		return nil, ErrUnknown
	} else if err != nil {
		return nil, err
	}
	return verified(ctx, c, r, func(p *pool.Pool) (*Advice, error) {
		a := new(signed.Advice)
		if err := wire.Decode(encoding, a); err != nil {
			return nil, err
		}
		if err := a.Verify(p); err != nil {
			return nil, err
		}
		if got := tables.KeyOf(a); got != k {
			return nil, fmt.Errorf("it sent interval %d after %d, for %d after %d", got.Interval, got.After, k.Interval, k.After)
		}
		return newAdvice(p, a)
	})
}

// Outlook returns the newest advice for each interval to come, in order. The last few may be from an earlier outlook
// than the first, or be missing: see their After. One that the newest outlook has refused is missing.
// It fetches only what the last call did not return.
func (c *Client) Outlook(ctx context.Context) ([]*Advice, error) {
	lists, err := c.listAdvice(ctx, "")
	if err != nil {
		return nil, err
	}
	passed := c.passed(ctx, lists)
	found, err := c.fetchListed(ctx, lists, func(k tables.AdviceKey) bool {
		return k.After <= passed && passed < k.Interval && !c.refusedSince(k, lists)
	})
	if err != nil {
		return nil, err
	}
	c.outlook.Store(new(slices.Clone(found)))
	return found, nil
}

// refusedSince reports whether a later outlook has found no dispatch for some advice's interval. No signature
// shows that, so it takes a majority's word.
func (c *Client) refusedSince(k tables.AdviceKey, lists []adviceList) bool {
	saying := 0
	for _, list := range lists {
		if slices.ContainsFunc(list.Refused, func(r tables.AdviceKey) bool { return r.Interval == k.Interval && r.After > k.After }) {
			saying++
		}
	}
	return saying >= c.enough()
}

// passed is the newest interval that is committed, of those that the lists speak of. One replica may lag, or lie in
// either direction. So any claim but the lowest counts only with that interval's outcome.
func (c *Client) passed(ctx context.Context, lists []adviceList) uint64 {
	var claims []uint64
	for _, list := range lists {
		for _, k := range list.Advisory {
			list.Committed = max(list.Committed, k.After) // an outlook's base is saved
		}
		claims = append(claims, list.Committed)
	}
	slices.Sort(claims)
	passed := max(c.seen(), claims[0])
	for _, claim := range slices.Backward(claims) {
		if claim > passed {
			if _, err := c.Committed(ctx, claim); err == nil {
				passed = claim
			}
		}
	}
	return passed
}

// OutlookAfter returns the outlook that followed one interval, as far as it was solved. That may be no way at all.
func (c *Client) OutlookAfter(ctx context.Context, interval uint64) ([]*Advice, error) {
	if interval == 0 {
		return nil, errIntervalZero
	}
	lists, err := c.listAdvice(ctx, fmt.Sprintf("?after=%d", interval))
	if err != nil {
		return nil, err
	}
	return c.fetchListed(ctx, lists, func(k tables.AdviceKey) bool { return k.After == interval })
}

// An adviceList is one replica's word on what it has.
type adviceList struct {
	Committed uint64             `json:"committed"`
	Advisory  []tables.AdviceKey `json:"advisory"`
	Refused   []tables.AdviceKey `json:"refused"`

	none bool // it says that the pool has no outlook
}

// listAdvice hears a majority, so that no one replica can hide an outlook.
func (c *Client) listAdvice(ctx context.Context, query string) ([]adviceList, error) {
	lists, err := gather(ctx, c, c.replicas(), stragglerGrace, func(ctx context.Context, r replica) (list adviceList, err error) {
		body, _, err := c.do(ctx, r, request{path: "/v1/outlook" + query})
		if code(err) == "no_outlook" {
			return adviceList{none: true}, nil
		} else if err != nil {
			return list, err
		}
		if err := document.Parse(body, maxListValues, &list); err != nil {
			return list, err
		}
		if len(list.Advisory)+len(list.Refused) > pool.MaxOutlook {
			return list, errors.New("it lists more intervals than an outlook has")
		}
		return list, nil
	})
	if err != nil {
		return nil, err
	}
	lists = slices.DeleteFunc(lists, func(l adviceList) bool { return l.none })
	if len(lists) == 0 {
		return nil, ErrNoOutlook
	}
	return lists, nil
}

// fetchListed has, for each interval, the newest of the wanted advice that some replica can show. One that lists
// what it cannot show costs the client a question, and no answer.
func (c *Client) fetchListed(ctx context.Context, lists []adviceList, wanted func(tables.AdviceKey) bool) (found []*Advice, err error) {
	var keys []tables.AdviceKey
	for _, list := range lists {
		keys = append(keys, list.Advisory...)
	}
	keys = slices.DeleteFunc(keys, func(k tables.AdviceKey) bool {
		return !wanted(k) || k.After == 0 || k.Interval <= k.After || k.Interval-k.After > pool.MaxOutlook
	})
	for len(keys) > 0 {
		const atOnce = 4
		newest := tables.Newest(keys, 0)
		got := make([]*Advice, len(newest))
		err := parallel.Each(len(newest), atOnce, func(i int) (err error) {
			got[i], err = c.Advice(ctx, newest[i].After, newest[i].Interval)
			if errors.Is(err, ErrUnknown) {
				return nil
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		for i, tried := range newest {
			keys = slices.DeleteFunc(keys, func(k tables.AdviceKey) bool { return k == tried || got[i] != nil && k.Interval == tried.Interval })
		}
		found = append(found, slices.DeleteFunc(got, func(a *Advice) bool { return a == nil })...)
	}
	slices.SortFunc(found, func(a, b *Advice) int { return cmp.Compare(a.Interval, b.Interval) })
	return found, nil
}
