package referee

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// saving checks promise 1: a dispatch counts as saved only when all its agents
// have sealed it and a majority holds it durably, and it is then kept for ever.
type saving struct {
	stored   table[hash, pool.Party] // receipts whose signer's disk was inspected
	recorded table[hash, pool.Party] // and records likewise
	verified map[hash]bool
}

func newSaving() *saving {
	return &saving{table[hash, pool.Party]{}, table[hash, pool.Party]{}, map[hash]bool{}}
}

func (c *saving) check(f *facts, observation any) error {
	if said, ok := observation.(Said); ok && said.From.IsReplica() {
		for _, o := range f.vouchedFor(said) {
			if err := c.checkReceipt(f, said.From, o); err != nil {
				return err
			}
		}
	}
	if ended, ok := observation.(Ended); ok {
		return c.checkKept(f, ended)
	}
	o := f.calledCommitted(observation)
	if served, ok := observation.(Served); ok && o != nil && c.recorded.add(o.Digest(), served.Replica) && !f.Durable(served.Replica, wire.Encode(served.Record)) {
		return fmt.Errorf("%s serves interval %d before it is on its disk", served.Replica, o.Last())
	}
	if o == nil || !o.Saved() {
		return nil
	}
	if served, ok := observation.(Served); ok {
		if dispatch.PartsTree(o.Parts).Root() != o.Head.Parts {
			return fmt.Errorf("%s serves interval %d with outputs that its digest does not cover", served.Replica, o.Last())
		}
		if err := c.checkReceipt(f, served.Replica, o); err != nil {
			return err
		}
	}
	return c.checkSaved(f, o)
}

// checkReceipt inspects a replica's disk as its receipt first comes to light.
func (c *saving) checkReceipt(f *facts, replica pool.Party, o *signed.Outcome) error {
	if !o.Saved() || !o.HasReceipt(replica.ID) || !c.stored.add(o.Digest(), replica) {
		return nil
	}
	parts := f.parts[o.Head.Parts]
	content := pool.Fields(func(c *wire.Coder) { wire.List(c, &parts, len(parts)) })
	if !f.Durable(replica, wire.Encode(content)) || !f.Durable(replica, o.Seal[:]) {
		return fmt.Errorf("%s gave a receipt for interval %d before the sealed dispatch was on its disk", replica, o.Last())
	}
	return nil
}

func (c *saving) checkSaved(f *facts, o *signed.Outcome) error {
	digest, roster := o.Digest(), f.roster(o.Head.Roster)
	receipts := map[pool.Party]bool{}
	for _, rc := range o.Receipts {
		receipts[pool.Replica(rc.Replica)] = c.stored[digest][pool.Replica(rc.Replica)]
	}
	switch {
	case 2*len(receipts) <= len(roster.Replicas) || !f.majority(roster, receipts):
		return fmt.Errorf("interval %d is called saved before a majority holds it", o.Last())
	case c.verified[digest]:
		return nil
	case !f.sealable(digest):
		return fmt.Errorf("interval %d is called saved, but an agent that it covers never sealed it", o.Last())
	}
	c.verified[digest] = true
	var keys []musig.PublicKey
	for _, m := range roster.Agents {
		if !slices.Contains(o.Head.Absent, m.Party.ID) {
			keys = append(keys, musig.PublicKey(m.Keys.Seal))
		}
	}
	group, err := musig.NewGroup(keys)
	if err != nil {
		return err
	}
	if key := group.Key(); !ed25519.Verify(key[:], digest[:], o.Seal[:]) {
		return fmt.Errorf("the seal of interval %d is not an Ed25519 signature by its agents", o.Last())
	}
	return nil
}

func (c *saving) checkKept(f *facts, ended Ended) error {
	for _, m := range f.Pool().Current().Replicas {
		records, running := ended.Ledgers[m.Party]
		for n := uint64(1); n <= f.committed && running && f.honest(m.Party); n++ {
			saved := f.history[n]
			kept := func(r *machine.Record) bool { return r.Outcome.Digest() == saved.Digest() }
			if saved != nil && saved.Saved() && !slices.ContainsFunc(records, kept) {
				return fmt.Errorf("%s has lost the dispatch of interval %d", m.Party, n)
			}
		}
	}
	return nil
}

// refusing checks promise 4: what is not sealed in time is refused, and the
// last saved dispatch stays in force.
type refusing struct {
	opened map[pool.Party]time.Time // by the agent's clock
	obeyed map[pool.Party]uint64    // since the agent started
}

func newRefusing() *refusing { return &refusing{map[pool.Party]time.Time{}, map[pool.Party]uint64{}} }

func (c *refusing) check(f *facts, observation any) error {
	if logged, ok := loggedHonestly(f, observation, machine.Opened); ok {
		c.opened[logged.Party] = logged.Clock
	}
	if said, share, ok := saidHonestly[*message.Share](f, observation); ok && f.news.sealed {
		return c.checkInTime(f, said, &share.Header)
	}
	if started, ok := observation.(Started); ok {
		delete(c.obeyed, started.Party)
	}
	if o := f.calledCommitted(observation); o != nil && !f.overrun() {
		if err := checkChain(f, o); err != nil {
			return err
		}
	}
	if o, ok := observation.(Obeyed); ok && f.honest(o.Agent) {
		return c.checkObeyed(f, o)
	}
	return nil
}

func (c *refusing) checkInTime(f *facts, sealed Said, h *signed.Header) error {
	settings, opened := f.roster(h.Roster).Settings, c.opened[sealed.From]
	if settings.PeriodMs > 0 {
		opened = time.UnixMilli(settings.StartMs + int64(h.Interval-1)*settings.PeriodMs)
	}
	if age := sealed.Clock.Sub(opened); age.Milliseconds() > settings.DeadlineMs {
		return fmt.Errorf("%s sealed interval %d after %v, past the deadline", sealed.From, h.Interval, age)
	}
	return nil
}

// checkChain sees that an outcome names the last dispatch saved before it.
func checkChain(f *facts, o *signed.Outcome) error {
	first, _ := o.Span()
	if first > 1 && f.history[first-1] == nil {
		return fmt.Errorf("interval %d is committed before interval %d", first, first-1)
	}
	inForce, previous := f.history[first-1].InForce()
	if o.Previous() != previous || !o.Saved() && o.Refusal.InForce != inForce {
		return fmt.Errorf("the outcome of interval %d does not follow the dispatch of interval %d", first, inForce)
	}
	return nil
}

func (c *refusing) checkObeyed(f *facts, o Obeyed) error {
	inForce, digest := o.Decision.Latest.InForce()
	if inForce < c.obeyed[o.Agent] {
		return fmt.Errorf("%s went back from the dispatch of interval %d to that of %d", o.Agent, c.obeyed[o.Agent], inForce)
	}
	c.obeyed[o.Agent] = inForce
	if o.Decision.Part == nil {
		// Only a region that has joined since that dispatch has no part in it.
		parts := f.partsOf(digest)
		if inForce > 0 && (len(parts) == 0 || slices.ContainsFunc(parts, func(p dispatch.Part) bool { return p.Region == o.Agent.ID })) {
			return errors.New(o.Agent.String() + " has no set points although a dispatch is in force")
		}
		return nil
	}
	if !slices.ContainsFunc(f.partsOf(digest), func(p dispatch.Part) bool { return p.Region == o.Agent.ID && p.Leaf() == o.Decision.Part.Leaf() }) {
		return fmt.Errorf("%s follows set points that are not those of interval %d", o.Agent, inForce)
	}
	return nil
}
