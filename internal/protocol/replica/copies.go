package replica

import (
	"slices"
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
	left   map[*peer]*errand
	backAt time.Duration // when the first answers had come back, or 0
}

// An errand is the copies that one witness is to send.
type errand struct {
	agents  bls.Bitmap    // by index
	reached int           // how many of those had shown theirs, when the leader last looked
	movedAt time.Duration // when that count last rose
}

// handOutCopies sends the witnesses the header of a new dispatch, and the leader's own share of the agents their copies.
func (l *leader) handOutCopies(rd *rounds.Round) {
	agents := len(l.it.roster.Agents)
	l.handout, rd.Entrusted = handout{round: rd, left: map[*peer]*errand{}}, map[int]bool{}
	var helpers []*peer
	for _, p := range l.peers.all {
		l.handout.left[p] = &errand{agents: bls.NewBitmap(agents)}
		if l.keepsUp(p) {
			helpers = append(helpers, p)
		}
	}
	own := l.shareOut(rd, helpers)
	head := &rd.Draft().Head
	for _, p := range l.peers.all {
		if !l.evidenceStore.Bars(p.party) {
			l.out.Post(p.party, &message.ShortRound{Header: rd.Header, Closes: head.Rounds, OpenedMs: head.OpenedMs, Agents: l.handout.left[p].agents})
		}
	}
	for _, index := range own {
		l.library.post(rd, index, l.out)
	}
}

// shareOut leaves each copy to whoever has the fewest bytes to send so far, of those who may send it. It returns the leader's own.
// The large ones come first, and the largest of those first, so that the small ones can even out the shares.
func (l *leader) shareOut(rd *rounds.Round, helpers []*peer) (own []int) {
	roster := l.it.roster
	order, largeBytes := make([]int, len(roster.Agents)), make([]int, len(roster.Agents))
	for index := range order {
		order[index] = index
		if isLargeCopy(roster, rd, index) {
			largeBytes[index] = rd.BriefedBytes(roster, index)
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return largeBytes[b] - largeBytes[a] })
	ownBytes, helperBytes := 0, make([]int, len(helpers))
	for _, index := range order {
		least, chosen := &ownBytes, (*peer)(nil)
		for i, p := range helpers {
			if helperBytes[i] < *least && p.status.Reached.Has(index) && mayBeLeft(roster, rd, index, p.party) {
				least, chosen = &helperBytes[i], p
			}
		}
		*least += 1 + rd.BriefedBytes(roster, index)
		if chosen == nil {
			own = append(own, index)
		} else {
			l.handout.left[chosen].agents.Set(index)
			rd.Entrusted[index] = true
		}
	}
	return own
}

// isLargeCopy reports whether more copies would hold an agent's up on a thin line.
func isLargeCopy(roster *pool.Roster, rd *rounds.Round, index int) bool {
	return limits.TransferTime(rd.BriefedBytes(roster, index)) > limits.LongGrace
}

// placeInLine is 0 for a leader, and otherwise says in which turn a witness sends an agent its large copy, if that has not
// come: see attendance.Register.MaySendBrief. The witnesses take the first place by turns, from agent to agent.
func placeInLine(roster *pool.Roster, index, leader int, replica pool.Party) int {
	replicas := len(roster.Replicas)
	turnsAway := (replica.ID - leader + replicas) % replicas
	if turnsAway == 0 {
		return 0
	}
	return 1 + (turnsAway-1+index)%(replicas-1)
}

// mayBeLeft reports whether a leader may leave an agent's copy to a witness. A large one may be left only to the first in
// line, so that at most two cross the agent's line at once, whatever the leader does. The leader cannot tell a witness that
// withholds from a thin line, and will send the second. So that must fit within the delay that costs the agent nothing.
func mayBeLeft(roster *pool.Roster, rd *rounds.Round, index int, witness pool.Party) bool {
	if !isLargeCopy(roster, rd, index) {
		return true
	}
	affordable := limits.TransferTime(rd.BriefedBytes(roster, index)) <= limits.TimingOf(roster).AllowedDelay
	return affordable && placeInLine(roster, index, rd.Header.Leader, witness) == 1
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
	someBack := 2*len(roster.Replicas)*(rd.Shown.Count()+len(rd.Auditing)) >= len(roster.Agents)
	if h.backAt == 0 && (someBack || l.clock.Since(rd.Seen) >= l.it.timing.AllowedDelay) { // its own share may be a few large copies
		h.backAt = l.clock.Running
	}
	for _, p := range l.peers.all {
		e, pending := h.left[p]
		if !pending {
			continue
		}
		failed := !l.peers.hears(p) || l.stalled(e)
		for index := range roster.Agents {
			if e.agents.Has(index) && rd.Entrusted[index] && !rd.HasReached(index) && (failed || l.it.register.NeedsHelp(index)) {
				delete(rd.Entrusted, index)
				l.library.post(rd, index, l.out)
			}
		}
		if failed {
			delete(h.left, p)
		}
	}
}

// stalled reports whether a witness has had as long again as the first answers took. One whose copies are still
// arriving gets longer, but only so much longer, or it could send them one by one.
func (l *leader) stalled(e *errand) bool {
	const mostWaits = 3
	h, reached := &l.handout, 0
	if h.backAt == 0 {
		return false
	}
	for index := range l.it.roster.Agents {
		if e.agents.Has(index) && h.round.HasReached(index) {
			reached++
		}
	}
	if reached > e.reached {
		e.reached, e.movedAt = reached, l.clock.Running
	}
	inFlight := limits.InFlight + l.it.register.Slack()
	wait, waited := max(inFlight, h.backAt-h.round.Seen), l.clock.Since(h.backAt)
	return waited >= mostWaits*wait || waited >= wait && l.clock.Since(e.movedAt) >= inFlight
}

// sendCopies sends a dispatch to the agents that its leader has left to this witness, once.
func (w *witness) sendCopies(rd *rounds.Round) {
	if rd.Short == nil || w.copied == rd {
		return
	}
	w.copied = rd
	for index := range w.it.roster.Agents {
		if rd.Short.Agents.Has(index) && !rd.HasReached(index) && mayBeLeft(w.it.roster, rd, index, w.self.party) {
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
