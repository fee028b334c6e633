package replica

import (
	"errors"

	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/turn"
	"tieline.dev/tieline/internal/timer"
)

// A court acts against a party that has done what no honest one would. It bars a party only for a
// proof that it has verified. For less it only leaves a region out of the open interval.
type court struct {
	self          *member
	clock         *timer.Clock
	it            *interval
	out           *Output
	turns         *turn.Tracker
	evidenceStore *evidence.Store
	peers         *peers
}

// convict bars the party that a proof names, if the proof holds, and tells the
// other replicas. If that party leads, the next step ends its turn.
//
// One proof for each key is enough. The holder of a convicted key can sign any number more, so none of those is checked.
func (c *court) convict(proof *signed.Proof) error {
	if proof.AccusesOneOf(c.self.pool(), c.evidenceStore.Convicted()) {
		return nil
	}
	if err := proof.Verify(c.self.pool()); err != nil {
		return err
	}
	_, interval, round := proof.When()
	incident := evidence.NewIncident(proof)
	incident.DetectedRound, incident.DetectedMs = round, max(c.clock.Wall.UnixMilli(), 0)
	if interval == c.it.number {
		incident.DetectedRound = max(round, c.it.roundStore.Highest(c.turns.Turn()))
	}
	c.evidenceStore.File(c.self.pool(), incident, &c.out.Output)
	// The peers have often found the same lie themselves, so a large proof waits for their statuses.
	if message.Size(proof) <= limits.SmallProofBytes {
		c.peers.send(proof)
	}
	for _, p := range c.peers.all {
		p.proofs[proof.Key(c.self.pool())] = timer.Timer(c.clock.Running + limits.Retry)
	}
	if c.peers.find(proof.Accused()) != nil {
		c.out.Post(proof.Accused(), proof) // so that its operator learns that its key is abused
	}
	c.out.event(machine.Event{
		Kind: machine.Proved, Interval: interval, Round: round, Party: proof.Accused(), Digest: incident.Digest(), Detail: proof.Offence.String(),
	})
	return nil
}

// remind sends a peer on a new link the small proofs that convict may have sent while the link was down.
// Gossip would not reach the accused, whose statuses are not heard.
func (c *court) remind(peer pool.Party) {
	for _, accused := range c.evidenceStore.Proved() {
		proof := c.evidenceStore.Against(accused)
		_, interval, _ := proof.When()
		if interval == c.it.number && (peer == accused || !c.evidenceStore.Bars(peer)) && message.Size(proof) <= limits.SmallProofBytes {
			c.out.Post(peer, proof)
		}
	}
}

// expel leaves a region out for a report that does not follow from its round.
func (c *court) expel(rep *rounds.Report, fault error) {
	c.it.register.Fault(rep.Index, fault.Error(), c.clock.Running)
	c.it.reports.Borrow(rep) // the peers may ask for its topology
	c.peers.send(&signed.Objects{Reports: []*signed.Report{rep.Report}})
}

// blame leaves out the region that a failed solve points at, if it points at one.
func (c *court) blame(err error) bool {
	unfit, ok := errors.AsType[*coordinator.Unfit](err)
	if ok {
		index, _ := c.it.roster.Index(unfit.Region)
		c.it.register.Fault(index, unfit.Error(), c.clock.Running)
	}
	return ok
}
