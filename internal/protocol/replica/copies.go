package replica

import (
	"time"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
)

// The agents' copies of a dispatch are most of what an interval sends, so the replicas share them out. An agent checks
// its copy against the leader's header, whoever sends it. A witness can therefore only fail to send, and the leader then does.

// A handout says which copies of its dispatch a leader has left to the witnesses.
type handout struct {
	round  *rounds.Round
	left   map[*peer]bls.Bitmap // by index
	backAt time.Duration        // when the first answers had come back, or 0
}

// handOutCopies sends the witnesses the header of a new dispatch, and the leader's own share of the agents their copies.
func (l *leader) handOutCopies(rd *rounds.Round) {
	agents := len(l.it.roster.Agents)
	l.handout = handout{round: rd, left: map[*peer]bls.Bitmap{}}
	var helpers []*peer
	for _, p := range l.peers.all {
		l.handout.left[p] = bls.NewBitmap(agents)
		if l.keepsUp(p) {
			helpers = append(helpers, p)
		}
	}
	own := l.shareOut(rd, helpers)
	head := &rd.Draft().Head
	for _, p := range l.peers.all {
		if !l.evidenceStore.Bars(p.party) {
			l.out.Post(p.party, &message.ShortRound{Header: rd.Header, Closes: head.Rounds, OpenedMs: head.OpenedMs, Agents: l.handout.left[p]})
		}
	}
	for _, index := range own {
		l.library.post(rd, index, l.out)
	}
}

// shareOut leaves each small copy to whoever has the fewest bytes to send so far, and returns the leader's own.
func (l *leader) shareOut(rd *rounds.Round, helpers []*peer) (own []int) {
	roster := l.it.roster
	ownBytes, helperBytes := 0, make([]int, len(helpers))
	var small []int
	for index := range roster.Agents {
		if isLargeCopy(roster, rd, index) {
			own, ownBytes = append(own, index), ownBytes+rd.BriefedBytes(roster, index)
		} else {
			small = append(small, index)
		}
	}
	for _, index := range small {
		least, chosen := &ownBytes, (*peer)(nil)
		for i, p := range helpers {
			if helperBytes[i] < *least && p.status.Reached.Has(index) {
				least, chosen = &helperBytes[i], p
			}
		}
		*least += 1 + rd.BriefedBytes(roster, index)
		if chosen == nil {
			own = append(own, index)
		} else {
			l.handout.left[chosen].Set(index)
		}
	}
	return own
}

// isLargeCopy reports whether an agent's copy is the leader's to send. A second one would hold it up on a thin line,
// so the others are sent only in their turn: see attendance.Register.MaySendBrief.
func isLargeCopy(roster *pool.Roster, rd *rounds.Round, index int) bool {
	return limits.TransferTime(rd.BriefedBytes(roster, index)) > limits.LongGrace
}

// keepsUp reports whether a peer is likely to have made the dispatch too.
func (l *leader) keepsUp(p *peer) bool {
	own, theirs := l.self.progress(), &p.status
	level := theirs.Version == own.Version && theirs.Committed == own.Committed && theirs.Turn == own.Turn
	// Word of the last certificate may be on its way. But a peer that has told of none has not shown that its line still works.
	informed := theirs.Certified >= l.it.certified() || theirs.Certified > 0 && theirs.Certified+1 == l.it.certified()
	prompt := informed && !p.lags(l.it.timing)
	return l.peers.hears(p) && level && prompt && theirs.Follows && !theirs.Recovering
}

// coverForWitnesses sends the copies that a witness seems not to have. It is late only against the leader's own
// share, so a pool that is merely slow is not sent everything twice.
func (l *leader) coverForWitnesses() {
	h, roster := &l.handout, l.it.roster
	if len(h.left) == 0 || h.round != l.round {
		return
	}
	rd := h.round
	if h.backAt == 0 && 2*len(roster.Replicas)*(rd.Shown.Count()+len(rd.Auditing)) >= len(roster.Agents) {
		h.backAt = l.clock.Running
	}
	late := h.backAt != 0 && l.clock.Since(h.backAt) >= max(limits.InFlight+l.it.register.Slack(), h.backAt-rd.Seen)
	for _, p := range l.peers.all {
		left, pending := h.left[p]
		if !pending || !late && l.peers.hears(p) {
			continue
		}
		delete(h.left, p)
		for index := range roster.Agents {
			if left.Has(index) && !rd.HasReached(index) {
				l.library.post(rd, index, l.out)
			}
		}
	}
}

// sendCopies sends a dispatch to the agents that its leader has left to this witness, once.
func (w *witness) sendCopies(rd *rounds.Round) {
	if rd.Short == nil || w.copied == rd {
		return
	}
	w.copied = rd
	for index := range w.it.roster.Agents {
		if rd.Short.Agents.Has(index) && !rd.HasReached(index) && !isLargeCopy(w.it.roster, rd, index) {
			w.library.post(rd, index, w.out)
		}
	}
}

// awaitsReader reports whether a large copy of a dispatch is still on its way. Its reader's next result could not yet name
// those lines, so the next dispatch would queue them again. After a grace the wait is on that reader's clock, as it is for a seal.
func (l *leader) awaitsReader(rd *rounds.Round) bool {
	fresh := l.clock.Since(rd.Seen) < limits.LongGrace
	for index := range l.it.roster.Agents {
		if out, _ := l.it.register.Out(index); out || rd.HasReached(index) || !isLargeCopy(l.it.roster, rd, index) {
			continue
		}
		if !l.it.restarted(index, rd) && (fresh || l.it.register.Owes(index)) && l.mayRepeat(rd.Brief(index)) {
			return true
		}
	}
	return false
}

// mayRepeat reports whether the next dispatch may have the bulk of a brief again. A region that is left out goes back to its old lines.
func (l *leader) mayRepeat(b *contingency.Brief) bool {
	source := b.Bulkiest()
	if source < 0 {
		return false
	}
	out, _ := l.it.register.Out(source)
	return !out
}
