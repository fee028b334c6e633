package rounds

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestNobodyButItsAgentReplacesARegionsTopology(t *testing.T) {
	c, ts := pooltest.New(4, 12).Close(), NewTopologies(nil)
	rep, own, agent := c.Answers.Reports[0], c.Topologies[0], pool.Agent(1)
	var asked []pool.Hash
	readable := func() bool {
		_, enough := ts.For(agent, rep)
		ts.Ask(0, func(_ pool.Party, digest pool.Hash, _ bool) bool {
			asked = append(asked, digest)
			return true
		})
		return enough
	}
	readable()
	if ts.PutEquivalent(agent, own.Equivalent); readable() || ts.Waiting(1) != rep {
		t.Fatal("a result is read without its lines, or is not kept until they come")
	}
	if ts.PutLines(agent, own.Lines); !readable() || len(asked) != 2 || asked[0] != rep.Equivalent || asked[1] != own.Lines.Digest() {
		t.Fatalf("the agent was asked for %v", asked)
	}
	other := signed.Topology{Equivalent: &signed.Equivalent{Network: own.Equivalent.Network}, Lines: &signed.Lines{Region: 1}}
	for _, from := range []pool.Party{pool.Agent(2), pool.Replica(1)} {
		ts.PutEquivalent(from, other.Equivalent)
		if ts.PutLines(from, other.Lines); !readable() || ts.Find(1, other.Equivalent.Digest()).Equivalent != nil {
			t.Errorf("%s can send a topology that it was not asked for", from)
		}
	}
}

func TestOnlyTheLinesThatAreBeingStudiedGoUnasked(t *testing.T) {
	c := pooltest.New(4, 12).Close()
	rep, ts := c.Answers.Reports[0], NewTopologies(nil)
	asks := func(now time.Duration) (asked bool) {
		ts.For(pool.Replica(1), rep)
		ts.Ask(now, func(pool.Party, pool.Hash, bool) bool { asked = true; return true })
		return asked
	}
	if !asks(0) {
		t.Error("a peer is not asked about a region whose agent has sent nothing")
	}
	if ts.Studying(1, pool.Hash{1}, time.Hour); !asks(time.Minute) {
		t.Error("the study of other lines puts the request off")
	}
}
