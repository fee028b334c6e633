package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

func TestLinesArePassedOnOnceAndOnlyFromTheirAgent(t *testing.T) {
	for _, from := range []pool.Party{pool.Agent(1), leader1} {
		b := started(t, Founded())
		b.heartbeat()
		b.run = b.p.Open()
		b.s.it.roster.Agents[0].Territory.Lines = make([]int, 10_000) // so that the region is large
		b.send(pool.Agent(1), b.run.Equivalents[0], b.run.Reports[0])
		if b.send(from, b.run.Topologies[0].Lines); (sent[protocol.Lines](b) == nil) != from.IsReplica() {
			t.Errorf("of lines from %s, it passed on %v", from, sent[protocol.Lines](b))
		}
		b.forget()
		if b.send(from, b.run.Topologies[0].Lines); sent[protocol.Lines](b) != nil {
			t.Errorf("%s can have the same lines passed on again", from)
		}
	}
}
