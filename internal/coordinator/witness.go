package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// witnessing is how far a witness has got with the leader's newest round.
type witnessing struct {
	round   *round
	askAt   time.Duration
	checked bool // its check has been started
	signed  *protocol.Countersignature
}

// onRound puts a round by until the replica can tell whether its sender leads.
func (r *Replica) onRound(p *peer, body *protocol.Round) error {
	if body.Header.Leader != p.party.ID {
		return errors.New("it sent another replica's round")
	}
	if _, err := r.observe(&body.Header); err != nil {
		return err
	}
	p.round = body
	return nil
}

// witness countersigns the leader's newest round if the update follows from the
// signed reports, the leader shuts out nobody whom this replica hears, and no
// agent has shown another header. Had one, the leader would be barred by now.
func (r *Replica) witness() {
	it, leader := r.interval, r.peers[r.leader]
	it.leading = nil
	if body := leader.round; body != nil && body.Header.Interval <= it.number {
		leader.round = nil
		if err := r.takeRound(leader, body); err != nil {
			r.depose(err)
			return
		}
	}
	w := it.witnessing
	if w == nil || w.signed != nil || w.round.header.Leader != r.leader {
		return
	}
	rd := w.round
	if slices.ContainsFunc(it.rounds, rd.disguises) {
		r.depose(errors.New("it signs under two terms at once"))
		return
	}
	if !w.checked {
		r.check(leader, w)
	}
	agreed, err := r.agreeOnAbsent(rd)
	if err != nil {
		r.depose(err)
		return
	}
	// A newer header by the same leader may be this round's twin in disguise.
	if r.closeRoll(&rd.showing, rd) && rd.checked && agreed && rd == it.newestBy(r.leader) {
		w.signed = protocol.Countersign(rd.digest, r.self.ID, r.secret)
		rd.witnesses[r.self.ID] = w.signed
		if !r.certifiesFirst() || !r.certify(rd) {
			r.out.Post(leader.party, w.signed)
		}
	}
}

// certifiesFirst reports whether this witness is the one to make certificates.
// Of three replicas, the leader and one witness are a majority, and that witness
// has all the shares; going back through the leader would cost a hop each round.
// It is the one after the leader, unless that one is out.
func (r *Replica) certifiesFirst() bool {
	if r.roster().Majority() != 2 {
		return false
	}
	next := r.peers[r.leader%len(r.roster().Replicas)+1]
	return next == nil || r.barred[next.party] || !r.hears(next) || next.lags() || next.status.HeldBack || next.status.Backs != r.leader
}

// disguises reports whether one leader has signed both rounds in one Raft term
// with different salts, which is how it could equivocate and leave no proof.
func (rd *round) disguises(other *round) bool {
	a, b := &rd.header, &other.header
	return a.Leader == b.Leader && a.Term.Raft() == b.Term.Raft() && a.Term != b.Term
}

// takeRound makes the checks that need nothing but the round. An error is
// something that an honest leader would not have sent.
func (r *Replica) takeRound(leader *peer, body *protocol.Round) error {
	it, h := r.interval, &body.Header
	if h.Interval != it.number || h.Roster != it.roster.Hash || h.Term.Raft() != r.log.State().Term {
		return nil
	}
	rd := r.addRound(h)
	if w := it.witnessing; w != nil && w.round.header.Term == h.Term && h.Round <= w.round.header.Round {
		if w.round == rd && w.signed != nil {
			r.out.Post(leader.party, w.signed) // it was lost
		}
		return nil
	}
	if err := body.Verify(it.roster); err != nil {
		return err
	}
	if err := r.checkLineage(body); err != nil {
		return err
	}
	if it.certified != nil && rd.certificate == nil && h.Round <= it.certified.header.Round {
		r.out.Post(leader.party, it.certified.certificate) // it does not know that the number is taken
		return nil
	}
	rd.body, it.witnessing = body, &witnessing{round: rd}
	if h.Final {
		return nil
	}
	if rd.certificate != nil {
		r.noteUse(rd)
	}
	return r.checkShutOut(leader, body)
}

// checkLineage sees that a round builds on the ledger and on a certified round.
func (r *Replica) checkLineage(body *protocol.Round) error {
	it, h := r.interval, &body.Header
	if _, previous := r.latest.InForce(); h.Previous != previous {
		return errors.New("its round does not build on the dispatch in force")
	}
	if c := body.Parent; c != nil {
		if c.Header.Digest() != h.Parent || c.Header.Interval != h.Interval || c.Header.Round >= h.Round {
			return errors.New("its round does not follow the certified round that it shows")
		}
		if err := errors.Join(c.Verify(it.roster), r.onCertificate(c)); err != nil {
			return err
		}
	} else if !h.Parent.IsZero() {
		return errors.New("it does not show the round that it builds on")
	}
	if h.Round > it.floor+protocol.MaxRoundJump {
		return errors.New("its round number is far ahead")
	}
	if d := body.Draft; d != nil && (d.Head.Interval != h.Interval || d.Head.Previous != h.Previous || d.Head.Rounds != h.Parent) {
		return errors.New("its dispatch and its header disagree")
	}
	return r.checkStandIns(body.Inputs)
}

// checkStandIns sees that each stand-in is the one that its region left.
func (r *Replica) checkStandIns(inputs protocol.Inputs) error {
	for i, in := range inputs {
		if region := r.interval.roster.Region(i); in.Absent {
			if part := r.heldPart(region); part == nil || part.StandIn != in.Digest {
				return fmt.Errorf("its stand-in for region %d is not the one that the region left", region)
			}
		}
	}
	return nil
}

// check gathers what a round names, and starts a job to check it.
func (r *Replica) check(leader *peer, w *witnessing) {
	it, rd, body := r.interval, w.round, w.round.body
	p, missing := r.lookUp(body.Inputs)
	if body.Header.Final && len(missing) == 0 {
		missing = r.collectStandIns(body.Draft.Parts)
	}
	if len(missing) > 0 {
		if r.every(&w.askAt, protocol.Retry) {
			r.ask(leader, missing)
		}
		return
	}
	if r.solving {
		return
	}
	r.solving, w.checked = true, true
	solver, whole, last, closing := r.solver, r.pool, r.inForceHead(), it.answered(p)
	rd.untraced = closing == nil
	r.out.Jobs = append(r.out.Jobs, func() func() {
		proof, err := judge(solver, whole, it.roster, last, body, p)
		if err == nil && body.Header.Final {
			err = body.CheckResults(p.materials, closing)
		}
		return func() {
			r.solving, rd.checked = false, err == nil
			switch {
			case proof != nil:
				r.convict(proof)
			case err != nil && r.leader == body.Header.Leader:
				r.depose(err)
			case err == nil && !body.Header.Final:
				it.noteProgress(body.Header.Round, p)
			}
		}
	})
}

// answered is the round that the first of some reports answers, or nil if the
// replica does not hold its content.
func (it *interval) answered(p problem) *protocol.Round {
	if reports := p.materials.Reports; len(reports) > 0 {
		if rd := it.round(reports[0].Answers); rd != nil {
			return rd.body
		}
	}
	return nil
}

// judge checks a round's content. Between what it accepts and what it can prove
// wrong lies a gap, so that rounding never makes a leader look guilty.
func judge(solver *admm.Solver, whole *pool.Pool, roster *pool.Roster, last *protocol.Head, body *protocol.Round, p problem) (*protocol.Proof, error) {
	var err error
	if body.Header.Final {
		if err = body.Draft.CheckEndorsements(roster); err == nil {
			return nil, body.Draft.Check(whole, roster, last, p.materials)
		}
	} else if solver.Check(p.inputs, body.Update) != admm.Follows {
		err = errors.New("its update does not follow from the signed reports")
	}
	if err != nil {
		if proof := protocol.ProveMiscomputation(*body, p.materials); proof.Verify(whole) == nil {
			return proof, err
		}
	}
	return nil, err
}
