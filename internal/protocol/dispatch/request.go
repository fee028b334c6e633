package dispatch

import (
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// Most of what an audit reads is the same for as long as its region is away, or is in the auditor's other replies too. So a request
// says what the auditor has, and the reply leaves that out. The auditor puts it back before any check. A replica needs no
// record of what it has sent, so any of them can answer, and an auditor that has lost everything is simply sent everything.

// An AuditRequest asks a replica for one absent region of a new dispatch, or of the one in force.
type AuditRequest struct {
	Final  pool.Hash // the digest of that dispatch's header
	Saved  bool      // it is in force, so nothing waits for the reply
	Region int
	Show   []int // whose inclusions to send, of the region and its neighbours

	// The agent has the next two from an earlier dispatch, if at all.
	Kept  pool.Hash           // the digest of the region's stand-in
	Known []contingency.Known // the lines and parts of its brief

	Stocked []contingency.Length // what other briefs of this dispatch have shown it

	// Awaits is 0, or a replica that has been asked already. Its copy may be on the way, so this request may be put off.
	Awaits int
	// Withdrawn says that such a copy has come.
	Withdrawn bool
}

// RequestOf asks for all that it takes to audit a region.
func RequestOf(r *pool.Roster, final pool.Hash, region int) *AuditRequest {
	return &AuditRequest{Final: final, Region: region, Show: Surroundings(r, region)}
}

// Shorten returns copies of some requests that one replica is to answer in order. They ask for each inclusion once, and for none that v has.
func (v Neighbourhood) Shorten(requests []*AuditRequest) (short []*AuditRequest) {
	asked := map[int]bool{}
	for _, whole := range requests {
		q := *whole
		q.Show = nil
		for _, near := range whole.Show {
			if v[near] == nil && !asked[near] {
				q.Show, asked[near] = append(q.Show, near), true
			}
		}
		short = append(short, &q)
	}
	return short
}

// An AuditReply answers an AuditRequest. The dispatch's digest and the one before it commit
// to all of it, so it is as good from one replica as from another.
type AuditReply struct {
	Final      pool.Hash
	Region     int
	Interval   uint64 // the oldest that its sender has not committed
	Saved      bool   // as in the request
	Held       *Held  // its stand-in is empty if the agent has kept that
	Inclusions []Inclusion
	Partners   []Inclusion            // as in a Final
	Sharings   []Sharing              // likewise
	Brief      *contingency.Brief     // likewise
	LeftOut    []contingency.Omission // of that brief's lists: see contingency.Brief.Beyond
}

// Answer is the audit reply that an audit request asks for, but for its brief.
func (q *AuditRequest) Answer(r *pool.Roster, interval uint64, held Held, all *Inclusions) *AuditReply {
	if index, _ := r.Index(q.Region); q.Kept == all.whole[index].Leaf.StandIn {
		held.StandIn = model.EmptyStandIn(q.Region).Frozen
	}
	unwanted := func(o Inclusion) bool { return !slices.Contains(q.Show, o.Leaf.Region) }
	return &AuditReply{Final: q.Final, Saved: q.Saved, Region: q.Region, Interval: interval, Held: &held,
		Inclusions: slices.DeleteFunc(all.Around(r, q.Region), unwanted), Partners: all.Partners(r, q.Region), Sharings: all.Sharings(r, q.Region)}
}

// AddBrief ends an answer in a pool with contingencies. It also takes out those inclusions' buses and ties that the agent has in
// the dispatch's skeleton. That may be nil.
func (e *AuditReply) AddBrief(r *pool.Roster, q *AuditRequest, b *contingency.Brief, skeleton []model.Equivalent) {
	e.Brief, e.LeftOut = b.Beyond(q.Known, q.Stocked)
	e.reshape(r, skeleton, func(b, inSkeleton *model.Boundary) {
		if wire.Equal(&model.Boundary{Buses: b.Buses, Ties: b.Ties}, inSkeleton) { // 0 and -0 are equal figures, but have other digests
			b.Buses, b.Ties = nil, nil
		}
	})
}

// On returns a copy of a reply, with the buses and ties that it has left to a skeleton. That is nil in a pool without contingencies.
func (e AuditReply) On(r *pool.Roster, skeleton []model.Equivalent) *AuditReply {
	e.reshape(r, skeleton, func(b, inSkeleton *model.Boundary) {
		if len(b.Buses) == 0 {
			b.Buses, b.Ties = inSkeleton.Buses, inSkeleton.Ties
		}
	})
	return &e
}

// reshape changes copies of a reply's inclusions, given just the buses and ties that a skeleton has of each.
func (e *AuditReply) reshape(r *pool.Roster, skeleton []model.Equivalent, change func(b, inSkeleton *model.Boundary)) {
	e.Inclusions, e.Partners = slices.Clone(e.Inclusions), slices.Clone(e.Partners)
	for _, list := range [][]Inclusion{e.Inclusions, e.Partners} {
		for k := range list {
			if i, member := r.Index(list[k].Leaf.Region); member && i < len(skeleton) {
				change(&list[k].Boundary, &model.Boundary{Buses: skeleton[i].Buses, Ties: skeleton[i].Ties})
			}
		}
	}
}

func (q *AuditRequest) Code(c *wire.Coder) {
	q.Final.Code(c)
	c.Bool(&q.Saved)
	wire.Uint(c, &q.Region)
	wire.Each(c, &q.Show, pool.MaxAgents, wire.Uint[int])
	q.Kept.Code(c)
	wire.List(c, &q.Known, contingency.MaxKnownRegions)
	wire.List(c, &q.Stocked, contingency.MaxLists)
	wire.Uint(c, &q.Awaits)
	c.Bool(&q.Withdrawn)
}

func (e *AuditReply) Code(c *wire.Coder) {
	e.Final.Code(c)
	wire.Uint(c, &e.Region)
	wire.Uint(c, &e.Interval)
	c.Bool(&e.Saved)
	wire.Optional(c, &e.Held)
	if e.Held != nil {
		wire.Optional(c, &e.Held.Basis)
	}
	CodeInclusions(c, &e.Inclusions)
	CodeInclusions(c, &e.Partners)
	wire.List(c, &e.Sharings, pool.MaxAgents)
	wire.Optional(c, &e.Brief)
	wire.List(c, &e.LeftOut, contingency.MaxLists)
}
