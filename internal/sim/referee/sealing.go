package referee

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/musig"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// oneOutcome checks that nobody, holding every signature ever sent and the
// keys of all dishonest parties, can show two outcomes for one interval.
type oneOutcome struct {
	dispatches []hash // of which some honest agent has given a seal share
	refusals   []*protocol.Refusal
	wordings   map[uint64]protocol.Refusal // as first called settled
}

func newOneOutcome() *oneOutcome { return &oneOutcome{wordings: map[uint64]protocol.Refusal{}} }

func (c *oneOutcome) check(f *facts, observation any) error {
	_, share, changed := saidHonestly[*protocol.SealShare](f, observation)
	if changed && !slices.Contains(c.dispatches, share.Dispatch) {
		c.dispatches = append(c.dispatches, share.Dispatch)
	}
	for _, o := range f.vouchedFor(observation) {
		changed = true
		if !o.Saved() && !slices.ContainsFunc(c.refusals, func(r *protocol.Refusal) bool { return *r == *o.Refusal }) {
			c.refusals = append(c.refusals, o.Refusal)
		}
	}
	if _, _, pledged := saidHonestly[*protocol.Pledge](f, observation); !changed && !pledged {
		return nil
	}
	if o := f.calledSettled(observation); o != nil && !o.Saved() && !(refusable(f, o.Refusal) && showsRefusal(f, o)) {
		return fmt.Errorf("interval %d is called refused without the pledges or receipts for it", o.Last())
	}
	return errors.Join(c.checkWording(f, f.calledSettled(observation)), c.checkConflicts(f))
}

// checkWording sees that a refusal is settled in one wording, unless a replica lies.
func (c *oneOutcome) checkWording(f *facts, o *protocol.Outcome) error {
	if o == nil || o.Saved() || slices.ContainsFunc(f.Pool().Current().Replicas, func(m *pool.Member) bool { return !f.honest(m.Party) }) {
		return nil
	}
	if first, ok := c.wordings[o.Refusal.First]; ok && first != *o.Refusal {
		return fmt.Errorf("interval %d is refused both as %+v and as %+v", o.Refusal.First, first, *o.Refusal)
	}
	c.wordings[o.Refusal.First] = *o.Refusal
	return nil
}

func (c *oneOutcome) checkConflicts(f *facts) error {
	saved := map[uint64]bool{}
	for _, dispatch := range c.dispatches {
		head := f.heads[dispatch]
		if !f.sealable(dispatch) || !f.majority(f.roster(head.Roster), f.receipts[dispatch]) {
			continue
		}
		if saved[head.Interval] {
			return fmt.Errorf("two dispatches can be shown as saved for interval %d", head.Interval)
		}
		saved[head.Interval] = true
		for _, r := range c.refusals {
			if r.First <= head.Interval && head.Interval <= r.Last && !f.overrun() && refusable(f, r) {
				return fmt.Errorf("interval %d can be shown as both saved and refused", head.Interval)
			}
		}
	}
	return nil
}

func refusable(f *facts, r *protocol.Refusal) bool {
	roster, receipts := f.roster(r.Roster), f.receipts[r.Digest()]
	return f.count(roster.Replicas, receipts) == len(roster.Replicas) ||
		f.majority(roster, receipts) && f.quorum(roster, f.pledgers[r.PledgeDigest()])
}

// showsRefusal reports whether an outcome itself carries enough signatures.
func showsRefusal(f *facts, o *protocol.Outcome) bool {
	roster := f.roster(o.Refusal.Roster)
	if o.Pledges != nil {
		return 2*len(o.Receipts) > len(roster.Replicas) && 3*o.Pledges.Signers.Count() > 2*len(roster.Agents)
	}
	return len(o.Receipts)+len(o.Excused) >= len(roster.Replicas)
}

// pledges checks that an agent does not both seal an interval and pledge never
// to, unless its disk has lost the one before it does the other.
type pledges struct {
	sealed, pledged map[pool.Party]uint64
}

func newPledges() *pledges { return &pledges{map[pool.Party]uint64{}, map[pool.Party]uint64{}} }

func (c *pledges) check(f *facts, observation any) error {
	if o, ok := observation.(Started); ok && o.Forgetful {
		c.sealed[o.Party], c.pledged[o.Party] = 0, 0
	}
	if o, ok := loggedHonestly(f, observation, protocol.Sealed); ok {
		c.sealed[o.Party] = o.Event.Interval
		if o.Event.Interval <= c.pledged[o.Party] {
			return fmt.Errorf("%s sealed interval %d against its pledge", o.Party, o.Event.Interval)
		}
	}
	if o, ok := loggedHonestly(f, observation, protocol.Pledged); ok {
		c.pledged[o.Party] = o.Event.Interval
		if o.Event.Interval == c.sealed[o.Party] {
			return fmt.Errorf("%s pledged never to seal interval %d, which it has sealed", o.Party, o.Event.Interval)
		}
	}
	return nil
}

// oneSeal checks that an agent seals one dispatch at most for an interval, only
// once that is attested, and writes it down first.
type oneSeal struct{ sealed map[promise]hash }

type promise struct {
	agent    pool.Party
	interval uint64
}

func newOneSeal() *oneSeal { return &oneSeal{map[promise]hash{}} }

func (c *oneSeal) check(f *facts, observation any) error {
	said, share, ok := saidHonestly[*protocol.SealShare](f, observation)
	if !ok {
		return nil
	}
	head := f.heads[share.Dispatch]
	if head == nil {
		return fmt.Errorf("%s sealed a dispatch that it was never shown", said.From)
	}
	key := promise{said.From, head.Interval}
	if other, ok := c.sealed[key]; ok {
		if other != share.Dispatch {
			return fmt.Errorf("%s sealed two dispatches for interval %d", said.From, head.Interval)
		}
		return nil
	}
	c.sealed[key] = share.Dispatch
	if 3*len(head.Absent) >= len(f.roster(head.Roster).Agents) {
		return fmt.Errorf("%s sealed interval %d with a third of the regions absent", said.From, head.Interval)
	}
	if !f.Durable(said.From, share.Dispatch[:]) {
		return fmt.Errorf("%s sealed interval %d before it had written that down", said.From, head.Interval)
	}
	for header, h := range f.headers {
		if h.Final && h.Update == share.Dispatch && f.certifiable(header) {
			return nil
		}
	}
	return fmt.Errorf("%s sealed interval %d before its final round was attested", said.From, head.Interval)
}

// nonces checks that no nonce signs twice, which would give away its key.
type nonces struct {
	used map[musig.PublicNonce]protocol.SealShare
}

func newNonces() *nonces { return &nonces{map[musig.PublicNonce]protocol.SealShare{}} }

func (c *nonces) check(f *facts, observation any) error {
	if said, share, ok := saidHonestly[*protocol.SealShare](f, observation); ok {
		if other, ok := c.used[share.Nonce]; ok && other != *share {
			return fmt.Errorf("%s made two different shares with one nonce", said.From)
		}
		c.used[share.Nonce] = *share
	}
	return nil
}
