package protocol

import (
	"io"
	"math"
	"slices"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/wire"
)

// An absent region cannot check its own part of a dispatch. The witnesses check it,
// and so do some of the agents, in case the witnesses lie too. Each agent audits a
// few absent regions before it seals, and draws them from its own randomness once
// it holds the dispatch. The digest has by then fixed every figure and who must
// seal, so nothing that the leader chooses has any bearing on who checks what.

// AuditSize is how many of the absent regions an agent audits. try counts the
// dispatches that it has drawn for in this interval, from 1.
//
// Suppose that as many of the agents who are present are dishonest as the pool
// allows. The size is the least at which all the others miss a given region with a
// chance below AuditMiss/try². That shrinks so that a leader gains little by trying
// again and again. There are always more such agents than absent regions, so the
// size has a bound that is the same for every pool: 14 at the first try.
func AuditSize(r *pool.Roster, absent, try int) int {
	n := len(r.Agents)
	honest := max(n-absent-(2*r.Quorum()-n-1), 1)
	share := 1 - math.Pow(AuditMiss/float64(try*try), 1/float64(honest))
	return min(int(math.Ceil(share*float64(absent))), absent)
}

// DrawAudit picks the regions that an agent audits. random must be secure.
func DrawAudit(r *pool.Roster, absent []int, try int, random io.Reader) []int {
	regions, size := slices.Clone(absent), AuditSize(r, len(absent), try)
	for i := range size {
		j := i + int(RandomNumber(random)%uint64(len(regions)-i))
		regions[i], regions[j] = regions[j], regions[i]
	}
	return regions[:size]
}

// AuditTime is how much longer than the others an agent may take over its share of
// the seal, because it may have drawn the largest of these stand-ins.
func AuditTime(r *pool.Roster, standIns []*admm.StandIn) time.Duration {
	var sizes []int
	for _, s := range standIns {
		sizes = append(sizes, len(wire.Append(nil, s)))
	}
	slices.Sort(sizes)
	var total time.Duration
	for _, bytes := range sizes[len(sizes)-AuditSize(r, len(sizes), 1):] {
		total += time.Duration(bytes) * AuditByteTime
	}
	return min(total, TimingOf(r).Objection)
}

// An Inquiry asks a replica for one absent region of a new dispatch.
type Inquiry struct {
	Final  Hash // the digest of that dispatch's header
	Region int
}

// An Exhibit answers an Inquiry. The dispatch's digest and the one before it commit
// to all of it, so it is as good from one replica as from another.
type Exhibit struct {
	Inquiry
	Interval uint64
	Held     Held
	Openings []Opening // of the region and its neighbours
}

// Open checks that the exhibit is what the head commits to, and that its region is
// held as it last signed. It returns the openings by region. The region must be one
// of the head's absent.
func (e *Exhibit) Open(r *pool.Roster, head *Head, g *Holding) (Vicinity, error) {
	opened, err := open(r, head, e.Region, e.Openings)
	if err != nil {
		return nil, err
	}
	return opened, e.Held.Opens(g, opened[e.Region])
}

// Check sees that the stand-in of an exhibit that has passed Open is in balance and
// within its limits, and that the prices around it agree.
func (e *Exhibit) Check(r *pool.Roster, opened Vicinity) error {
	if err := e.Held.StandIn.Validate(); err != nil {
		return err
	}
	return admm.CheckStandIn(&e.Held.StandIn, &opened[e.Region].Boundary, opened.Around(r, e.Region))
}

func (q *Inquiry) Code(c *wire.Coder) {
	q.Final.Code(c)
	wire.Uint(c, &q.Region)
}

func (e *Exhibit) Code(c *wire.Coder) {
	e.Inquiry.Code(c)
	wire.Uint(c, &e.Interval)
	e.Held.Code(c)
	wire.List(c, &e.Openings, pool.MaxAgents)
}
