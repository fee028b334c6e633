package inputs_test

import (
	"fmt"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

// missARebuild has line 9 take the place of 8 in interval 2, with an input that was given ahead. The agent is down
// until interval 3, by when 8 is back: from that interval, or with 0 at once.
func (a *amended) missARebuild(rebuilt *grid.Region, ahead grid.Inputs, backFrom uint64) {
	a.Helper()
	a.enrol(2, rebuilt)
	a.Expect(a.Put(2, 0, ahead), nil)
	a.Dispatch(1)
	a.Flush()
	a.enrolUnseen(backFrom, withParallelLines(8))
	a.open = 3
	a.Passed(2, 1)
	a.follow()
}

func TestAnOutageIsDoubtedThoughTheAgentMissedTheWholeLifeOfItsBranch(t *testing.T) {
	a := newAmended(t, withParallelLines(8))
	a.missARebuild(withParallelLines(9), statusOf(9, false), 3)
	a.expectAsked("branch 8", line8Out)
	a.expectBid(`"branch":8`)
}

func TestAMissedBranchThatTookNoOthersPlaceLeavesNoDoubt(t *testing.T) {
	a := newAmended(t, withParallelLines(8))
	a.missARebuild(withParallelLines(8, 9), statusOf(9, false), 3)
	a.expectWarning("")
	a.expectBid(`!"branch"`)
}

func TestAnAgentThatMissedARebuildAndItsUndoingAsksWhatAnyOtherWould(t *testing.T) {
	if openbug.Expect(t, `the warnings are "", want "anew for branch 8"`) {
		return
	}
	t.Run("it was undone at once", func(t *testing.T) {
		a := newAmended(t, withParallelLines(8))
		a.missARebuild(withParallelLines(9), statusOf(9, false), 0)
		a.expectAsked("branch 8", line8Out)
	})
	t.Run("the outage had ended", func(t *testing.T) {
		a := newAmended(t, withParallelLines(8))
		a.Expect(a.Put(1, 0, line8Out), nil)
		a.missARebuild(withParallelLines(9), statusOf(9, true), 3)
		a.expectAsked("branch 8", statusOf(8, true))
	})
}

// afterASuccessorsAbsence had line 8 out when others took its place. One of those was then left out of the file for
// a while, and is back. Only the rest have been given a status.
func afterASuccessorsAbsence(t *testing.T, absent int, rest ...int) *amended {
	a := newAmended(t, withParallelLines(8))
	a.Expect(a.Put(1, 0, line8Out), nil)
	all := withParallelLines(slices.Sorted(slices.Values(append([]int{absent}, rest...)))...)
	a.enrol(2, all)
	a.runTo(2)
	a.sitOutTo(3, 1)
	a.enrol(0, withParallelLines(rest...))
	var answer grid.Inputs
	for _, id := range rest {
		answer.Outages = append(answer.Outages, grid.Outage{Branch: id, InService: true})
	}
	a.Expect(a.Put(3, 0, answer), nil)
	a.runTo(3 + 3*inputs.KeptWhole)
	a.expectWarning("")
	a.Restart()
	a.enrol(0, all)
	return a
}

func TestAnUnansweredDoubtComesBackWithItsSuccessor(t *testing.T) {
	for _, ids := range [][]int{{9}, {9, 10}, {10, 9}} {
		a := afterASuccessorsAbsence(t, ids[0], ids[1:]...)
		a.expectAsked("branch 9", statusOf(ids[0], false))
		a.runTo(a.open + 2*inputs.KeptWhole)
		a.expectBid(fmt.Sprint(`"branch":`, ids[0]))
	}
}

func TestAnUnansweredDoubtComesBackWithTheSecondOfThreeSuccessors(t *testing.T) {
	if openbug.Expect(t, `the warnings are "", want "and for branch 10"`) {
		return
	}
	afterASuccessorsAbsence(t, 10, 9, 11).expectWarning("and for branch 10")
}
