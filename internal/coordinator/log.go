package coordinator

import (
	"bytes"

	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/wire"
)

// logged is what the Raft log says about the open interval.
type logged struct {
	revision uint64 // of the log, when it was last read
	entries  []parsedEntry

	proposal  *round // the certified final round that is last in the log
	committed bool
	holding   bool // committed, or appended in the present term

	wording *protocol.Refusal // the last refusal in the log, committed or not
}

// A parsedEntry spares decoding and checking an entry each time the log changes.
type parsedEntry struct {
	data  []byte
	entry *protocol.Entry // nil if it is malformed
	round *round          // if it is a valid proposal for the open interval
}

// propose puts an entry through Raft, once in each term. A new leader repeats
// its predecessor's, which mends logs that a liar has made differ.
func (r *Replica) propose(digest protocol.Hash, e *protocol.Entry) {
	if l := r.interval.leading; l.proposed != digest {
		l.proposed = digest
		data := wire.Encode(e)
		r.interval.entries = append(r.interval.entries, r.checkEntry(data, e)) // spares decoding it again
		r.trouble(r.log.Propose(data))
		r.readLog()
		if e.Round != nil && r.interval.proposal != nil {
			r.driveSeal()
		}
	}
}

// readLog finds the last dispatch and the last committed refusal that the log
// holds for the open interval, and drops what lies before them. Whatever a
// leader has put there, only what passes this replica's own checks counts.
func (r *Replica) readLog() {
	it, state := r.interval, r.log.State()
	if it.revision == r.log.Revision() {
		return
	}
	var parsed []parsedEntry
	var proposal *round
	keep := state.Commit + 1
	var proposalIndex, refusalIndex uint64
	it.committed, it.holding, it.proposedRefusal, it.wording = false, false, nil, nil
	for i, e := range state.Entries {
		index, p := state.BaseIndex+1+uint64(i), r.parseEntry(e.Data)
		parsed = append(parsed, p)
		switch {
		case p.round != nil:
			it.committed = index <= state.Commit || p.round == proposal && it.committed
			it.holding, proposal = it.committed || e.Term == state.Term, p.round
			if index <= state.Commit {
				proposalIndex = index
			}
		case p.entry == nil:
		case p.entry.Refusal != nil && r.wellFormed(p.entry.Refusal):
			it.wording = p.entry.Refusal
			if index <= state.Commit {
				it.proposedRefusal, refusalIndex = p.entry, index
			}
		case entryInterval(p.entry) > it.number && len(state.Entries)-i < protocol.RoundWindow:
			keep = min(keep, index) // this replica is behind
		}
	}
	for _, index := range []uint64{proposalIndex, refusalIndex} {
		if index > 0 {
			keep = min(keep, index)
		}
	}
	if proposal != it.proposal {
		it.proposal, it.seal, it.newShares, it.advanced = proposal, nil, true, r.clock
		if proposal != nil {
			it.signers, _ = r.pool.Roster(proposal.header.Roster)
		}
	}
	r.log.Compact(keep - 1)
	it.entries, it.revision = parsed, r.log.Revision()
}

func entryInterval(e *protocol.Entry) uint64 {
	if e.Refusal != nil {
		return e.Refusal.Last
	}
	return e.Round.Header.Interval
}

func (r *Replica) parseEntry(data []byte) parsedEntry {
	for _, p := range r.interval.entries {
		if bytes.Equal(p.data, data) {
			return p
		}
	}
	e := new(protocol.Entry)
	if wire.Decode(data, e) != nil {
		return parsedEntry{data: data}
	}
	return r.checkEntry(data, e)
}

func (r *Replica) checkEntry(data []byte, e *protocol.Entry) parsedEntry {
	it, p := r.interval, parsedEntry{data: data, entry: e}
	body, c := p.entry.Round, p.entry.Certificate
	if _, previous := r.latest.InForce(); body == nil || !body.Header.Final || body.Header != c.Header ||
		c.Header.Interval != it.number || c.Header.Previous != previous {
		return p
	}
	roster, err := r.pool.Roster(c.Header.Roster)
	if err != nil || !r.current(roster) || c.Verify(roster) != nil {
		return p
	}
	rd := r.addRound(&c.Header)
	if rd.body == nil {
		if body.Verify(roster) != nil {
			return p
		}
		rd.body = body
	}
	if rd.certificate == nil {
		rd.certificate, rd.certifiedAt, it.floor = c, r.clock, max(it.floor, c.Header.Round)
	}
	p.round = rd
	return p
}
