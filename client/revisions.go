package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/statement"
	"tieline.dev/tieline/internal/wire"
)

// A Revision has the figures on which the operators have agreed to settle an interval, in place of its dispatch's.
// With no Consents it is a draft, and binds nobody. It has been verified, and held against that dispatch.
type Revision struct {
	Interval uint64
	Digest   string // what the consents sign
	First    string // the digest of the dispatch
	Region   int    // whose inputs were corrected
	Reason   string
	Consents []int // the regions that have given one

	pool   *pool.Pool
	signed *signed.Revision
}

// Buses has the price at each, by region and then by number.
func (v *Revision) Buses() []Bus { return busesOf(&v.signed.Outcome) }

// Document is the revision as the API serves it; 'tieline verify' accepts it together with the first dispatch.
func (v *Revision) Document() ([]byte, error) { return document.WriteRevision(v.pool, v.signed) }

// Encoding is its binary form.
func (v *Revision) Encoding() []byte { return wire.Encode(v.signed) }

// bind holds a verified revision or draft against its first dispatch.
func (c *Client) bind(ctx context.Context, v *signed.Revision) (*Revision, error) {
	first, err := c.encoded(ctx, v.Interval())
	if err != nil {
		return nil, fmt.Errorf("the first dispatch of interval %d: %w", v.Interval(), err)
	}
	p, correction := c.pool.Load(), &v.Correction
	if err := v.BoundTo(p, first.outcome); err != nil {
		return nil, err
	}
	consents := convert(v.Consents, func(c pool.Consent) int { return c.Region })
	return &Revision{v.Interval(), v.Digest().String(), correction.First.Dispatch.String(), correction.Region, correction.Reason, consents, p, v}, nil
}

// VerifyRevision checks the document of a revision. It fetches the first dispatch.
func (c *Client) VerifyRevision(ctx context.Context, raw []byte) (*Revision, error) {
	v, err := document.ReadRevision(c.pool.Load(), raw)
	if err != nil {
		return nil, err
	}
	return c.bind(ctx, v)
}

// Revisions are those that the pool had saved at one moment. They are safe for concurrent use.
type Revisions struct {
	client *Client

	mu    sync.Mutex
	lists []*revisionList // of the replicas that have shown all that they were asked for
}

// A revisionList is one replica's word on what it has.
type revisionList struct {
	from replica
	keys []signed.RevisionKey // rising
}

const (
	// revisionsGrace is long, so that an honest replica's list is at hand if a liar's has to be dropped.
	revisionsGrace = 2 * time.Second
	// mostRevisions bounds a liar's list. It is one for every interval of ten years.
	mostRevisions = 1 << 20
)

// Revisions asks which the pool has. It hears a majority of the replicas, since each revision is saved on one.
func (c *Client) Revisions(ctx context.Context) (*Revisions, error) {
	if c.pool.Load().Current().IsPast() {
		if err := c.Refresh(ctx); err != nil || c.pool.Load().Current().IsPast() {
			return &Revisions{client: c}, err
		}
	}
	lists, err := gather(ctx, c, c.replicas(), revisionsGrace, c.listRevisions)
	if err != nil {
		return nil, fmt.Errorf("cannot tell which intervals are revised: %w", err)
	}
	return &Revisions{client: c, lists: lists}, nil
}

func (c *Client) listRevisions(ctx context.Context, r replica) (*revisionList, error) {
	list := &revisionList{from: r}
	for last := (signed.RevisionKey{}); len(list.keys) < mostRevisions; {
		body, _, err := c.do(ctx, r, request{path: "/v1/revisions?after=" + last.String()})
		if err != nil {
			return nil, err
		}
		var page struct {
			Revisions []signed.RevisionKey `json:"revisions"`
		}
		if err := document.Parse(body, maxListValues, &page); err != nil {
			return nil, err
		}
		for _, k := range page.Revisions {
			if k.Compare(last) <= 0 {
				return nil, errors.New("its list of revisions is out of order")
			}
			list.keys, last = append(list.keys, k), k
		}
		if len(page.Revisions) < limits.RevisionsListed {
			return list, nil
		}
	}
	return nil, errTooLong
}

// Final returns the revision that an interval is settled on, or nil if it has none. Of several, that is the one solved last.
func (rs *Revisions) Final(ctx context.Context, interval uint64) (*Revision, error) {
	var failures []error
	for {
		list, k := rs.highest(interval)
		if list == nil {
			return nil, nil
		}
		v, err := rs.client.fetchRevision(ctx, list.from, k)
		if err == nil {
			return rs.client.bind(ctx, v)
		}
		// The replica may be a liar, or the only one of those heard that has the revision. So its word no longer counts.
		failures = append(failures, fmt.Errorf("%s lists a revision of interval %d, and does not show it: %w", list.from.url, interval, err))
		if !rs.drop(list) {
			return nil, tooFew(failures)
		}
	}
}

// highest finds the highest key that any list has for an interval.
func (rs *Revisions) highest(interval uint64) (from *revisionList, highest signed.RevisionKey) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, list := range rs.lists {
		if k, found := signed.FinalKey(list.keys, interval); found && k.Compare(highest) > 0 {
			from, highest = list, k
		}
	}
	return from, highest
}

// drop takes a list out, unless too few would be left.
func (rs *Revisions) drop(list *revisionList) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rest := slices.DeleteFunc(slices.Clone(rs.lists), func(l *revisionList) bool { return l == list })
	if len(rest) < rs.client.enough() {
		return false
	}
	rs.lists = rest
	return true
}

func (c *Client) fetchRevision(ctx context.Context, r replica, k signed.RevisionKey) (*signed.Revision, error) {
	encoding, _, err := c.do(ctx, r, request{path: "/v1/revisions/" + k.String(), binary: new(bool)})
	if err != nil {
		return nil, err
	}
	return verified(ctx, c, r, func(p *pool.Pool) (*signed.Revision, error) { return signed.ReadRevision(p, k, encoding) })
}

// A RevisedStatement has each line's first figures, its final ones, and the difference.
type RevisedStatement = statement.Revised

// RevisedStatement is Statement, with each interval's final revision in the place of its dispatch.
func (c *Client) RevisedStatement(ctx context.Context, region int, from, to uint64) (*RevisedStatement, error) {
	src, err := c.statementSource(ctx, region)
	if err != nil {
		return nil, err
	}
	all, err := c.Revisions(ctx)
	if err != nil {
		return nil, err
	}
	src.Revision = func(ctx context.Context, interval uint64) (*signed.Revision, error) {
		v, err := all.Final(ctx, interval)
		if v == nil {
			return nil, err
		}
		return v.signed, nil
	}
	return statement.MakeRevised(ctx, src, region, from, to)
}
