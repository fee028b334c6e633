package inputs_test

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// withStranger9 adds a line 9 that is between other buses than the parallel lines.
func withStranger9(r *grid.Region) *grid.Region {
	r.Lines = append(r.Lines, grid.Branch{ID: 9, From: 1, To: 4, InService: true, MWPerRad: 100, LimitMW: 30})
	return r
}

func TestAnInputForAFormerBranchAnswersNoDoubt(t *testing.T) {
	for name, first := range map[string]*grid.Region{"parallel": withParallelLines(8, 9), "stranger": withStranger9(withParallelLines(8))} {
		for _, then := range []uint64{1, 2} {
			t.Run(fmt.Sprint(name, then), func(t *testing.T) {
				a := newAmended(t, first)
				a.Expect(a.WriteFile("outages.csv", "interval,branch,status\n1,8,0\n"), nil)
				a.Expect(a.Put(then, 0, statusOf(9, true)), nil)
				a.enrol(3, withParallelLines(8))
				a.runTo(4)
				a.enrol(0, withParallelLines(9))
				a.expectAsked("branch 9", statusOf(9, false))
				a.expectBid(`"branch":9`)
			})
		}
	}
}

func TestAnInputForAFormerBranchAnswersNoDoubtAfterAMissedRoster(t *testing.T) {
	a := newAmended(t, withParallelLines(8, 9))
	a.Expect(a.Put(1, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 8}, {Branch: 9, InService: true}}}), nil)
	a.Expect(a.Put(2, 0, statusOf(9, true)), nil)
	a.Dispatch(1)
	a.Flush()
	a.enrolUnseen(3, withParallelLines(8))
	a.enrolUnseen(4, withParallelLines(9))
	a.open = 4
	a.Passed(3, 1)
	a.follow()
	a.expectWarning("anew for branch 9")
}

func TestAnInputForABranchThatNeverCameAnswersNoDoubt(t *testing.T) {
	a := newAmended(t, withParallelLines(8))
	a.Expect(a.Put(1, 0, line8Out), nil)
	a.enrol(3, withStranger9(withParallelLines(8)))
	a.Expect(a.Put(3, 0, statusOf(9, true)), nil)
	a.enrol(0, withParallelLines(8))
	a.runTo(4)
	for _, id := range []int{9, 10} {
		a.enrol(0, withParallelLines(id))
		a.expectWarning(fmt.Sprint("anew for branch ", id))
	}
}

func TestAnAnswerHoldsThoughItsNumberLaterGoesToAStranger(t *testing.T) {
	a := newAmended(t, withParallelLines(8))
	a.Expect(a.WriteFile("outages.csv", "interval,branch,status\n1,8,0\n"), nil)
	a.enrol(2, withParallelLines(9))
	a.Expect(a.Put(2, 0, statusOf(9, true)), nil)
	a.enrol(3, withParallelLines())
	a.enrol(4, withStranger9(withParallelLines()))
	a.runTo(6)
}

func TestAFormerBranchsIdleInputIsNotAskedForIfItHidesNoDoubt(t *testing.T) {
	const rows = "interval,branch,status\n1,9,1\n2,8,0\n7,9,1\n"
	a := newAmended(t, withParallelLines(8, 9))
	a.Expect(a.WriteFile("outages.csv", rows), nil)
	a.enrol(3, withParallelLines(8))
	a.runTo(4)
	a.enrol(0, withParallelLines(9))
	a.expectWarning("anew for branch 9")
	for range 2 { // once more, to confirm that a row has gone
		a.Expect(a.WriteFile("outages.csv", "interval,branch,status\n1,9,1\n7,9,1\n"), nil)
	}
	a.expectWarning("")
	a.runTo(9)
}

func TestARowAnswersADoubtAboutAPlanForItsInterval(t *testing.T) {
	for _, plan := range []string{"5,8,0\n", ""} {
		rows := "interval,branch,status\n" + plan
		a := newAmended(t, withParallelLines(8))
		if plan == "" {
			a.Expect(a.Put(5, 0, line8Out), nil)
		} else {
			a.Expect(a.WriteFile("outages.csv", rows), nil)
		}
		a.enrol(2, withParallelLines(9))
		a.Expect(a.WriteFile("outages.csv", rows+"4,9,1\n"), nil)
		a.expectWarning("anew for branch 9")
		a.Expect(a.WriteFile("outages.csv", rows+"4,9,1\n5,9,0\n"), nil)
		a.expectWarning("")
		a.runTo(5)
		a.Restart()
		a.expectBid(`"branch":9`)
	}
}

func TestARowForAnAmendmentThatWasReplacedAnswersNoDoubtAboutItsInterval(t *testing.T) {
	a := newAmended(t, withParallelLines(8))
	a.enrol(3, withParallelLines(8, 9))
	a.Expect(a.WriteFile("outages.csv", "interval,branch,status\n5,8,0\n5,9,1\n"), nil)
	a.enrol(0, withParallelLines(8))
	a.enrol(3, withParallelLines(9))
	a.expectWarning("anew for branch 9")
	a.Expect(a.Put(5, 0, statusOf(9, false)), nil)
	a.expectWarning("")
}

func TestAWarningAsksForNoBranchThatHasGone(t *testing.T) {
	a := newAmended(t, withParallelLines(8))
	a.Expect(a.Put(1, 0, line8Out), nil)
	a.runTo(2)
	a.enrol(0, withParallelLines(9, 10))
	a.enrol(0, withParallelLines(10))
	a.expectWarning("anew for branch 10")
}

func TestAnInputForAFormerBranchAnswersNoDoubtAboutARequest(t *testing.T) {
	a := newAmended(t, withParallelLines(8, 9))
	a.Expect(a.Put(1, 0, line8Out), nil)
	a.Expect(a.Put(2, 0, statusOf(9, true)), nil)
	a.enrol(3, withParallelLines(8))
	a.runTo(4)
	a.enrol(0, withParallelLines(9))
	a.expectWarning("anew for branch 9")
}

// afterAMissedCircuit had line 8 out, and a second circuit, 9, in service. That was removed, and 8 became 9 in interval 4.
// The agent is down until a later interval, or that one, and each has a roster.
func afterAMissedCircuit(t *testing.T, inFile bool, back uint64) *amended {
	a := newAmended(t, withParallelLines(8))
	a.enrol(2, withParallelLines(8, 9))
	if inFile {
		a.Expect(a.WriteFile("outages.csv", "interval,branch,status\n2,8,0\n2,9,1\n"), nil)
	} else {
		a.Expect(a.Put(1, 0, line8Out), nil)
		a.Expect(a.Put(2, 0, statusOf(9, true)), nil)
	}
	a.enrol(3, withParallelLines(8))
	for from := uint64(4); from <= back; from++ {
		a.enrol(from, withParallelLines(9))
	}
	a.Dispatch(1)
	a.Flush()
	a.open = back
	a.Passed(back-1, 1)
	a.follow()
	return a
}

func TestAnInputForACircuitThatCameAndWentUnseenAnswersNoDoubt(t *testing.T) {
	for _, inFile := range []bool{true, false} {
		a := afterAMissedCircuit(t, inFile, 4)
		a.expectWarning("anew for branch 9")
		a.Expect(a.Put(4, 0, statusOf(9, false)), nil)
		a.expectWarning("")
		a.expectBid(`"branch":9`)
	}
}

func TestAnAnswerHoldsThoughItsBranchWasAwayInAMissedRoster(t *testing.T) {
	a := newAmended(t, withParallelLines(8))
	a.enrol(2, withParallelLines(9))
	a.Expect(a.Put(1, 0, line8Out), nil)
	a.Expect(a.Put(2, 0, statusOf(9, false)), nil)
	a.enrol(3, withParallelLines())
	a.enrol(4, withParallelLines(9))
	a.Dispatch(1)
	a.Flush()
	a.open = 4
	a.Passed(3, 1)
	a.follow()
	a.expectWarning("")
	a.expectBid(`"branch":9`)
}
