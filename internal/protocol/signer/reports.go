package signer

import (
	"cmp"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// This file keeps an honest agent from signing two reports for one round, which would convict it:
// see signed.Report.Contradicts. Two reports convict if they are of one incarnation and one round
// number, or if they answer one header.
//
// The first cannot happen, because an incarnation is drawn at random, opens once, and answers each round
// that it acts on once, in rising order. Nor can the second. A header's update is based on one
// report of the agent, and only the incarnation that signed that report answers it. Neither argument
// needs the disk, so both hold with an old one.

// These are an agent's refusals to act or to report.
const (
	ErrUncertified      Refusal = "that is not the certificate of that update"
	ErrOtherIncarnation Refusal = "the update is not based on a report of the agent's present incarnation"
	ErrUnasked          Refusal = "the agent has not acted on a round since its last report"
)

// An incarnation is a series of reports in one interval. It ends when the agent crashes or starts over.
type incarnation struct {
	number  uint64
	after   uint64             // see signed.Report.After
	reports map[pool.Hash]bool // the digests of those that it has signed
	owed    *signed.Header     // the round that it has acted on and not yet answered, or nil
	nonces  map[pool.Hash]nonce
}

// Open begins a new incarnation in the open interval, and signs rep as its opening report. It fills in
// the fields that say whose report that is, and of which incarnation and round.
func (a *Agent) Open(rep *signed.Report, out *machine.Output) error {
	if err := cmp.Or(a.Ready(), a.mayShow(rep)); err != nil {
		return err
	}
	a.incarnation = &incarnation{number: pool.RandomNumber(a.random), reports: map[pool.Hash]bool{}, nonces: map[pool.Hash]nonce{}}
	if a.numbers.interval == a.interval() {
		a.incarnation.after = a.numbers.acted
		a.numbers.prepare(0, out)
	}
	a.report(rep, 0, pool.RandomHash(a.random))
	return nil
}

// Fresh reports whether a round is later than any that the agent has acted on.
func (a *Agent) Fresh(h *signed.Header) bool { return a.numbers.mayAct(h) }

// Act returns nil if the agent may act on an update. Its round number is then used up, and
// [Agent.Answer] will sign one report for it.
func (a *Agent) Act(c *signed.Certificate, u *signed.Update, out *machine.Output) error {
	h := c.Header
	if err := a.Follows(&h); err != nil {
		return err
	}
	switch {
	case u.Header.Digest() != h.Digest():
		return ErrUncertified
	case !a.Fresh(&h):
		return ErrUsed
	case a.incarnation == nil || !a.incarnation.reports[u.BasedOn]:
		return ErrOtherIncarnation
	}
	a.numbers.act(h.Round, out)
	a.incarnation.owed = &h
	return nil
}

// Answer signs rep as the answer to the round that the agent has just acted on. It fills in the
// same fields as [Agent.Open], and gives a result its nonce.
func (a *Agent) Answer(rep *signed.Report) error {
	if a.incarnation == nil || a.incarnation.owed == nil {
		return ErrUnasked
	}
	h := a.incarnation.owed
	if err := cmp.Or(a.Follows(h), a.mayShow(rep)); err != nil {
		return err
	}
	a.incarnation.owed = nil
	if rep.Result != nil {
		rep.Result.Nonce = a.drawNonce(h)
	}
	a.report(rep, h.Round, h.Digest())
	return nil
}

func (a *Agent) report(rep *signed.Report, round uint64, answers pool.Hash) {
	rep.Roster, rep.Interval, rep.Region = a.roster().Hash, a.interval(), a.self.ID
	rep.Incarnation, rep.After = a.incarnation.number, a.incarnation.after
	rep.Round, rep.Answers = round, answers
	a.incarnation.reports[rep.Sign(a.secret())] = true
}
