package spool_test

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
)

// sitOut lets intervals pass without the region, whose last bid was in interval 1, and looks at the files after each.
func (f *fixture) sitOut(from, through uint64) {
	for n := from; n <= through; n++ {
		f.Passed(n, 1)
		_ = f.Poll()
	}
}

// The agent has heard of no interval since the first, when the feed writes those from the fifth on.
func TestGoodFilesWithAStandingRowGetInOnceTheirIntervalsCome(t *testing.T) {
	for _, standing := range []string{"", "1,2,20\n", "1,2,20\n3,2,21\n"} {
		for _, restartsAfter := range []uint64{0, 1, 2, 3, 4} {
			t.Run(fmt.Sprintf("%q, restart after %d", standing, restartsAfter), func(t *testing.T) {
				f := newWaitingAndBounded(t)
				f.Expect(f.WriteLoads(standing+"5,1,51\n5,2,20\n6,1,52\nend\n"), inputs.ErrBeyondBound)
				for n := uint64(1); n <= 4; n++ {
					if n == restartsAfter {
						f.Restart()
					}
					f.sitOut(n, n)
				}
				f.ExpectProblem("")
				f.ExpectLoads(5, true, 51, 20)
			})
		}
	}
}

func TestFilesThatBeginLaterGetInThoughTheLastGoodOnesDidToo(t *testing.T) {
	f := newWaitingAndBounded(t)
	f.sitOut(2, 3)
	f.Expect(f.WriteLoads("4,1,51\nend\n"), nil)
	f.PlaceFile("loads.csv", "interval,bus,mw\n6,1,52\nend\n")
	f.Restart()
	f.sitOut(3, 5)
	f.ExpectLoads(6, true, 52, 20)
}

func TestFilesThatWereTakenAreNotLeftAsRejectedByAStart(t *testing.T) {
	f := newWaitingAndBounded(t)
	f.Expect(f.WriteLoads("2,1,85\nend\n"), inputs.ErrBeyondBound)
	f.Passed(2, 1)
	f.Expect(f.WriteLoads("2,1,58\n3,1,58\nend\n"), nil)
	f.Restart()
	f.sitOut(2, 2)
	f.ExpectProblem("")
}

func TestNeitherTimeNorARestartLetsInFilesThatAreBeyondABound(t *testing.T) {
	for name, rows := range map[string]string{
		"the next load is mistyped":                  "2,1,58\n2,2,40\n",
		"so are all that follow":                     "2,1,58\n2,2,40\n3,1,58\n4,1,58\n",
		"a later one is":                             "2,1,50\n2,2,40\n3,1,50\n4,1,58\n",
		"the past is":                                "1,1,58\n1,2,40\n3,2,41\n",
		"one is, behind a bus that begins later":     "2,2,48\n4,1,51\n",
		"a bus has gone, and another has later rows": "2,2,40\n3,2,40\n4,2,40\n5,2,40\n6,2,40\n7,2,40\n8,2,40\n9,2,40\n10,2,40\n11,2,40\n",
		"a bus begins only much later":               "2,2,40\n3,2,40\n99,1,50\n",
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restarts ", restarts), func(t *testing.T) {
				f := newBounded(t)
				f.Expect(f.WriteLoads("1,1,50\n1,2,40\nend\n"), nil)
				f.Dispatch(1)
				f.Expect(f.WriteLoads(rows+"end\n"), inputs.ErrBeyondBound)
				for n := uint64(2); n <= 12; n++ {
					if restarts {
						f.Restart()
						f.Passed(n-1, n-1)
					}
					_ = f.Poll()
					f.ExpectProblem("max_jump_mw")
					f.ExpectLoads(n, false, 50, 40)
					f.Dispatch(n)
					_ = f.Poll()
				}
			})
		}
	}
}

func TestFilesThatWereTurnedAwayAreJudgedAnewUnderANewBound(t *testing.T) {
	f := newWaitingAndBounded(t)
	f.Expect(f.WriteLoads("2,1,58\nend\n"), inputs.ErrBeyondBound)
	f.Rules.MaxJumpMW = 10
	f.Restart()
	f.ExpectLoads(2, true, 58, 20)
	f.Rules.MaxJumpMW = 5
	f.Restart()
	if f.Vault.Map()["verdict"] != nil {
		t.Error("the verdict outlasts the files' being taken")
	}
}

// The load truly rose by three jumps in interval 3. The agent last bid in interval 1, and the pool has reached interval 6.
func TestAStepThatPassedWhileTheAgentWasAwayDoesNotLockItsFilesOut(t *testing.T) {
	const loads = "interval,bus,mw\n1,1,50\n2,1,50\n3,1,65\n4,1,65\n5,1,65\n6,1,66\n7,1,66\nend\n"
	for _, starts := range []int{0, 1, 2} { // with none, it was only cut off
		t.Run(fmt.Sprint(starts, " starts"), func(t *testing.T) {
			f := newWaitingAndBounded(t)
			f.PlaceFile("loads.csv", loads)
			f.Clock.Interval.Store(6)
			for i := range max(starts, 1) {
				if i < starts {
					f.Restart()
				}
				f.sitOut(1, 2)
				f.ExpectProblem("in interval 3")
			}
			f.sitOut(3, 5)
			f.ExpectProblem("")
			f.ExpectLoads(6, true, 66, 20)
		})
	}
}

func TestCatchingUpGivesATypingErrorOnlyTheJudgementThatItWasOwed(t *testing.T) {
	for reached, rows := range map[uint64]string{1: "2,1,58\n", 3: "2,1,50\n3,1,50\n4,1,66\n"} {
		t.Run(fmt.Sprint("the pool has reached interval ", reached), func(t *testing.T) {
			f := newWaitingAndBounded(t)
			f.PlaceFile("loads.csv", "interval,bus,mw\n1,1,50\n"+rows+"end\n")
			for n := reached; n < 12; n++ {
				f.Restart()
				f.sitOut(n, n)
				f.ExpectProblem("max_jump_mw")
			}
		})
	}
}

// Interval 2 is open, and the pool waits for the region. Its agent is not behind.
func TestATypingErrorThatComesJustAfterTheOpeningDoesNotGetInByItself(t *testing.T) {
	f := newWaitingAndBounded(t)
	f.Clock.Interval.Store(2)
	f.Expect(f.WriteLoads("1,1,50\n2,1,58\n3,1,58\nend\n"), inputs.ErrBeyondBound)
	f.sitOut(2, 4)
	f.ExpectProblem("max_jump_mw")
}

// The jump that is allowed grows until the files are taken, and they are taken together. So one mistyped row in a day's loads cannot keep out an outage for the rest of that day.
func TestFilesThatWereTurnedAwayAreJudgedAnewWhenAnyOfThemIsWritten(t *testing.T) {
	f := newWaitingAndBounded(t)
	f.Expect(f.WriteLoads("1,1,50\n2,1,92\n3,1,92\n4,1,62\nend\n"), inputs.ErrBeyondBound)
	for i, want := range []error{inputs.ErrBeyondBound, nil} {
		n := uint64(i + 2)
		f.sitOut(n, n)
		f.Expect(f.WriteFile("outages.csv", fmt.Sprintf("interval,branch,status\n%d,1,0\n", n+1)), want)
	}
	f.ExpectLoads(4, true, 62, 20)
}
