package sim

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// padsItsNetwork is an agent that opens with every bus on its boundary, and a megabyte of links
// between them. It does so anew every few seconds, and says nothing else.
var padsItsNetwork = treachery("pads its equivalent", pool.AgentRole, func(t traitor) plot {
	roster := t.w.pool.Current()
	buses := roster.Member(t.party).Territory.Buses
	genuine, _, _ := region.New().Open(t.w.market.region(1, t.party.ID))
	var incarnation uint64
	var next time.Duration
	opening := func(rep *signed.Report) []message.Message {
		incarnation++
		lines := &signed.Lines{Region: t.party.ID}
		e := &signed.Equivalent{Network: model.Equivalent{Region: t.party.ID, Buses: buses, Ties: genuine.Ties}, Lines: lines.Digest()}
		for from := range buses {
			for to := from + 1; to < len(buses) && (to == from+1 || to < 450); to++ {
				e.Network.Links = append(e.Network.Links, sparse.Edge{From: from, To: to, Weight: float64(10 + incarnation)})
			}
		}
		rep = clone(rep)
		rep.Incarnation, rep.BornMs, rep.Equivalent = incarnation, incarnation, e.Digest()
		rep.Values = model.Report{BaseMW: make([]float64, len(buses)), Ratings: rep.Values.Ratings, SlopeScale: rep.Values.SlopeScale, Exports: make([]model.Span, 1), Note: new(contingency.Note)}
		rep.Sign(t.secret(roster.Hash))
		return []message.Message{e, rep, lines}
	}
	var sent []message.Message
	var honest *signed.Report
	return func(p packet) (packets []packet) {
		var reply []message.Message
		switch m := p.Message.(type) {
		case *signed.Report:
			honest = m
		case *message.GetByDigest:
			if sent != nil {
				return []packet{{From: t.party, To: p.From, Message: sent[2]}}
			}
		}
		if p.From != t.party {
			return []packet{p}
		}
		if honest != nil && honest.Round == 0 && t.w.now >= next && incarnation < limits.MaxIncarnations {
			sent, next = opening(honest), t.w.now+3*time.Second
			reply = sent[:2]
		}
		for _, replica := range roster.Replicas {
			for _, m := range reply {
				packets = append(packets, packet{From: t.party, To: replica.Party, Message: m})
			}
		}
		return packets
	}
})

// With contingencies every agent is sent every region's equivalent, and again whenever it changes.
func TestAnAgentCannotFillTheOthersLinesWithItsEquivalent(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := must(synth.Generate(synth.Options{Seed: 2, Regions: 4, Buses: 800, Market: true}))
	w.Market.Interfaces = nil
	widest := slices.MaxFunc(w.Base(), func(a, b *grid.Region) int { return len(a.Buses) - len(b.Buses) }).ID
	s := audited(3, 2, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(widest - 1), What: padsItsNetwork})
	s.Settings.Market, s.Data = w.Market, func(n uint64) []*grid.Region { return w.Regions(int(n)) }
	s.Regions = 4
	updateBytes := 0
	s.Tap = func(_, to pool.Party, frame []byte) {
		if to == pool.Agent(widest%4+1) && message.PeekName(frame) == "Update" {
			updateBytes += len(frame)
		}
	}
	it := play(t, s).Intervals[2]
	t.Logf("%d rounds in %v, with %d bytes of updates to one agent", it.Rounds, it.Took(), updateBytes)
	if !it.Outcome.Saved() || slices.ContainsFunc(it.Outcome.Head.Absent, func(region int) bool { return region != widest }) || updateBytes > 500_000 {
		t.Errorf("the outcome is %+v, %+v", it.Outcome.Head, it.Outcome.Refusal)
	}
}
