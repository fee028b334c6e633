package coordinator

import (
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/wire"
)

// castVote signs a receipt if there is an outcome to sign for. Having signed
// for a dispatch, a replica signs nothing else for that interval. Having signed
// a refusal, it may sign the same in other words, but never a dispatch.
func (r *Replica) castVote() {
	if r.vote != nil && r.vote.Saved() {
		return
	}
	o := r.dispatchVote()
	if o == nil {
		o = r.pledgedVote()
	}
	if o == nil {
		o = r.refusalVote()
	}
	if o == nil || r.vote != nil && r.vote.Digest() == o.Digest() && (o.Pledges == nil || r.vote.Pledges != nil) {
		return
	}
	o.AddReceipt(protocol.NewReceipt(o, r.roster(), r.self.ID, r.secret))
	r.setVote(o)
	r.toPeers(o.Summary())
	r.repeatAt = r.clock + protocol.Retry
	r.event(protocol.Event{Kind: protocol.Receipted, Interval: o.Last(), Digest: o.Digest()})
}

// dispatchVote returns the sealed dispatch if this replica may sign its receipt.
func (r *Replica) dispatchVote() *protocol.Outcome {
	it := r.interval
	if it.number <= r.refusedThrough {
		return nil
	}
	var signed *protocol.Outcome // by a peer
	votes := r.votes()
	for _, o := range votes {
		if signed == nil && o.Saved() && r.follows(o) {
			signed = r.whole(o)
		}
	}
	switch cautious := r.isResolved() || it.wary || r.wavers(); {
	case signed != nil:
		r.pooled(signed, votes)
		if cautious {
			return r.waver(signed)
		}
	case !cautious && it.committed && r.combine() != nil:
		draft := it.proposal.body.Draft
		return &protocol.Outcome{Head: &draft.Head, Seal: *it.seal, Parts: draft.Parts}
	}
	return signed
}

// waver is for a replica that has resolved to refuse, and is then shown a
// receipt for the dispatch. Others may have signed the refusal on the strength
// of its resolve, and that receipt may be a liar's. So it passes the receipt on,
// and adds its own only when, with those who waver too, it makes a majority.
func (r *Replica) waver(o *protocol.Outcome) *protocol.Outcome {
	it, others := r.interval, len(o.Receipts)
	if o.HasReceipt(r.self.ID) {
		others-- // an old disk forgot it, and the replica may have resolved since
	}
	if others == 0 {
		return nil // or it and the waverer who passed that on would wait for each other
	}
	wavering := r.countPeers(func(p *peer) bool { return p.status.Wavering == it.number && !o.HasReceipt(p.party.ID) })
	if others+wavering+1 >= it.roster.Majority() {
		return o
	}
	if !r.wavers() {
		r.wavering = o
		r.out.Put(waveringKey, o)
	}
	if r.every(&it.waverAt, protocol.Retry) {
		r.toPeers(o)
	}
	return nil
}

func (r *Replica) wavers() bool { return r.wavering.Last() == r.interval.number }

// pledgedVote is a peer's refusal with the agents' pledges, which speaks for
// itself. A replica that agrees with other words for it keeps to those.
func (r *Replica) pledgedVote() *protocol.Outcome {
	agreed := r.agreedRefusal()
	for _, p := range r.honestPeers() {
		if o := p.vote; o != nil && o.Pledges != nil && r.follows(o) &&
			(agreed != nil && *agreed == *o.Refusal || agreed == nil && (r.vote == nil || r.vote.Pledges == nil)) {
			return r.whole(o)
		}
	}
	return nil
}

// setVote writes a vote down. The store's write is one with the step's sends,
// so no receipt leaves before it is durable.
func (r *Replica) setVote(o *protocol.Outcome) {
	if !o.Saved() {
		r.refusedThrough = max(r.refusedThrough, o.Last())
	}
	r.vote = o
	r.out.Put(voteKey, &storedVote{o, r.refusedThrough})
}

// storedVote is a replica's last receipt, and how far its refusals reach.
type storedVote struct {
	outcome        *protocol.Outcome
	refusedThrough uint64
}

func (v *storedVote) Code(c *wire.Coder) {
	wire.Ref(c, &v.outcome)
	wire.Uint(c, &v.refusedThrough)
}
