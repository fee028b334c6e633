package replica

import (
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/waits"
)

// This file says what the open interval is waiting for, for the account that people read afterwards.
// It only looks at the roles' state, and no role looks at the account.

// A poll is what the agents are being asked.
type poll struct {
	step  waits.Step
	asked func(index int) bool
	given func(index int) bool
}

// noteWaits ends each step.
func (r *Replica) noteWaits() {
	it, tally := r.it, &r.it.waits
	if !it.opening.open {
		return
	}
	if !tally.Begun() {
		tally.Begin(r.clock.Wall, it.opening.age(r.clock.Wall))
	}
	tally.Count(r.clock.Wall, r.self.party)
	if !r.self.active() {
		tally.Wait(waits.CatchingUp)
		tally.Lack(waits.Lack{Party: r.self.party, Step: waits.CatchingUp})
		return
	}
	q := r.poll()
	given, pending := 0, 0
	for index := range it.roster.Agents {
		if q.given(index) {
			given++
		} else if r.awaits(q, index) {
			pending++
		}
	}
	step, replicas := r.holdUp(q.step, pending > 0)
	tally.Wait(step)
	for _, party := range replicas {
		tally.Lack(waits.Lack{Party: party, Step: step})
	}
	for index := range it.roster.Agents {
		switch owed := r.owed(index); {
		case owed != "":
			tally.Lack(waits.Lack{Party: it.agent(index), Step: owed, Late: true})
		case given > 0 && r.awaits(q, index): // until some agent has answered, the fault may as well lie with whoever asks
			tally.Lack(waits.Lack{Party: it.agent(index), Step: q.step, Late: given >= it.roster.Quorum()})
		case step == waits.Quorum && !it.register.Hears(index, r.clock.Running):
			tally.Lack(waits.Lack{Party: it.agent(index), Step: step})
		}
	}
}

func (r *Replica) awaits(q poll, index int) bool {
	out, _ := r.it.register.Out(index)
	return !out && !q.given(index) && q.asked(index)
}

// poll is that of the newest round.
func (r *Replica) poll() poll {
	it := r.it
	rd := r.newestRound()
	everyone := func(int) bool { return true }
	switch {
	case it.liveLock() != nil:
		return poll{waits.Confirmation, everyone, func(index int) bool { return r.committer.hasVote(it.speaker(index)) }}
	case rd == nil:
		return poll{waits.Opening, everyone, func(index int) bool { return it.reports.Newest(index) != nil }}
	case rd.Draft() != nil:
		return poll{waits.Seal, func(index int) bool { return !rd.LeavesOut(index) }, rd.Seal.Has}
	case rd.Certificate == nil:
		inTime := func(index int) bool { return !rd.LeavesOut(index) && !rd.Shown.Quorate() || it.awaitsShare(rd, index) }
		return poll{waits.Signature, inTime, rd.Shown.Has}
	}
	return poll{waits.Answer, func(index int) bool { return it.reports.Expects(index, rd) }, rd.Answered.Has}
}

// newestRound is the leader's last, or the one that a new leader goes on from. It may be nil.
func (r *Replica) newestRound() *rounds.Round {
	if rd := r.it.roundStore.Latest(r.turns.Turn()); rd != nil {
		return rd
	}
	return r.it.roundStore.Certified()
}

// owed is what an agent has yet to give though a quorum has, or else empty. The rounds may go on without it, but the dispatch waits.
func (r *Replica) owed(index int) waits.Step {
	register := r.it.register
	switch out, _ := register.Out(index); {
	case out || !register.Owes(index) || r.it.liveLock() != nil:
		return ""
	case r.it.reports.Newest(index) == nil:
		return waits.Opening
	case register.OwesSeal(index):
		return waits.Seal
	}
	return waits.Answer
}

// holdUp is the one step that the time is put down to, and the replicas that are awaited for it.
// pending says that some agent has yet to give the step that the agents are asked for.
func (r *Replica) holdUp(asked waits.Step, pending bool) (waits.Step, []pool.Party) {
	it, rd := r.it, r.newestRound()
	leader := r.peers.find(r.self.leader()) // nil if that is this replica
	switch {
	case it.liveLock() != nil && it.lockReceipts() == nil:
		return waits.Receipt, r.otherReplicas()
	case it.liveLock() != nil:
		return waits.Confirmation, nil
	case leader != nil && r.clock.Since(leader.heardAt) > limits.Retry:
		return waits.NextRound, []pool.Party{leader.party}
	case r.worker.busy && r.worker.task != Screening: // that only fills the wait for the answers
		return waits.Step(r.worker.task), []pool.Party{r.self.party}
	case !it.hearsVoters(r.clock.Running):
		return waits.Quorum, nil
	case it.surveying:
		return waits.Skeleton, nil
	case pending:
		return asked, nil
	}
	for index := range it.roster.Agents {
		if owed := r.owed(index); owed != "" {
			return owed, nil
		}
	}
	switch {
	case leader != nil:
		return waits.NextRound, []pool.Party{leader.party}
	case rd != nil && rd.Certificate == nil:
		return waits.Check, r.otherReplicas()
	}
	return waits.Pacing, nil
}

// otherReplicas are those that could end a wait for a majority.
func (r *Replica) otherReplicas() (parties []pool.Party) {
	for _, p := range r.peers.all {
		if !r.evidenceStore.Bars(p.party) {
			parties = append(parties, p.party)
		}
	}
	return parties
}

// closeAccount hands out the account of an interval that has just been committed, if the replica saw it open.
func (r *Replica) closeAccount() {
	it := r.it
	if !it.waits.Begun() {
		return
	}
	it.waits.Count(r.clock.Wall, r.self.party)
	leftOut := func(party pool.Party) (out bool) {
		if index, member := it.roster.Index(party.ID); member && !party.IsReplica() {
			out, _ = it.register.Out(index)
		}
		return out
	}
	r.out.Accounts = append(r.out.Accounts, Account{it.number, it.waits.Account(r.self.leads(), leftOut)})
}
