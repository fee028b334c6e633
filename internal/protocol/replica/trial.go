package replica

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A trial is a witness's own run of the solve that the leader should be making. It
// shows how long that takes, so that the leader is allowed as long, and whether it
// fails in a way that points at a region.
type trial struct {
	running bool
	since   time.Duration
	idleAt  time.Duration // when the leader was last known not to be at work
	after   uint64        // the certified round that the last one followed, plus one
	inputs  signed.Inputs
	abandon func() // nil unless one is running
}

// working reports whether a trial is under way, and taking long.
func (w *witness) working() bool {
	return w.trial.running && w.clock.Since(w.trial.since) > limits.LongJob
}

// tryWhenSlow starts a trial if the leader is taking a good while over its next round.
// It waits until the leader says that it is at work. By then both hold the same reports,
// and a trial on earlier ones would say nothing about how long the leader needs.
func (w *witness) tryWhenSlow(leader *peer) {
	it, rd := w.it, w.round
	if !leader.status.Working {
		w.trial.idleAt = w.clock.Running
		return
	}
	if w.own.working { // the leader is making the same dispatch
		return
	}
	// The same goes for work that the witness has already done beside the leader. That has served as the trial.
	drafted := w.own.passed && rd != nil && rd.Header.Round == w.own.after
	if !it.disclosed && (drafted || w.solved.after > it.certified()) {
		return
	}
	// The trial of a central solve is also its check, so the sooner it starts the better. That of an ordinary round
	// has no caches, and takes more processor time than the leader does. It is needed only to save the leader's turn.
	if !it.disclosed && !it.watch.NeedsExcuse() {
		return
	}
	if w.clock.Since(w.trial.idleAt) < it.register.Slack() { // in a slow pool every solve takes a good while
		return
	}
	switch {
	case it.lock != nil:
	case rd == nil, rd.Certificate != nil && !rd.Header.Final:
		w.try()
	case rd.Header.Final && it.disclosed: // if that dispatch has failed, the leader is at another central solve
		w.try()
	}
}

// try starts a trial, once after each certified round. A central solve is tried again if a region has come or gone.
func (w *witness) try() {
	tried := w.trial.after == w.it.certified()+1
	if w.trial.running || tried && !w.it.disclosed {
		return
	}
	absent, err := w.absence.regions()
	if err != nil {
		return
	}
	it, inputs := w.it, w.absence.newestInputs(absent)
	if inputs == nil || tried && slices.Equal(inputs, w.trial.inputs) {
		return
	}
	p, _ := w.library.problem(inputs)
	w.trial = trial{running: true, since: w.clock.Running, after: it.certified() + 1, inputs: inputs}
	w.trial.abandon = w.worker.try(p.Inputs, func(err error, stale bool) {
		w.trial.running, w.trial.abandon = false, nil
		if !stale {
			w.court.blame(err)
		}
	})
}

// endNeedlessTrial goes by the leader's newest round. A trial has no caches, so it would go on for several times as long as
// the leader's solve did, beside the witness's checks. It is needless once that solve is known to have ended well, with nobody more left out.
func (w *witness) endNeedlessTrial(rd *rounds.Round) {
	if w.trial.abandon == nil || !rd.Checked || rd.Header.Round < w.trial.after {
		return
	}
	for index := range w.it.roster.Agents {
		if rd.LeavesOut(index) && !w.it.register.Agrees(index) {
			return
		}
	}
	w.trial.abandon()
}

// endTrial is called as the turn ends. The trial would only take processors and memory from the next leader's solve.
func (w *witness) endTrial() {
	if w.trial.abandon != nil {
		w.trial.abandon()
	}
}
