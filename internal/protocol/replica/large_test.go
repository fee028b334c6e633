package replica

import (
	"testing"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestLinesArePassedOnOnceAndOnlyFromTheirAgent(t *testing.T) {
	for _, from := range []pool.Party{pool.Agent(1), leader1} {
		b := started(t, Founded())
		b.heartbeat()
		b.run = b.p.Open()
		b.it.roster.Agents[0].Territory.Lines = make([]int, 10_000) // so that the region is large
		b.send(pool.Agent(1), b.run.Equivalents[0], b.run.Reports[0])
		if b.send(from, b.run.Topologies[0].Lines); (sent[signed.Lines](b) == nil) != from.IsReplica() {
			t.Errorf("of lines from %s, it passed on %v", from, sent[signed.Lines](b))
		}
		b.forget()
		if b.send(from, b.run.Topologies[0].Lines); sent[signed.Lines](b) != nil {
			t.Errorf("%s can have the same lines passed on again", from)
		}
	}
}

func TestAnAbridgedReportIsRestoredOnceAndOtherwiseAskedForWhole(t *testing.T) {
	b := ready(t).close()
	earlier, rd := b.run.Reports[0], b.run.Round()
	if earlier.Values.Bids == nil {
		t.Skip("only bids are abridged")
	}
	b.countersigns(rd)
	b.run.Answer(rd)
	b.deliver(leader1, b.run.Certificate)
	whole := b.run.Reports[0]
	since := func(round uint64) *signed.Report {
		return whole.WithValues(whole.Values.Abridged(&earlier.Values, round))
	}
	held := func() bool { return b.it.reports.Find(whole.Digest()) != nil }
	if since(earlier.Round).Verify(b.it.roster) == nil {
		t.Error("an abridged report verifies")
	}
	b.forget()
	if b.send(pool.Agent(1), since(earlier.Round+99)); held() || sent[message.GetByDigest](b) == nil {
		t.Error("a report that adds to an unknown one should be asked for whole")
	}
	spoiled := since(earlier.Round)
	spoiled.Values.Bids.Aggregates = []model.Bid{{}}
	if b.send(leader1, &signed.Objects{Reports: []*signed.Report{spoiled, since(earlier.Round)}}); held() {
		t.Error("a spoiled report was taken")
	}
	if b.send(leader1, &signed.Objects{Reports: []*signed.Report{since(earlier.Round)}}); held() {
		t.Error("one sender had two reports restored for one round")
	}
	if b.send(pool.Agent(1), since(earlier.Round)); !held() {
		t.Errorf("the agent's own was not restored: %v", b.events)
	}
}
