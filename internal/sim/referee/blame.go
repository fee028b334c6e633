package referee

import (
	"fmt"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// blame checks promise 5: no honest party is named, nor ever signs two things
// that anyone could put side by side to name it.
type blame struct {
	headers map[protocol.Slot]hash
	reports map[answer]hash
}

// An answer is a place for which an agent may sign one report.
type answer struct {
	round
	agent pool.Party
}

func newBlame() *blame { return &blame{map[protocol.Slot]hash{}, map[answer]hash{}} }

func (c *blame) check(f *facts, observation any) error {
	if logged, ok := loggedHonestly(f, observation, protocol.Proved); ok && f.honest(logged.Event.Party) {
		return fmt.Errorf("%s names %s", logged.Party, logged.Event.Party)
	}
	switch o := observation.(type) {
	case Said:
		return c.checkSaid(f, o)
	case Heard:
		if proof, ok := o.Message.(*protocol.Proof); ok {
			return checkProof(f, proof)
		}
	case Served:
		for _, incident := range o.Record.Incidents {
			if accused := incident.Proof.Accused(); f.honest(o.Replica) && f.honest(accused) {
				return fmt.Errorf("the ledger of %s names %s", o.Replica, accused)
			}
		}
	}
	return nil
}

func checkProof(f *facts, proof *protocol.Proof) error {
	if accused := proof.Accused(); f.honest(accused) && proof.Verify(f.Pool()) == nil {
		return fmt.Errorf("a proof of %s by %s passes", proof.Offence, accused)
	}
	return nil
}

func (c *blame) checkSaid(f *facts, said Said) error {
	if h := headerOf(said.Message); h != nil && f.honest(said.From) && said.From == pool.Replica(h.Leader) {
		if other, ok := c.headers[h.Slot()]; ok && other != h.Digest() {
			return fmt.Errorf("%s signed two headers for %v in one term", said.From, place{h.Interval, h.Round})
		}
		c.headers[h.Slot()] = h.Digest()
	}
	if _, rep, ok := saidHonestly[*protocol.Report](f, said); ok && rep.Round > 0 {
		at := answer{round{rep.Roster, place{rep.Interval, rep.Round}}, said.From}
		if other, ok := c.reports[at]; ok && other != rep.Digest() {
			return fmt.Errorf("%s signed two reports for %v", said.From, at.place)
		}
		c.reports[at] = rep.Digest()
	}
	return nil
}
