package coordinator

import (
	"encoding/gob"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/cpu"

	"tieline.dev/tieline/internal/lab/childtest"
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// A sentRound is an update and the reports behind it, as they would cross a link.
type sentRound struct {
	Inputs []sentInput
	Update []byte
}

type sentInput struct {
	Report, Equivalent []byte
	Lines              model.Lines
	Wiring             *model.Wiring
	Round              uint64
}

// honestInterval has reserves. Some seeds add losses, links and named contingencies, and half have a central solve.
func honestInterval(t *testing.T, seed uint64) (*testPool, *interval) {
	p := reservingPool()
	if seed%2 == 1 {
		p = p.centrally()
	}
	if seed%8 >= 4 {
		return p, p.solve(t, gridtest.RandomMarket(seed, 0)) // with absurd amounts
	}
	return p, p.solve(t, addRandomLinks(ordinaryLossyMarket(seed, 0, seed%4 < 2), seed, 0))
}

// The test runs itself again as the witness, compiled to fuse products with sums as arm64 does.
func TestAWitnessThatRoundsDifferentlyDoubtsNoHonestLeader(t *testing.T) {
	longtest.Only(t)
	const variable = "TIELINE_TEST_ROUNDS"
	if name := os.Getenv(variable); name != "" {
		witnessRounds(t, name)
		return
	}
	if runtime.GOARCH != "amd64" || !cpu.X86.HasFMA || !cpu.X86.HasAVX2 {
		t.Skip("this processor rounds in only one way")
	}
	intervals := make([][]sentRound, 400)
	for seed := range intervals {
		_, iv := honestInterval(t, uint64(seed))
		for n, u := range iv.updates {
			sent := sentRound{Update: wire.Encode(u)}
			for _, in := range iv.inputs[n] {
				sent.Inputs = append(sent.Inputs, sentInput{wire.Encode(in.Report), wire.Encode(in.Equivalent), in.Lines, in.Wiring, in.Round})
			}
			intervals[seed] = append(intervals[seed], sent)
		}
	}
	file, err := os.Create(filepath.Join(t.TempDir(), "rounds"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := gob.NewEncoder(file).Encode(intervals); err != nil {
		t.Fatal(err)
	}
	childtest.Reads(t, "internal/power") // another processor may have other files
	witness := exec.Command("go", "test", "-count=1", "-run", t.Name(), ".", "-method", *methodFlag)
	witness.Env = append(os.Environ(), "GOAMD64=v3", variable+"="+file.Name())
	if said, err := witness.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}

func witnessRounds(t *testing.T, name string) {
	file, err := os.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var intervals [][]sentRound
	if err := gob.NewDecoder(file).Decode(&intervals); err != nil {
		t.Fatal(err)
	}
	decode := func(data []byte, v wire.Value) {
		if err := wire.DecodeOwn(data, v); err != nil {
			t.Fatal(err)
		}
	}
	for seed, rounds := range intervals {
		p, own := honestInterval(t, uint64(seed)) // for the pool's rules
		witness := SolverUnder(p.leader.rules())
		witness.Overdue = p.witness.Overdue
		var last *model.Update
		for n, sent := range rounds {
			in, u := slices.Clone(own.inputs[0]), new(model.Update)
			decode(sent.Update, u)
			for i, x := range sent.Inputs {
				in[i].Report, in[i].Equivalent = new(model.Report), new(model.Equivalent)
				in[i].Lines, in[i].Wiring, in[i].Round, in[i].Answered = x.Lines, x.Wiring, x.Round, last
				decode(x.Report, in[i].Report)
				decode(x.Equivalent, in[i].Equivalent)
			}
			if verdict := witness.Check(in, u); verdict != check.Follows {
				t.Errorf("seed %d: round %d is judged %q", seed, n+1, verdict)
			}
			if witness.Contingencies.On() {
				wantOutageFlaw(t, p, in, u, "")
			}
			last = u
		}
	}
}
