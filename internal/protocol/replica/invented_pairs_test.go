package replica

import (
	"runtime"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The proof calls every region of Westmark absent, and invents a stand-in for the largest, in which each line has a term
// for every boundary bus. Its update has as many pairs of those lines as a round may. A pair is 27 bytes long.
func TestProofWithInventedPairsTakesMemoryInProportionToItsSize(t *testing.T) {
	const mostPerByte = 80
	regions := must(synth.Generate(synth.Options{Seed: 1})).Regions(1)
	p := pooltest.New(len(regions), 2, func(m *pool.Member) {
		if m.Party.Role == pool.AgentRole {
			m.Territory = pool.TerritoryOf(regions[m.Party.ID-1])
		}
	})
	r, largest := p.Pool.Current(), gridtest.Largest(regions).ID

	update := &model.Update{Slices: make([]model.Slice, len(regions))}
	rd := &signed.Round{Header: signed.Header{Roster: r.Hash, Interval: 1, Turn: 1, Round: 1, Leader: 1}, Update: update}
	proof := &signed.Proof{Offence: signed.Miscomputation, Round: rd}
	for i := range r.Agents {
		s := &model.EmptyStandIn(r.Region(i)).Frozen
		if r.Region(i) == largest {
			s = swollenStandIn(largest, &r.Agents[i].Territory, 0)
			zeros := func(n int) []float64 { return make([]float64, n) }
			buses, lines := len(s.Equivalent.Buses), must(interior.Open(s)).LineLimits
			update.Slices[i] = model.Slice{Prices: zeros(buses), Angles: zeros(buses), FinePrices: zeros(buses), FineAngles: zeros(buses),
				TieShadows: zeros(len(s.Equivalent.Ties)), LineShadows: zeros(len(lines))}
			update.Pairs = everyPairOf(largest, lines)
		}
		update.Slices[i].SlopeScale = 1
		proof.Objects.StandIns, rd.Inputs = append(proof.Objects.StandIns, s), append(rd.Inputs, signed.Input{Absent: true, Digest: dispatch.StandInDigest(s)})
	}
	rd.Sign(p.Secret(leader1))
	frame := message.Encode(proof)
	read := must(message.Read(r, frame, leader1, pool.ReplicaRole)).(*signed.Proof)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	flaw, err := read.Flaw(r)
	runtime.ReadMemStats(&after)
	if err != nil || flaw.What != "its signals are not those of its reports" {
		t.Errorf("the pairs were never measured: %+v, %v", flaw, err)
	}
	allocated := int(after.TotalAlloc - before.TotalAlloc)
	if t.Logf("a proof of %d kB with %d pairs allocates %d MB", len(frame)/1000, len(update.Pairs), allocated/1e6); allocated > mostPerByte*len(frame) {
		t.Errorf("that is over %d times its size", mostPerByte)
	}
}

func everyPairOf(region int, lines []model.Limit) (pairs []contingency.Pair) {
	for _, line := range lines {
		for _, outage := range lines {
			if line.Branch != outage.Branch && len(pairs) < contingency.MaxPairs {
				name := contingency.Name{Line: line.Branch, Outage: outage.Branch}
				pairs = append(pairs, contingency.Pair{Name: name, Regions: [2]int{region, region}, Factor: 0.5, RateMW: 100, Metered: true})
			}
		}
	}
	return pairs
}
