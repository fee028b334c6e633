package replica

import (
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func (in *receiver) onEquivalent(from pool.Party, e *signed.Equivalent) error {
	if err := e.Verify(); err != nil {
		return err
	}
	in.topologies.PutEquivalent(from, e)
	in.topologies.Retry(e.Network.Region, in.retake)
	return nil
}

func (in *receiver) onSwitching(from pool.Party, m *message.Switching) error {
	base := in.topologies.Base(from.ID, m.Base, in.clock.Running)
	if base == nil {
		return nil
	}
	e, err := m.On(in.self.pool(), base)
	if err != nil {
		return err
	}
	return in.onEquivalent(from, e)
}

// onRewiring waits for the node's study as long as the region itself may take for an answer. An agent
// whose lines take longer to study has delayed nobody's answer but its own.
func (in *receiver) onRewiring(from pool.Party, m *message.Rewiring) {
	if lines := m.Restored(); !lines.IsZero() {
		wait := limits.LongGrace + in.it.timing.WorkTime(in.it.roster.Extents.Of(from.ID).Buses)
		in.topologies.Studying(from.ID, lines, in.clock.Running+wait)
	}
}

func (in *receiver) onLines(from pool.Party, lines *signed.Lines) error {
	if err := lines.Verify(); err != nil {
		return err
	}
	if in.topologies.PutLines(from, lines) && !from.IsReplica() {
		in.passOnLines(lines)
	}
	in.topologies.Retry(lines.Region, in.retake)
	return nil
}

// retake tries again with a report that was waiting for its topology.
func (in *receiver) retake(from pool.Party, m *signed.Report) { in.out.reject(from, in.take(from, m)) }

// askForTopologies puts off a request while its agent is quiet. The waits between requests would
// otherwise grow during an outage, and an agent that came back within its patience could be left out
// before it was asked again.
func (in *receiver) askForTopologies() {
	in.topologies.Ask(in.clock.Running, func(from pool.Party, digest pool.Hash, lines bool) bool {
		if p := in.peers.find(from); p != nil {
			p.requests.remind(digest)
			return true
		}
		index, _ := in.it.roster.Index(from.ID)
		switch {
		case in.it.register.Quiet(index, in.clock.Running):
			return false
		case lines && !in.mayAskForLines(from.ID, digest):
			return false
		default:
			in.out.Post(from, &message.GetByDigest{Digests: []pool.Hash{digest}})
		}
		return true
	})
}

// excuseTransfers gives time to an agent whose result has overtaken its lines.
func (in *receiver) excuseTransfers() {
	for _, region := range in.topologies.Overtaken() {
		index, _ := in.it.roster.Index(region)
		in.it.register.Excuse(index)
	}
}
