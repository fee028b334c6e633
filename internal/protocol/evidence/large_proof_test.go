package evidence_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// With a mesh, a report takes hundreds of times its bytes in memory.
func TestALargeRegionCannotEscapeAProofByTheMemoryThatItsReportsTake(t *testing.T) {
	const buses, lines = 2600, 2000
	regions := pooltest.Regions(4, buses)
	liar, placing := regions[1], new(model.Placing)
	for i, bus := range liar.Buses {
		liar.Gens, placing.Buses = append(liar.Gens, grid.Gen{ID: 1_000_000 + i, Bus: bus.ID}), append(placing.Buses, i)
	}
	network, err := interior.New(liar)
	if err != nil {
		t.Fatal(err)
	}
	placing.Mesh, placing.Lines = network.Mesh, placing.Buses[:lines]
	p, out := pooltest.NewOn(regions, grid.Market{}), new(machine.Output)
	proof := p.DoubleReport()
	for i, rep := range proof.Reports {
		rep.Values = model.Report{BaseMW: make([]float64, len(network.Equivalent.Buses)+lines), Monitored: make([]model.Limit, lines), Movable: i}
		rep.Values.Bids = &model.Bids{Placing: placing, Offers: slices.Repeat([]model.Bid{{HighMW: 1}}, buses)}
		rep.Sign(p.Secret(proof.Accused()))
	}
	proof = signed.ProveDoubleReport(proof.Reports[0], proof.Reports[1])
	if wire.Decode(wire.Encode(proof), new(signed.Proof)) == nil {
		t.Fatal("its bytes pay for its memory, so this shows nothing")
	}
	if err := proof.Verify(p.Pool); err != nil {
		t.Fatal(err)
	}
	reload(t, out, p).File(p.Pool, evidence.Incident{Proof: proof}, out)
	if !reload(t, out, p).Bars(proof.Accused()) || len(evidence.Stored(out.Store)) != 1 {
		t.Error("a restart has lost the proof")
	}
}
