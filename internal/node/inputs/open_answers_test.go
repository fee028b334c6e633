package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

func TestARequestForASecondCircuitThatNeverCameAnswersNoDoubt(t *testing.T) {
	if openbug.Expect(t, `the warnings are "", want "anew for branch 9"`) {
		return
	}
	a := newAmended(t, withParallelLines(8))
	a.Expect(a.Put(1, 0, line8Out), nil)
	a.enrol(3, withParallelLines(8, 9))
	a.Expect(a.Put(3, 0, statusOf(9, true)), nil)
	a.enrol(0, withParallelLines(8))
	a.runTo(4)
	a.enrol(0, withParallelLines(9))
	a.expectWarning("anew for branch 9")
}

func TestAPlanThatHasBeenAnsweredIsNotAskedForAgain(t *testing.T) {
	if openbug.Expect(t, `anew for branch 10", want ""`) {
		return
	}
	a := newAmended(t, withParallelLines(8))
	a.Expect(a.WriteFile("outages.csv", "interval,branch,status\n9,8,0\n"), nil)
	a.enrol(2, withParallelLines(9))
	a.Expect(a.Put(9, 0, statusOf(9, true)), nil)
	a.runTo(3)
	a.enrol(0, withParallelLines(10))
	a.expectWarning("")
}

// missTwoRosters has line 8 out, and an answer ready for the first of two rosters that come while the agent is down.
func (a *amended) missTwoRosters(first, second *grid.Region, answer grid.Inputs) {
	a.Helper()
	a.Expect(a.Put(1, 0, line8Out), nil)
	a.enrol(2, first)
	a.Expect(a.Put(2, 0, answer), nil)
	a.enrol(3, second)
	if all := a.Warnings().All(); len(all) > 0 {
		a.Fatal("the answer leaves", all)
	}
	a.Dispatch(1)
	a.Flush()
	a.open = 3
	a.Passed(2, 1)
	a.follow()
}

func TestAnAnswerHoldsThoughItsAgentMissesTwoRosters(t *testing.T) {
	if openbug.Expect(t, `and for branch 10", want ""`) {
		return
	}
	a := newAmended(t, withParallelLines(8))
	a.missTwoRosters(withParallelLines(9), withParallelLines(9, 10), statusOf(9, false))
	a.expectWarning("")
}

func TestAnAnswerForATwinNeedsNoDiscardAfterAMissedRoster(t *testing.T) {
	if openbug.Expect(t, `branch 9, but that number no longer stands for the same thing`) {
		return
	}
	first, next := withParallelLines(8, 9), withParallelLines(9, 10)
	first.Branch(8).LimitMW = first.Branch(9).LimitMW
	a := newAmended(t, first)
	a.missTwoRosters(next, next, grid.Inputs{Outages: []grid.Outage{{Branch: 9, InService: true}, {Branch: 10, InService: true}}})
	a.expectBid(`!"branch"`)
}
