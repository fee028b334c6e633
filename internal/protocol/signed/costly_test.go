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
		zeros := make([]float64, buses)
		s := &model.Frozen{Equivalent: model.Equivalent{Region: agent.Party.ID}, InjectionsMW: zeros, Angles: zeros, BusMW: zeros}
		for bus := range buses {
			s.Equivalent.Buses = append(s.Equivalent.Buses, len(m.StandIns)*buses+bus+1)
		}
		s.Wiring = &model.Wiring{Buses: s.Equivalent.Buses}
		m.StandIns, round.Inputs = append(m.StandIns, s), append(round.Inputs, signed.Input{Absent: true, Digest: dispatch.StandInDigest(s)})
		problem = append(problem, model.Input{Region: agent.Party.ID, Interval: 1, StandIn: &model.StandIn{Frozen: *s}})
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
	left := &p.Close().Answers.Reports[0].Result.StandIn.Frozen
	for name, change := range map[string]func(*model.Frozen){
		"":                 func(*model.Frozen) {},
		"another's number": func(s *model.Frozen) { s.Equivalent.Region = 3 },
		"another's bus": func(s *model.Frozen) {
			s.Wiring.Buses, s.BusMW = append(s.Wiring.Buses, 1000), append(s.BusMW, 0)
			s.Equivalent.Buses, s.InjectionsMW, s.Angles = append(s.Equivalent.Buses, 1000), append(s.InjectionsMW, 0), append(s.Angles, 0)
			s.RelaxedMW, s.FineAngles = nil, nil
		},
		"a tie that is not":  func(s *model.Frozen) { s.Equivalent.Ties[0].MWPerRad++ },
		"another's line":     func(s *model.Frozen) { s.Wiring.Lines[len(s.Wiring.Lines)-1].ID = 1000 },
		"too few injections": func(s *model.Frozen) { s.InjectionsMW = nil },
	} {
		s := pooltest.Copy(left)
		change(s)
		m := signed.Objects{Reports: honest.Reports[1:], Equivalents: honest.Equivalents[1:], StandIns: []*model.Frozen{s}}
		inputs := signed.Inputs{{Absent: true, Digest: dispatch.StandInDigest(s)}}
		for _, rep := range m.Reports {
			inputs = append(inputs, signed.Input{Digest: rep.Digest()})
		}
		if _, err := m.Problem(roster, 1, inputs); (err == nil) != (name == "") {
			t.Errorf("a stand-in with %q: %v", name, err)
		}
	}
}
