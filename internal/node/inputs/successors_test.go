package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

func TestAnOutageIsNotLostInSilenceWhenARebuildIsUndone(t *testing.T) {
	a := newAmended(t, withLine8(1, 3))
	a.Expect(a.Put(1, 0, line8Out), nil)
	a.enrol(2, rebuiltLine8())
	a.Expect(a.Put(2, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 9, InService: true}}}), nil)
	a.runTo(3 + 2*inputs.KeptWhole)
	a.Restart()
	a.expectBid(`!"branch":8`)
	a.enrol(0, withLine8(1, 3))
	a.expectAsked("branch 8", line8Out)
	a.expectBid(`"branch":8`)
}

// expectAsked has the region sit out for want of some branches' figures, until it is given an answer.
func (a *amended) expectAsked(branches string, answer grid.Inputs) {
	a.Helper()
	a.expectWarning("anew for " + branches)
	a.Restart()
	a.sitOutTo(a.open+2*inputs.KeptWhole, a.open-1)
	a.Expect(a.Put(a.open, 0, answer), nil)
	a.expectWarning("")
}

func statusOf(branch int, inService bool) grid.Inputs {
	return grid.Inputs{Outages: []grid.Outage{{Branch: branch, InService: inService}}}
}

func ratingOf(branch int, mw float64) grid.Inputs {
	return grid.Inputs{Ratings: []grid.Rating{{Branch: branch, RateA: &mw}}}
}

func TestAnOutageThatEndedUnderAnotherNumberDoesNotComeBack(t *testing.T) {
	for _, way := range [][]int{{8}, {10, 8}} {
		a := newAmended(t, withParallelLines(8))
		a.Expect(a.Put(1, 0, line8Out), nil)
		a.enrol(2, withParallelLines(9))
		a.Expect(a.Put(2, 0, statusOf(9, false)), nil)
		a.Expect(a.Put(3, 0, statusOf(9, true)), nil)
		for _, id := range way {
			a.runTo(a.open + 3*inputs.KeptWhole)
			a.enrol(0, withParallelLines(id))
		}
		a.expectAsked("branch 8", statusOf(8, true))
		a.runTo(a.open + 2*inputs.KeptWhole)
	}
}

func TestARatingThatWasNeverInDoubtDoesNotComeBackOnceAnotherHasFollowedIt(t *testing.T) {
	a := newAmended(t, withParallelLines(8))
	a.Expect(a.Put(1, 0, ratingOf(8, 49)), nil) // as the file of 9 has it
	a.enrol(2, withParallelLines(9))
	a.Expect(a.Put(3, 0, ratingOf(9, 48)), nil)
	a.runTo(4)
	a.enrol(0, withParallelLines(8))
	a.expectAsked("branch 8", ratingOf(8, 48))
	a.expectBid(`"rate_a":48`)
}

func TestTheWayBackFromARebuildKeepsNoRegionOutForNothing(t *testing.T) {
	for name, play := range map[string]func(*amended){
		"it has answered": func(a *amended) {
			a.Expect(a.Put(1, 0, line8Out), nil)
			a.enrol(2, withParallelLines(9))
			a.Expect(a.Put(2, 0, statusOf(9, false)), nil)
			a.enrol(12, withParallelLines(8))
			a.expectWarning("anew for branch 8")
			a.Expect(a.Put(12, 0, statusOf(8, true)), nil)
		},
		"the outage had ended": func(a *amended) {
			a.Expect(a.WriteFile("outages.csv", "interval,branch,status\n1,8,0\n2,8,1\n"), nil)
			a.enrol(3, withParallelLines(9))
			a.enrol(12, withParallelLines(8))
		},
		"each rating is its file's": func(a *amended) {
			a.Expect(a.WriteFile("ratings.csv", "interval,branch,rate_a\n1,8,48\n"), nil)
			a.enrol(2, withParallelLines(9))
			a.Expect(a.Put(2, 0, ratingOf(9, 48)), nil)
			a.enrol(12, withParallelLines(8))
		},
		"no other had taken its place": func(a *amended) {
			a.Expect(a.Put(1, 0, line8Out), nil)
			a.enrol(2, withParallelLines())
			a.enrol(12, withParallelLines(8))
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAmended(t, withParallelLines(8))
			play(a)
			a.expectWarning("")
			a.runTo(13 + 2*inputs.KeptWhole)
		})
	}
}

func TestAnOutageIsDoubtedThoughTheAgentMissedTheRosterThatRenumberedItsBranch(t *testing.T) {
	for _, answers := range []bool{false, true} {
		a := newAmended(t, withParallelLines(8))
		a.Expect(a.Put(1, 0, line8Out), nil)
		a.enrol(2, withParallelLines(9))
		if answers {
			a.Expect(a.Put(2, 0, statusOf(9, false)), nil)
		}
		a.Dispatch(1)
		a.Flush()
		a.enrolUnseen(3, withParallelLines(9))
		a.open = 3
		a.Passed(2, 1)
		a.follow()
		if !answers {
			a.expectWarning("anew for branch 9")
			a.sitOutTo(4, 1)
			a.Expect(a.Put(4, 0, statusOf(9, false)), nil)
		}
		a.expectBid(`"branch":9`)
	}
}

func TestADoubtPassesToTheNextSuccessorUnlessItHasBeenAnswered(t *testing.T) {
	for name, give := range map[string]func(*amended){
		"request": func(a *amended) { a.Expect(a.Put(1, 0, line8Out), nil) },
		"file":    func(a *amended) { a.Expect(a.WriteFile("outages.csv", "interval,branch,status\n1,8,0\n"), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			a := newAmended(t, withParallelLines(8))
			give(a)
			a.enrol(2, withParallelLines(9))
			a.runTo(2)
			a.sitOutTo(12, 1)
			a.enrol(0, withParallelLines(10))
			a.expectWarning("anew for branch 10")
			a.sitOutTo(22, 1)
			a.Expect(a.Put(22, 0, statusOf(10, true)), nil)
			a.runTo(23)
			a.enrol(0, withParallelLines(11))
			a.expectWarning("")
			a.expectBid(`!"branch"`)
		})
	}
}

func TestADoubtedPlanPassesToTheNextSuccessorAndStaysWithTheOthers(t *testing.T) {
	a := newAmended(t, withParallelLines(8))
	a.Expect(a.Put(9, 0, line8Out), nil)
	a.enrol(2, withParallelLines(9, 10))
	a.runTo(3)
	a.enrol(0, withParallelLines(9, 11))
	a.expectWarning("anew for branch 9, and for branch 11")
}

func TestADoubtAboutAMovedEndPassesToASuccessor(t *testing.T) {
	a := newAmended(t, withLine8(1, 4))
	a.Expect(a.Put(1, 0, line8Out), nil)
	a.runTo(2)
	a.enrol(0, withLine8(1, 3))
	a.enrol(0, rebuiltLine8())
	a.expectAsked("branch 9", statusOf(9, false))
	a.expectBid(`"branch":9`)
}

func TestADoubtNamesATwinWhoseNumberMayHavePassedToTheLineThatIsOut(t *testing.T) {
	for asked, changeMW := range map[string]float64{"branch 9, and for branch 10": 0.5, "branch 10": 0} {
		a, next := newAmended(t, withParallelLines(8, 9)), withParallelLines(9, 10)
		next.Branch(9).LimitMW += changeMW
		a.Expect(a.Put(1, 0, line8Out), nil)
		a.runTo(2)
		a.enrol(0, next)
		a.expectAsked(asked, grid.Inputs{Outages: []grid.Outage{{Branch: 9}, {Branch: 10, InService: true}}})
		a.expectBid(`"branch":9`)
	}
}

// withParallelLines has lines with no names between buses 1 and 3, each with a rating of its own.
func withParallelLines(ids ...int) *grid.Region {
	r := withLine8()
	for _, id := range ids {
		r.Lines = append(r.Lines, grid.Branch{ID: id, From: 1, To: 3, InService: true, MWPerRad: 100, LimitMW: float64(40 + id)})
	}
	return r
}

func TestADoubtNamesEveryParallelLineThatAnOutageMayBeFor(t *testing.T) {
	a := newAmended(t, withParallelLines(8, 9))
	a.Expect(a.Put(1, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 9}}}), nil)
	a.enrol(2, withParallelLines(10, 11))
	a.expectWarning("anew for branch 10, and for branch 11")
	a.Expect(a.Put(2, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 10, InService: true}}}), nil)
	a.runTo(2)
	a.Restart()
	a.sitOutTo(3+2*inputs.KeptWhole, 1)
	a.Expect(a.Put(a.open, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 11}}}), nil)
	a.expectBid(`"branch":11`)
	a.runTo(a.open + 2*inputs.KeptWhole)
	a.expectBid(`"branch":11`)
}

func TestARatingThatChangesNothingCountsWhenItsBranchComesBack(t *testing.T) {
	for _, goesAgain := range []bool{false, true} {
		a := newAmended(t, withParallelLines(8))
		a.Expect(a.Put(1, 0, ratingOf(8, 48)), nil)
		a.runTo(2)
		a.enrol(0, withParallelLines(9))
		a.enrol(0, withParallelLines(8))
		if goesAgain {
			a.enrol(0, withParallelLines(9))
			a.expectAsked("branch 9", ratingOf(9, 48))
		}
		a.expectBid(`"rate_a":48`)
	}
}

func TestNoOutageIsDoubtedWhereNoUnnamedBranchMayHaveGotAnotherNumber(t *testing.T) {
	named, uprated, elsewhere := withParallelLines(8), withParallelLines(9), withLine8(1, 4)
	named.Names.Branches = grid.NameList{{ID: 8, Name: "Harbour"}}
	uprated.Branch(9).LimitMW++
	elsewhere.Branch(8).ID = 9
	for name, files := range map[string][]*grid.Region{
		"it had a name":                 {named, withParallelLines(9)},
		"no branch comes":               {withParallelLines(8, 9), uprated},
		"its number goes to a stranger": {withParallelLines(8), elsewhere, withLine8(1, 4)},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAmended(t, files[0])
			a.Expect(a.Put(1, 0, line8Out), nil)
			for _, next := range files[1:] {
				a.runTo(a.open + 1)
				a.enrol(0, next)
			}
			a.expectBid(`!"branch"`)
		})
	}
}

func TestADoubtKeepsItsSuccessorsUntilOneGivesWayToAnother(t *testing.T) {
	moved := withParallelLines(9, 10)
	moved.Branch(9).To = 4
	for _, next := range []*grid.Region{withParallelLines(9, 10, 11), moved} {
		a := newAmended(t, withParallelLines(8))
		a.Expect(a.Put(1, 0, line8Out), nil)
		a.runTo(2)
		a.enrol(0, withParallelLines(9, 10))
		a.enrol(0, next)
		a.expectAsked("branch 9, and for branch 10", grid.Inputs{Outages: []grid.Outage{{Branch: 9}, {Branch: 10, InService: true}}})
	}
}
