package replica

import (
	"hash/crc64"

	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A solver gives the same bits wherever it has solved the same rounds. So the witnesses that the leader needs for its majority
// solve each round while it does. If the header commits to their own update, they need neither wait for the leader's nor check it.
// Nothing rests on their agreeing: any other update is checked as ever, and the remaining witnesses always check.

// An ownUpdate is how far a witness has come with the update that follows one certified round.
type ownUpdate struct {
	after uint64        // the number of that round, plus one
	body  *signed.Round // nil until it is solved; of its header, only the roots are set
}

// isCommittedBy reports whether a header is for just this update, from just these inputs.
func (own *ownUpdate) isCommittedBy(h *signed.Header) bool {
	return own.body != nil && !h.Final && rootsOf(&own.body.Header) == rootsOf(h)
}

// markOf tells one round's inputs from another's. A party that made two marks alike would only have a witness ask for a round.
func markOf(inputs signed.Inputs) uint64 {
	return crc64.Checksum(wire.Encode(&inputs), markTable)
}

var markTable = crc64.MakeTable(crc64.ECMA)

// sendContent sends a round to the witnesses, but for those that say they are solving it. That leaves the leader's line to the
// agents' slices. While a witness is away, no other could stand in for one whose update differs, so all are sent it.
func (l *leader) sendContent(rd *rounds.Round) {
	var mark uint64
	if rd.Body != nil && l.peers.count(l.peers.hears) == len(l.peers.all) {
		mark = markOf(rd.Body.Inputs)
	}
	for _, p := range l.peers.all {
		solves := mark != 0 && p.status.Solves == mark && p.status.Turn == rd.Header.Turn && p.status.Certified == l.it.certified()
		if !solves && !l.evidenceStore.Bars(p.party) {
			l.out.Post(p.party, rd.Content())
		}
	}
}

// solvesBeside reports whether this replica is among the next to lead, and enough of them to make a majority with the leader.
func (m *member) solvesBeside() bool {
	place := m.turnsAfter(m.leader())
	return place > 0 && place < m.it.roster.Majority()
}

// solveBeside begins the update that the leader is about to, once in each round.
func (w *witness) solveBeside() {
	it := w.it
	if w.worker.busy || w.solved.after > it.certified() || !w.self.solvesBeside() || !w.updateIsDue() {
		return
	}
	absent, _, err := w.absence.goesWithout(w.clock.Running)
	if err != nil {
		return
	}
	inputs := w.absence.newestInputs(absent)
	if inputs == nil {
		return
	}
	p, missing := w.library.problem(inputs)
	if len(missing) > 0 {
		return
	}
	body := &signed.Round{Inputs: inputs, Skeleton: w.library.skeletonOf(p)}
	w.solved, it.solves = ownUpdate{after: it.certified() + 1}, markOf(inputs)
	w.worker.runAside(Solving, func(solver *coordinator.Solver) func() {
		update, err := solver.Solve(p.Inputs)
		if err != nil {
			return func() { w.court.blame(err) }
		}
		body.Update = update
		body.Bind()
		return func() { w.solved.body = body }
	}, func() {})
}

// updateIsDue reports whether the leader has all that it could be waiting for, and its next round is an ordinary update.
func (w *witness) updateIsDue() bool {
	it, last := w.it, w.it.roundStore.Certified()
	latest := it.roundStore.Latest(w.turns.Turn())
	switch {
	case !it.register.Opened() || it.lock != nil || it.disclosed:
		return false
	case w.worker.roundsOverdue(): // its solve would only ask for the data, and could not serve as the trial of a leader that goes on
		return false
	case last == nil:
		return latest == nil && !w.awaits(it.register.Owes)
	case latest != last || last.Header.Final:
		return false
	case !last.Checked || !last.Answered.Quorate():
		return false
	case w.awaits(func(index int) bool { return it.reports.Expects(index, last) }):
		return false
	}
	draftFailed := w.own.after == last.Header.Round && !w.own.passed
	return draftFailed || !w.drafter.hasResults(last)
}

// awaits reports whether some region owes a report, of those that a leader would not go on without.
func (w *witness) awaits(owes func(index int) bool) bool {
	for index := range w.it.roster.Agents {
		if out, _ := w.it.register.Out(index); !out && owes(index) && !w.it.register.Missing(index, w.clock.Running) {
			return true
		}
	}
	return false
}

// missesUpdate reports whether the leader may be counting on this witness to have made a round that it has not.
func (w *witness) missesUpdate(rd *rounds.Round) bool {
	return !rd.Header.Final && w.solved.after > w.it.certified()
}

// adoptUpdate takes the witness's own update for a round's content, if that is what the header commits to.
func (w *witness) adoptUpdate(rd *rounds.Round) {
	h := &rd.Header
	if rd.Content() != nil || h.Turn != w.turns.Turn() || !w.solved.isCommittedBy(h) {
		return
	}
	body := *w.solved.body
	body.Header = *h
	if !h.Parent.IsZero() {
		parent := w.it.roundStore.Find(h.Parent)
		if parent == nil || parent.Certificate == nil {
			return
		}
		body.Parent = parent.Certificate
	}
	rd.Body = &body
	w.it.roundStore.Trim(h.Leader)
}
