package referee

import (
	"fmt"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// blame checks promise 5: no honest party is named, nor ever signs two things
// that anyone could put side by side to name it.
type blame struct {
	headers  map[slot]hash
	children map[signed.Header]signed.Header // by all that two on one parent have in common
	reports  map[answer]*signed.Report
}

// An answer is a place for which an agent may sign one report.
type answer struct {
	roster hash
	place
	agent       pool.Party
	incarnation uint64 // either this is set,
	answers     hash   // or this
}

func newBlame() *blame {
	return &blame{map[slot]hash{}, map[signed.Header]signed.Header{}, map[answer]*signed.Report{}}
}

func (c *blame) check(f *facts, observation any) error {
	if logged, ok := loggedHonestly(f, observation, machine.Proved); ok && f.honest(logged.Event.Party) {
		return fmt.Errorf("%s names %s", logged.Party, logged.Event.Party)
	}
	switch o := observation.(type) {
	case Said:
		return c.checkSaid(f, o)
	case Heard:
		if proof, ok := o.Message.(*signed.Proof); ok {
			return checkProof(f, proof)
		}
	case Served:
		for _, proof := range o.Proofs {
			if accused := proof.Accused(); f.honest(o.Replica) && f.honest(accused) {
				return fmt.Errorf("the ledger of %s names %s", o.Replica, accused)
			}
		}
	}
	return nil
}

func checkProof(f *facts, proof *signed.Proof) error {
	if accused := proof.Accused(); f.honest(accused) && proof.Verify(f.Pool()) == nil {
		return fmt.Errorf("a proof of %s by %s passes", proof.Offence, accused)
	}
	return nil
}

func (c *blame) checkSaid(f *facts, said Said) error {
	if h := headerOf(said.Message); h != nil && f.honest(said.From) && said.From == pool.Replica(h.Leader) {
		if other, ok := c.headers[f.slot(h)]; ok && other != h.Digest() {
			return fmt.Errorf("%s signed two headers for %v", said.From, place{h.Interval, h.Round})
		}
		c.headers[f.slot(h)] = h.Digest()
		common := signed.Header{Roster: h.Roster, Interval: h.Interval, Turn: h.Turn, Leader: h.Leader, Parent: h.Parent}
		if other, ok := c.children[common]; ok && other != *h {
			if err := checkProof(f, signed.ProveEquivocation(other, *h)); err != nil {
				return err
			}
		}
		c.children[common] = *h
	}
	if _, rep, ok := saidHonestly[*signed.Report](f, said); ok {
		at := place{rep.Interval, rep.Round}
		for _, key := range []answer{{rep.Roster, at, said.From.Member(), rep.Incarnation, hash{}}, {rep.Roster, at, said.From.Member(), 0, rep.Answers}} {
			if other, ok := c.reports[key]; ok && other.Digest() != rep.Digest() {
				return fmt.Errorf("%s signed two reports for %v", said.From, at)
			}
			c.reports[key] = rep
		}
		// Whatever the rule above says, the real check must not accept a pair.
		key := answer{roster: rep.Roster, place: at, agent: said.From.Member()}
		if other := c.reports[key]; other != nil {
			if err := checkProof(f, signed.ProveDoubleReport(other, rep)); err != nil {
				return err
			}
		}
		c.reports[key] = rep
	}
	return nil
}
