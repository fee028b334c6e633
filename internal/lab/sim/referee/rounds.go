package referee

import (
	"fmt"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A place is a round number in an interval.
type place struct {
	interval uint64
	round    uint64
}

func (p place) before(q place) bool {
	return p.interval < q.interval || p.interval == q.interval && p.round < q.round
}

func (p place) String() string { return fmt.Sprintf("round %d of interval %d", p.round, p.interval) }

// acting checks promise 2: an agent acts only on an update that it was sent,
// whose certificate it was shown, and that is newer than all it has acted on. A
// restart changes nothing in that, unless the agent's disk was lost or put back.
type acting struct {
	sent, shown table[pool.Party, hash] // updates and certificates, by header
	last        map[pool.Party]place    // since the agent last lost its disk
	acted       table[pool.Party, hash]
	genuine     map[string]bool // certificates that no attacker has touched
}

func newActing() *acting {
	return &acting{table[pool.Party, hash]{}, table[pool.Party, hash]{}, map[pool.Party]place{}, table[pool.Party, hash]{}, map[string]bool{}}
}

func (c *acting) check(f *facts, observation any) error {
	switch o := observation.(type) {
	case Started:
		if o.Forgetful {
			delete(c.last, o.Party)
		}
	case Said:
		if m, ok := o.Message.(*signed.Certificate); ok {
			c.genuine[string(wire.Encode(m))] = true
		}
	case Heard:
		switch m := o.Message.(type) {
		case *signed.Update:
			c.sent.add(o.To, m.Header.Digest())
		case *signed.Certificate:
			if !o.To.IsReplica() && c.valid(f, m) {
				c.shown.add(o.To, m.Header.Digest())
			}
		}
	}
	if logged, ok := loggedHonestly(f, observation, machine.Acted); ok {
		return c.checkAct(f, logged.Party, place{logged.Event.Interval, logged.Event.Round}, logged.Event.Digest)
	}
	if said, rep, ok := saidHonestly[*signed.Report](f, observation); ok && rep.Round > 0 && !c.acted[said.From][rep.Answers] {
		return fmt.Errorf("%s answered %v without having logged that it acted", said.From, place{rep.Interval, rep.Round})
	}
	return nil
}

// valid counts a certificate's signers, and checks the signatures of one that an
// attacker has made.
func (c *acting) valid(f *facts, cert *signed.Certificate) bool {
	digest := cert.Header.Digest()
	if h := f.headers[digest]; h == nil || *h != cert.Header || cert.Agents == nil {
		return false
	}
	roster, genuine := f.roster(cert.Header.Roster), c.genuine[string(wire.Encode(cert))]
	replicas := map[int]bool{cert.Header.Leader: true}
	for _, s := range cert.Witnesses {
		if s.Header == digest && (genuine || s.Verify(roster) == nil) {
			replicas[s.Witness] = true
		}
	}
	group, err := roster.RoundGroup()
	return err == nil && 2*len(replicas) > len(roster.Replicas) && showsQuorum(roster, cert.Agents.Signers) &&
		(genuine || group.Verify(digest[:], cert.Agents.Signers, cert.Agents.Signature) == nil)
}

func (c *acting) checkAct(f *facts, agent pool.Party, at place, header hash) error {
	h := f.headers[header]
	switch {
	case !f.certifiable(header) || !c.shown[agent][header]:
		return fmt.Errorf("%s acted on %v, which was not attested", agent, at)
	case !c.sent[agent][header] || h.Final || at != place{h.Interval, h.Round}:
		return fmt.Errorf("%s acted in %v on something that is not that round's update", agent, at)
	case !c.last[agent].before(at) || !c.acted.add(agent, header):
		return fmt.Errorf("%s acted on %v, which is stale or replayed", agent, at)
	}
	c.last[agent] = at
	return nil
}
