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

func TestAFormerBranchsOtherRatingIsNotAskedFor(t *testing.T) {
	if openbug.Expect(t, `anew for branch 9", want ""`) {
		return
	}
	a := newAmended(t, withParallelLines(8, 9))
	a.Expect(a.Put(1, 0, ratingOf(8, 45)), nil)
	asFiled := withParallelLines(9).Branch(9).EmergencyMW
	a.Expect(a.Put(2, 0, grid.Inputs{Ratings: []grid.Rating{{Branch: 9, RateC: &asFiled}}}), nil)
	a.enrol(3, withParallelLines(8))
	a.runTo(4)
	a.enrol(0, withParallelLines(9))
	a.Expect(a.Put(4, 0, ratingOf(9, 45)), nil)
	a.expectWarning("")
}

func TestARowForAPostponedRebuildCountsOnceTheOldRowHasGone(t *testing.T) {
	if openbug.Expect(t, `anew for branch 9", want ""`) {
		return
	}
	const head = "interval,branch,status\n"
	a := newAmended(t, withParallelLines(8))
	a.Expect(a.WriteFile("outages.csv", head+"9,8,0\n"), nil)
	a.enrol(2, withParallelLines(9))
	a.Expect(a.WriteFile("outages.csv", head+"9,8,0\n9,9,0\n"), nil)
	a.enrol(0, withParallelLines(8))
	a.enrol(3, withParallelLines(9))
	a.runTo(4)
	for range 2 { // once more, to confirm that a row has gone
		a.Expect(a.WriteFile("outages.csv", head+"9,9,0\n"), nil)
	}
	a.expectWarning("")
}

func TestAnAnsweredRowIsNotAskedForWhenItsNumberGoesToAStranger(t *testing.T) {
	if openbug.Expect(t, `anew for branch 9, and for branch 10", want ""`) {
		return
	}
	const rows = "interval,branch,status\n1,9,0\n"
	a := newAmended(t, withParallelLines(9))
	a.Expect(a.WriteFile("outages.csv", rows), nil)
	a.enrol(2, withParallelLines(10))
	a.Expect(a.WriteFile("outages.csv", rows+"2,10,0\n"), nil)
	a.runTo(3)
	next := withStranger9(withParallelLines())
	next.Lines = append(next.Lines, *withParallelLines(10).Branch(10))
	a.enrol(0, next)
	a.expectWarning("")
}

func TestAMissedCircuitsInputAnswersNoDoubtThoughTheRebuildIsMissedToo(t *testing.T) {
	if openbug.Expect(t, `the warnings are "", want "anew for branch 9"`) {
		return
	}
	afterAMissedCircuit(t, true, 5).expectWarning("anew for branch 9")
}
