package signed_test

import (
	"runtime"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// costlyProof is replica 1's accusation of itself. Its round leaves every region out, under
// made-up stand-ins of 8,192 unconnected buses, and asks the regions for their data. A verifier
// that judged that request would clear the market, with a row of all buses for each of 4,000 islands.
// It would then find that the round proves nothing, so the replica would not be named.
func costlyProof(p *pooltest.Pool) *signed.Proof {
	const buses = 8192
	roster := p.Pool.Current()
	round := signed.Round{Header: signed.Header{Roster: roster.Hash, Interval: 1, Round: 1, Leader: 1}, Update: new(model.Update)}
	var m signed.Objects
	var problem []model.Input
	for _, agent := range roster.Agents {
		s := &model.StandIn{Equivalent: model.Equivalent{Region: agent.Party.ID}, InjectionsMW: make([]float64, buses)}
		for bus := range buses {
			s.Equivalent.Buses = append(s.Equivalent.Buses, len(m.StandIns)*buses+bus+1)
		}
		m.StandIns, round.Inputs = append(m.StandIns, s), append(round.Inputs, signed.Input{Absent: true, Digest: dispatch.StandInDigest(s)})
		problem = append(problem, model.Input{Region: agent.Party.ID, Interval: 1, StandIn: s})
	}
	solver := coordinator.NewSolver(roster.Settings.Market.Penalties)
	solver.Overdue = true
	round.Update, _ = solver.Solve(problem)
	round.Sign(p.Secret(pool.Replica(1)))
	return signed.ProveMiscomputation(round, m)
}

// The memory grows with the number of regions. With 40 it is ten times what it is here.
func TestCheckingAProofTakesMemoryInProportion(t *testing.T) {
	p := pooltest.New(4, 2)
	proof := costlyProof(p)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := message.Precheck(p.Pool, proof)
	runtime.ReadMemStats(&after)
	if size, taken := message.Size(proof), after.TotalAlloc-before.TotalAlloc; taken > 100*uint64(size) {
		t.Errorf("a proof of %d bytes takes %d to check, with this result: %v", size, taken, err)
	}
}

// The same proof with a wrong update would convict, and be kept for ever. It would be explained
// each time that a reader opened its page in a console.
func TestExplainingAProofTakesMemoryInProportion(t *testing.T) {
	p := pooltest.New(4, 2)
	proof := costlyProof(p)
	proof.Round.Update.Slices[0].Prices[0]++
	proof.Round.Sign(p.Secret(pool.Replica(1)))
	if err := proof.Verify(p.Pool); err != nil {
		return // nobody keeps it
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := document.NewContrast(p.Pool, proof)
	runtime.ReadMemStats(&after)
	if size, taken := message.Size(proof), after.TotalAlloc-before.TotalAlloc; taken > 100*uint64(size) {
		t.Errorf("a proof of %d bytes takes %d to explain, with this result: %v", size, taken, err)
	}
}

// A leader can name any digest as an absent region's stand-in, and then supply it in a proof.
func TestStandInInAProofIsHeldToItsTerritory(t *testing.T) {
	p := pooltest.New(4, 3)
	roster, honest := p.Pool.Current(), p.Miscomputation().Objects
	for name, change := range map[string]func(*model.StandIn){
		"":                 func(*model.StandIn) {},
		"another's number": func(s *model.StandIn) { s.Equivalent.Region = 3 },
		"another's bus": func(s *model.StandIn) {
			s.Equivalent.Buses, s.InjectionsMW = append(s.Equivalent.Buses, 1000), append(s.InjectionsMW, 0)
		},
		"a tie that is not":  func(s *model.StandIn) { s.Equivalent.Ties[0].MWPerRad++ },
		"another's line":     func(s *model.StandIn) { s.LineLimits = []model.Limit{{Branch: 1000, LowMW: -1, HighMW: 1}} },
		"too few injections": func(s *model.StandIn) { s.InjectionsMW = nil },
	} {
		s := &model.StandIn{Equivalent: pooltest.Copy(honest.Equivalents[0]).Network, Ratings: honest.Reports[0].Values.Ratings}
		s.InjectionsMW = make([]float64, len(s.Equivalent.Buses))
		change(s)
		m := signed.Objects{Reports: honest.Reports[1:], Equivalents: honest.Equivalents[1:], StandIns: []*model.StandIn{s}}
		inputs := signed.Inputs{{Absent: true, Digest: dispatch.StandInDigest(s)}}
		for _, rep := range m.Reports {
			inputs = append(inputs, signed.Input{Digest: rep.Digest()})
		}
		if _, err := m.Problem(roster, 1, inputs); (err == nil) != (name == "") {
			t.Errorf("a stand-in with %q: %v", name, err)
		}
	}
}
