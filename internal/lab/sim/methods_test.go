package sim

import (
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"testing"

	_ "tieline.dev/tieline/internal/lab/headroom"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/pool"
)

// -admm puts the faults of every test to the other method too. It is off because that took another 499 s of
// processor time, and the long tests give it by themselves. Give it to replay a failure under ADMM. See
// journal/decisions/both-methods.md.
var plainFlag = flag.Bool("admm", false, "run every pool with ADMM rounds, whatever method its test gives or draws")

// TestMain runs the tests as they are written, in which a pool bids unless it says
// otherwise or its seed draws ADMM rounds. The long tests then run once more, with
// -admm, unless that flag or -seeds has already said what to run.
func TestMain(m *testing.M) {
	// A run keeps little and makes much garbage, so collecting less often saves time. The limit is for the largest pools.
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(6 << 30)
	flag.Parse()
	chosen := false
	flag.Visit(func(f *flag.Flag) { chosen = chosen || f.Name == "admm" || f.Name == "seeds" })
	if chosen || !longtest.Enabled() {
		os.Exit(m.Run())
	}
	code := runUnder(m, "false")
	if runUnder(m, "true") != 0 {
		fmt.Println("The failures just above are under ADMM rounds: replay them with -admm.")
		code = 1
	}
	os.Exit(code)
}

// runUnder sets -admm as the command line would, so that the process which plays an open bug is given it too.
func runUnder(m *testing.M, admm string) int {
	if err := flag.Set("admm", admm); err != nil {
		panic(err)
	}
	return m.Run()
}

// needsBids skips a test that -admm would leave nothing to show.
func needsBids(t *testing.T) {
	if *plainFlag {
		t.Skip("it is about bids")
	}
}

// lasting keeps a pool that bids going for some rounds, which a plain one takes anyway.
func lasting(rounds uint64, s Scenario) Scenario {
	if s.Settings.Method != pool.ADMM && !*plainFlag {
		s.Settings.MinRounds = max(s.Settings.MinRounds, rounds)
	}
	return s
}

// held makes a scenario last until the rounds at which its faults are to strike.
// Left alone, a pool that bids would be done sooner, and they would all fall on the final round.
func held(s Scenario) Scenario {
	for _, f := range s.Faults {
		if f.At.Round > 1 && f.At.Round < finalRound {
			s = lasting(f.At.Round, s)
		}
	}
	return s
}
