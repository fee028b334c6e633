package coordinator

import (
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/ledger"
	"tieline.dev/tieline/internal/merkle"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/wire"
)

// chain is the end of the ledger, and the replica's promises about what follows.
type chain struct {
	latest  *protocol.Outcome // nil before the first
	inForce *protocol.Outcome // with its parts; nil before the first dispatch
	tree    *merkle.Tree      // of those parts, once needed

	// vote is the outcome that this replica has signed a receipt for and not
	// yet seen settled. It is on disk, so that it never signs the opposite.
	vote     *protocol.Outcome
	repeatAt time.Duration
	// refusedThrough is the newest interval that any of its refusals covered.
	refusedThrough uint64
	resolved       *protocol.Refusal // on disk: see refusalVote
	wavering       *protocol.Outcome // on disk: see waver

	standIns map[protocol.Hash]*admm.StandIn
	standInFiles

	openedOnDemand map[uint64]time.Time
}

// current reports whether a roster is at least as new as the latest outcome's.
// Versions only move forward, so retired keys can sign nothing new.
func (r *Replica) current(roster *pool.Roster) bool {
	if r.latest == nil {
		return true
	}
	last, _ := r.latest.Roster(r.pool)
	return roster.Version >= last.Version
}

// follows reports whether an outcome is one for the open interval, that builds
// on this replica's ledger.
func (r *Replica) follows(o *protocol.Outcome) bool {
	first, last := o.Span()
	next := r.latest.Last() + 1
	inForce, previous := r.latest.InForce()
	roster, err := o.Roster(r.pool)
	return err == nil && r.current(roster) && first <= next && next <= last &&
		o.Previous() == previous && (o.Saved() || o.Refusal.InForce == inForce)
}

// onVote takes an outcome that a peer has signed for, settled or not.
func (r *Replica) onVote(p *peer, o *protocol.Outcome) error {
	if _, err := o.Roster(r.pool); err != nil || o.Last() <= r.latest.Last() {
		return nil
	}
	if err := o.VerifySignatures(r.pool); err != nil {
		if errors.Is(err, pool.ErrUnknownRoster) {
			return nil
		}
		return err
	}
	roster, _ := o.Roster(r.pool)
	if o.Saved() && o.Parts != nil {
		if err := o.Head.CheckParts(roster, o.Parts); err != nil {
			return err
		}
	}
	if len(o.Receipts) > 0 {
		p.vote = o
	}
	if o.Settled(roster) == nil {
		r.show(o)
	}
	return nil
}

// onSettled takes an agent's evidence that the ledger is longer than this one.
func (r *Replica) onSettled(o *protocol.Outcome) error {
	if o.Last() <= max(r.latest.Last(), r.shown.Last()) {
		return nil
	}
	if err := o.VerifySummary(r.pool); err != nil {
		return err
	}
	r.show(o)
	return nil
}

// votes are the outcomes with receipts that the replica holds.
func (r *Replica) votes() []*protocol.Outcome {
	votes := []*protocol.Outcome{r.vote, r.wavering, r.shown}
	for _, p := range r.honestPeers() {
		votes = append(votes, p.vote)
	}
	return slices.DeleteFunc(votes, func(o *protocol.Outcome) bool { return o.Last() <= r.latest.Last() })
}

// whole returns a copy of a peer's outcome with its parts, or nil if this
// replica has not got them.
func (r *Replica) whole(o *protocol.Outcome) *protocol.Outcome {
	full := *o
	if !o.Saved() || o.Parts != nil {
		return &full
	}
	digest := o.Digest()
	for _, v := range r.votes() {
		if v.Parts != nil && v.Digest() == digest {
			full.Parts = v.Parts
			return &full
		}
	}
	for _, rd := range r.interval.rounds {
		if rd.body != nil && rd.header.Final && rd.header.Update == digest {
			full.Parts = rd.body.Draft.Parts
			return &full
		}
	}
	return nil
}

// tally pools the receipts that the replica has seen, and settles the interval
// if they are enough. That takes no signature, so one that is held back may too.
func (r *Replica) tally() {
	votes := r.votes()
	for _, v := range votes {
		if r.unread != 0 || !r.follows(v) {
			continue
		}
		if o := r.whole(v); o != nil && r.pooled(o, votes) {
			r.settle(&protocol.Record{Outcome: *o, Rounds: r.interval.floor, ElapsedMs: max(r.age().Milliseconds(), 0)})
			r.nextInterval()
			if r.active() {
				r.toPeers(o.Summary())
				r.sendNotices()
			}
			return
		}
	}
	if r.active() && r.vote != nil && r.every(&r.chain.repeatAt, protocol.Retry) {
		r.toPeers(r.vote) // whole, in case they lack the parts
	}
}

// pooled adds to o whatever the votes for the same outcome hold, and reports
// whether it is then settled.
func (r *Replica) pooled(o *protocol.Outcome, votes []*protocol.Outcome) bool {
	digest := o.Digest()
	roster, _ := o.Roster(r.pool)
	for _, v := range votes {
		if v.Digest() != digest {
			continue
		}
		for _, receipt := range v.Receipts {
			o.AddReceipt(receipt)
		}
		if o.Pledges == nil {
			o.Pledges = v.Pledges
		}
	}
	if o.Settled(roster) != nil && !o.Saved() && o.Pledges == nil {
		o.Excused = r.excuses(roster, o)
	}
	return o.Settled(roster) == nil
}

// settle appends an outcome that follows the ledger. Nothing ever removes it.
func (r *Replica) settle(record *protocol.Record) {
	o, first := &record.Outcome, r.latest.Last()+1
	record.Incidents = r.recordIncidents(record.Incidents, o.Last())
	r.out.Append = append(r.out.Append, ledger.Record{First: first, Last: o.Last(), Data: wire.Encode(record)})
	e := protocol.Event{Kind: protocol.Saved, Interval: o.Last(), Round: record.Rounds, Digest: o.Digest()}
	r.latest = o
	if o.Saved() {
		r.inForce, r.tree = o, nil
		r.collectStandIns(o.Parts)
	} else {
		e.Kind, e.Detail = protocol.Refused, o.Refusal.Reason
		if r.interval.proposal != nil && r.interval.number == first {
			r.noteSpoilers()
		}
	}
	if r.vote.Last() <= o.Last() || !r.vote.Saved() {
		r.vote = nil
	}
	r.dropStandIns()
	r.event(e)
}

// loadChain reads the replica's promises, and the end of its ledger.
func (r *Replica) loadChain(stored map[string][]byte) error {
	var vote storedVote
	var resolved protocol.Refusal
	var wavering protocol.Outcome
	if err := errors.Join(protocol.Load(stored, voteKey, &vote), protocol.Load(stored, resolvedKey, &resolved),
		protocol.Load(stored, waveringKey, &wavering), r.loadStandIns(stored)); err != nil {
		return err
	}
	if wavering.Saved() {
		r.wavering = &wavering
	}
	r.vote, r.refusedThrough = vote.outcome, vote.refusedThrough
	if resolved.First > 0 {
		r.resolved = &resolved
	}
	r.loadLedger()
	return nil
}

// loadLedger reads the latest outcome and the dispatch in force. If one of them
// is damaged, or names a roster that the disk has lost, it is noted as unread
// and the replica waits for its peers to supply what is missing.
func (r *Replica) loadLedger() {
	read := func(interval uint64) *protocol.Outcome {
		if interval == 0 {
			return nil
		}
		var record protocol.Record
		stored, err := r.cfg.History.Get(interval)
		if err != nil || wire.Decode(stored.Data, &record) != nil || record.Outcome.VerifySummary(r.pool) != nil {
			r.unread = interval
			return nil
		}
		return &record.Outcome
	}
	r.unread = 0
	latest := read(r.cfg.History.Last())
	number, _ := latest.InForce()
	if inForce := read(number); r.unread == 0 {
		r.latest, r.inForce, r.tree = latest, inForce, nil
	}
	if r.vote.Last() <= r.latest.Last() {
		r.vote = nil
	}
}
