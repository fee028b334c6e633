package pool

import (
	"strings"
	"testing"
)

func TestQuorumIsOverHalfAndAtMostAll(t *testing.T) {
	for setting, want := range map[int]int{-1: 0, 0: 3, 1: 0, 2: 0, 3: 3, 4: 4, 5: 0} {
		f := founding()
		f.Settings.Quorum = setting
		p, err := Found(f)
		if (err == nil) != (want > 0) {
			t.Errorf("a quorum of %d among 4: %v", setting, err)
		} else if err == nil && (p.Current().Quorum() != want || p.Current().MaxAbsent() != 4-want) {
			t.Errorf("the setting %d makes a quorum of %d, with %d absent", setting, p.Current().Quorum(), p.Current().MaxAbsent())
		}
	}
}

func TestLowQuorumNeitherAmendsNorOutlivesThePoolsSize(t *testing.T) {
	f := founding()
	f.Members, f.Settings.Quorum = append(f.Members, enrolled(Agent(5), 0)), 3
	p := must(Found(f))
	if _, err := p.Amend(consented(proposal(p, enrolled(Agent(1), 1)), 1, 2, 3)); err == nil || !strings.Contains(err.Error(), "needs 4") {
		t.Errorf("three of five amended the pool: %v", err)
	}
	grown := proposal(p, enrolled(Agent(6), 0))
	if _, err := p.Preview(grown); err == nil || !strings.Contains(err.Error(), "does not suit 6 agents") {
		t.Errorf("three of six became a quorum: %v", err)
	}
	f.Settings.Quorum = 4
	grown.Settings = &f.Settings
	if _, err := p.Amend(consented(grown, 1, 2, 3, 4)); err != nil {
		t.Error(err)
	}
}

func TestPatienceLeavesTimeForADispatch(t *testing.T) {
	for _, tc := range []struct {
		deadlineMs, patienceMs int64
		allowed                bool
	}{
		{60_000, 0, true}, {6000, 0, true}, {60_000, 30_000, true}, {60_000, 30_001, false}, {60_000, -1, false},
	} {
		if err := (Settings{DeadlineMs: tc.deadlineMs, PatienceMs: tc.patienceMs}).check(4); (err == nil) != tc.allowed {
			t.Errorf("%+v: %v", tc, err)
		}
	}
}
