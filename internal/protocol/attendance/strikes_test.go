package attendance

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

// A season is one interval after another in a pool of ten, whose agents all keep up their heartbeats.
type season struct {
	*Register
	now, age time.Duration
}

// next opens an interval, some time after the last.
func (s *season) next(after time.Duration) *season {
	s.now, s.age = s.now+after, 0
	s.Register = New(tenAgents, s.Register, s.now)
	for i := range s.agents {
		s.Reported(i, 0, true, s.now)
	}
	return s
}

func (s *season) until(age time.Duration) *season {
	s.now, s.age = s.now+age-s.age, age
	for i := range s.agents {
		s.Heard(i, s.now)
	}
	s.Tick(s.now, s.age)
	return s
}

func (s *season) restart(indices ...int) *season {
	for _, i := range indices {
		s.Reported(i, 0, true, s.now)
	}
	return s
}

// refuse plays an interval that some agents hold up at its cutoff, and that is never saved.
func (s *season) refuse(by ...int) *season {
	return s.next(time.Minute).until(timingOfTen.Cutoff()).restart(by...).until(timingOfTen.GiveUp).until(timingOfTen.Deadline)
}

// overrun opens an interval that three other agents hold up at once.
func (s *season) overrun() *season { return s.next(time.Minute).restart(7, 8, 9) }

func (s *season) leftOut() (indices []int) {
	for i := range s.agents {
		if out, _ := s.Out(i); out {
			indices = append(indices, i)
		}
	}
	return indices
}

func TestAnAgentIsLeftOutForItsRecordOnlyAsALastResort(t *testing.T) {
	cutoff, giveUp := timingOfTen.Cutoff(), timingOfTen.GiveUp
	for _, c := range []struct {
		name string
		s    *season
		out  []int
	}{
		{"one strike, and an overrun", new(season).refuse(0, 1).overrun(), []int{0, 1}},
		{"one strike, and what the sum holds", new(season).refuse(0).next(time.Minute).restart(8, 9), nil},
		{"two strikes, the last of an overrun", new(season).refuse(0).refuse(0, 1, 2).next(time.Minute).restart(8, 9), []int{0}},
		{"two strikes, the first of an overrun", new(season).refuse(0, 1, 2).refuse(0).next(time.Minute).restart(8, 9), []int{0}},
		{"two strikes, and an overrun now", new(season).refuse(0).refuse(0).overrun(), []int{0}},
		{"two strikes, and no overrun", new(season).refuse(0).refuse(0, 1).next(time.Minute).restart(8, 9), nil},
		{"two strikes, and an overrun that has lapsed", new(season).refuse(0, 1, 2).next(limits.StrikeLife).refuse(0).refuse(0).next(0).restart(8, 9), nil},
		{"two strikes, and it fails again", new(season).refuse(0, 1).refuse(0, 1).next(time.Minute).restart(0), []int{0}},
		{"two strikes, and one other party", new(season).refuse(0).refuse(0).next(time.Minute).restart(9), nil},
		{"a day later", new(season).refuse(0).refuse(0).next(limits.StrikeLife).overrun(), nil},
		{"being left out is no strike", new(season).refuse(0).overrun().until(cutoff).until(giveUp).next(time.Minute).restart(8, 9), nil},
		{"it failed before the cutoff", new(season).next(0).until(cutoff - time.Second).restart(0).until(giveUp).overrun(), nil},
		{"the interval was saved", new(season).next(0).until(cutoff).restart(0).until(giveUp - time.Second).overrun(), nil},
		{"an outage", new(season).refuse(0, 1, 2, 3).overrun(), nil},
		{"more than may be absent", new(season).refuse(0).refuse(1).refuse(2, 3).overrun(), []int{1, 2, 3}},
	} {
		if out := c.s.until(cutoff - limits.Tick).leftOut(); out != nil {
			t.Errorf("%s: %v are left out before the cutoff", c.name, out)
		}
		if i := slices.IndexFunc(c.out, func(i int) bool { return !c.s.Agrees(i) }); i >= 0 || c.out == nil && c.s.Agrees(0) {
			t.Errorf("%s: a witness would not agree with its leader", c.name)
		}
		if out := c.s.until(cutoff).leftOut(); !slices.Equal(out, c.out) {
			t.Errorf("%s: %v are left out, want %v", c.name, out, c.out)
		}
	}
}

func TestASuspectIsTakenBackIfThePoolCannotDoWithoutIt(t *testing.T) {
	s := new(season).refuse(0).refuse(1, 2).overrun().until(timingOfTen.Cutoff())
	if s.Fault(5, "it lied", s.now); !slices.Equal(s.leftOut(), []int{1, 2, 5}) {
		t.Errorf("three may be absent, and %v are left out", s.leftOut())
	}
	s.Recall(s.now)
	if out := s.until(timingOfTen.LastWait()).leftOut(); !slices.Equal(out, []int{5}) {
		t.Errorf("there is no dispatch without the suspects, and %v are left out", out)
	}
}

func TestAChangeOfLeaderGivesNobodyAStrike(t *testing.T) {
	early := new(season).next(0)
	early.OweSeal(0, 1, true, early.now)
	early.until(timingOfTen.Patience*9/10).OweSeal(0, 0, false, early.now)
	for name, s := range map[string]*season{"punctual, with a strike": new(season).refuse(0).overrun(), "late before the cutoff": early} {
		before := s.agents[0].record
		if s.until(timingOfTen.Cutoff()).Uphold(0, s.now); !slices.Equal(s.leftOut(), []int{0}) {
			t.Errorf("%s: %v are left out", name, s.leftOut())
		}
		if s.until(timingOfTen.GiveUp).agents[0].record != before {
			t.Errorf("%s: it gets a strike", name)
		}
	}
}

func TestASuspectStillMakesRoomUnderTheNextLeader(t *testing.T) {
	s := new(season).refuse(0).refuse(1, 2).overrun().until(timingOfTen.Cutoff())
	for _, i := range s.leftOut() {
		s.Uphold(i, s.now)
	}
	if s.Fault(5, "it lied", s.now); !slices.Equal(s.leftOut(), []int{1, 2, 5}) {
		t.Errorf("three may be absent, and %v are left out", s.leftOut())
	}
}
