package protocol

import (
	"errors"

	"tieline.dev/tieline/internal/protocol/pool"
)

// Precheck does a message's costly checks ahead of time, so that the goroutine
// of each link bears the cost of what it delivers. The state machines never
// rely on it: they make the same checks, and find the successes remembered.
// A message that fails is of no use to them, and may be dropped.
func Precheck(p *pool.Pool, m Message) error {
	if err := CheckBounds(p, m); err != nil {
		return unlessEarly(err)
	}
	return precheck(p, m)
}

func precheck(p *pool.Pool, m Message) error {
	under := func(hash Hash, verify func(*pool.Roster) error) error {
		r, err := p.Roster(hash)
		if err != nil {
			return unlessEarly(err)
		}
		return verify(r)
	}
	switch m := m.(type) {
	case *Equivalent:
		return m.Verify()
	case *Lines:
		return m.Verify()
	case *Report:
		if m.Abridged() { // only a replica's state machine holds what it leaves out
			return nil
		}
		return under(m.Roster, m.Verify)
	case *Share:
		return under(m.Header.Roster, m.Header.Verify)
	case *Certificate:
		return under(m.Header.Roster, m.Verify)
	case *Lock:
		return unlessEarly(m.Verify(p))
	case *Proposal:
		// The receiver must see a signed header even if the content is bad, since it
		// may be the leader's second for that round. It then rejects the content itself.
		_ = m.Verify(p)
		return under(m.Header.Roster, m.Header.Verify)
	case *Round:
		if m.Parent != nil {
			return precheck(p, m.Parent)
		}
	case *Proof:
		return unlessEarly(m.Verify(p))
	case *Outcome:
		return unlessEarly(m.VerifySignatures(p))
	case *Records:
		// Only a lone outcome can be larger than a batch, and no forgery of that size may wait for its check.
		if len(m.Outcomes) == 1 && Size(m) > FetchBytes {
			return unlessEarly(m.Outcomes[0].Verify(p))
		}
	case *Notice:
		if err := precheck(p, m.Latest); err != nil || m.InForce == nil {
			return err
		}
		return precheck(p, m.InForce)
	case *Amendments:
		_, err := p.Amend(m.List...)
		return err
	case *Materials:
		for _, rep := range m.Reports {
			if err := precheck(p, rep); err != nil {
				return err
			}
		}
	}
	return nil
}

// unlessEarly forgives a message for naming a roster that is not known yet,
// since the amendment may be just ahead of it in the queue.
func unlessEarly(err error) error {
	if errors.Is(err, pool.ErrUnknownRoster) {
		return nil
	}
	return err
}

// PrecheckFrame is Precheck for a message that Decode has just read from this frame.
// A report has one encoding, so the bytes that came are the bytes that were signed,
// and they are hashed as they are.
func PrecheckFrame(p *pool.Pool, frame []byte, m Message) error {
	rep, ok := m.(*Report)
	if !ok || rep.Abridged() {
		return Precheck(p, m)
	}
	r, err := p.Roster(rep.Roster)
	if err == nil {
		err = CheckBounds(p, rep)
	}
	if err != nil {
		return unlessEarly(err)
	}
	return rep.VerifyEncoded(r, frame[1:])
}

// A preparation is a report that has passed Fits, Whole and Consistent.
type preparation struct {
	whole    *Report
	topology Topology
}

// Prepare makes the checks that follow Verify ahead of time, with the topology that
// the report is expected to name. It remembers only success. So if the guess is wrong,
// or the report is bad, the replica makes the checks itself and draws the conclusions.
func (rep *Report) Prepare(p *pool.Pool, t Topology) {
	r, err := p.Roster(rep.Roster)
	if err != nil || rep.Abridged() || t.Equivalent == nil || rep.NeedsLines() && t.Lines == nil || rep.Verify(r) != nil || rep.Fits(r, t.Equivalent) != nil {
		return
	}
	whole, err := rep.Whole(r, t)
	if err != nil || whole.Consistent(r, t.Equivalent) != nil {
		return
	}
	rep.prepared = preparation{whole, t}
}

// Prepared returns the whole report if Prepare passed it with this very topology, or nil.
func (rep *Report) Prepared(t Topology) *Report {
	if rep.prepared.topology != t {
		return nil
	}
	return rep.prepared.whole
}
