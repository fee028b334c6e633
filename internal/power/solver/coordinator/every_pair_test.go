package coordinator

import (
	"errors"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// The replicas solve by the rules of format 3, and the others judge by the newest.
func TestReplicasThatAllLieCannotLetGoOfAPair(t *testing.T) {
	t.Parallel()
	unguarded, _ := leftUnguarded(t)
	for name, iv := range map[string]*interval{
		"flooded":            floodedByAll(t, magnifying(50), 1),
		"flooded and absent": floodedByAll(t, magnifying(50), 1, 1),
		"unguarded":          unguarded,
	} {
		in := slices.Clone(iv.inputs[iv.final-1])
		for i := range in {
			in[i].Flooded = false
		}
		iv.leader = SolverUnder(iv.leader.rules().WithFormat3(false))
		if verdict := iv.leader.Check(in, iv.updates[iv.final-1]); verdict != check.Contradicts {
			t.Errorf("to a witness, a schedule in which a region is %s %v", name, verdict)
		}
		if err := errors.Join(iv.auditOf(1), iv.auditOf(2)); !errors.Is(err, contingency.ErrLetsGo) {
			t.Errorf("of a region that is %s, the agents say: %v", name, err)
		}
	}
}

// The absent region's lines all have next to no emergency rating, and bring two pairs each.
func TestEveryPairOfAnAbsurdRegionIsPriced(t *testing.T) {
	t.Parallel()
	b := heldWithTinyRatings(t, newTestPool().centrally())
	if b.Contingencies.Unguarded || len(b.Pairs()) < heldPairs/2 {
		t.Errorf("it counts %+v, and prices %d pairs", b.Contingencies, len(b.Pairs()))
	}
}

func TestAnIntervalWithAPairThatCannotBePricedHasNoDispatch(t *testing.T) {
	t.Parallel()
	if err := playBesideAVastLoop(t); !errors.As(err, new(*model.Failure)) {
		t.Errorf("it ends with %v", err)
	}
}

func TestATunerThatStaysAwayCannotHaveTheIntervalRefused(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `prices or angles are out of range`) {
		return
	}
	wantAbout(t, "", playBesideAVastLoop(t))
}

func playBesideAVastLoop(t *testing.T) error {
	p, data := newTestPool().centrally(), throughFlow(2, 4, 10)
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{4, 103}}
	}
	p.solve(t, data)
	lie, err := refrozen(p.standIns[2], func(f *model.Frozen) { withVastLoop(f, 1e7) })
	if err != nil {
		t.Fatal(err)
	}
	p.absent, p.standIns[2] = map[int]bool{2: true}, lie
	_, err = p.play(data)
	return err
}
