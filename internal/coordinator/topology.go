package coordinator

import (
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

func (in *intake) onEquivalent(from pool.Party, e *protocol.Equivalent) error {
	if err := e.Verify(); err != nil {
		return err
	}
	in.topologies.PutEquivalent(from, e)
	in.topologies.Retry(e.Network.Region, in.retake)
	return nil
}

func (in *intake) onLines(from pool.Party, lines *protocol.Lines) error {
	if err := lines.Verify(); err != nil {
		return err
	}
	in.topologies.PutLines(from, lines)
	in.topologies.Retry(lines.Region, in.retake)
	return nil
}

// retake tries again with a report that was waiting for its topology.
func (in *intake) retake(from pool.Party, m *protocol.Report) { in.reject(from, in.take(from, m)) }

func (in *intake) askForTopologies() {
	in.topologies.Ask(in.now(), func(from pool.Party, digest protocol.Hash) {
		if p := in.peers.find(from); p != nil {
			p.ask(digest)
		} else {
			in.out.Post(from, &protocol.Need{Digests: []protocol.Hash{digest}})
		}
	})
}

// excuseTransfers gives time to an agent whose result has overtaken its lines. How
// much goes by the roster, so a small region cannot claim a large one's.
func (in *intake) excuseTransfers() {
	const bytesPerTerm = 10
	for _, region := range in.topologies.Overtaken() {
		position, _ := in.it.roster.Position(region)
		t := &in.it.roster.Agents[position].Territory // each line has at most one term for each end of a tie
		in.it.register.Excuse(position, len(t.Lines)*min(len(t.Ties), len(t.Buses))*bytesPerTerm)
	}
}
