package corrections

import (
	"errors"
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func numbered(n int) *signed.Correction { return &signed.Correction{ProposedMs: int64(n)} }

func TestACorrectionThatKeepsFailingHoldsUpNoOtherAndIsGivenUp(t *testing.T) {
	var d Docket
	stuck, good := numbered(1), numbered(2)
	if err := errors.Join(d.Add(stuck), d.Add(good), d.Add(stuck)); err != nil || len(d.Cases()) != 2 {
		t.Fatal(err, d.Cases())
	}
	if d.Next() != stuck || d.Next() != good {
		t.Error("they do not take turns")
	}
	first := &signed.Rerun{Correction: *good}
	d.Finish(first)
	d.Finish(&signed.Rerun{Correction: *good})
	d.Fail(good, errors.New("late"), []int{4})
	if got := d.Cases()[1]; got.Draft != first || got.Trouble != "" {
		t.Errorf("a later try has changed a finished case: %+v", got)
	}
	tries := 1
	for ; d.Next() == stuck; tries++ {
	}
	if err := d.Add(stuck); tries != MaxTries || err != nil || d.Next() != stuck {
		t.Errorf("it was tried %d times, and submitted again with %v", tries, err)
	}
}

func TestAFullDocketDropsOnlyWhatIsFinished(t *testing.T) {
	var d Docket
	for n := range MaxCases {
		if err := d.Add(numbered(n)); err != nil {
			t.Fatal(err)
		}
	}
	d.Finish(&signed.Rerun{Correction: *numbered(-1)})
	if err := d.Add(numbered(MaxCases)); err != ErrFull || len(d.Cases()) != MaxCases {
		t.Errorf("with %d cases: %v", len(d.Cases()), err)
	}
	d.Finish(&signed.Rerun{Correction: *numbered(3)})
	if err := d.Add(numbered(MaxCases)); err != nil || d.find(numbered(3).Digest()) != nil || d.find(numbered(0).Digest()) == nil {
		t.Errorf("the finished case has not made way: %v", err)
	}
}

func TestALeaveCannotBeShownForEver(t *testing.T) {
	var a Answered
	replayed, runs := numbered(1), 0
	for ; a.Check(replayed) == nil; runs++ {
		a.Note(replayed)
	}
	if runs != MaxTries || a.Check(numbered(2)) != nil {
		t.Errorf("it answers %d times, and then for another correction: %v", runs, a.Check(numbered(2)))
	}
	if a.Note(&signed.Correction{Roster: pool.Hash{1}}); len(a.counts) != 1 {
		t.Error("it remembers corrections that have lapsed")
	}
}
