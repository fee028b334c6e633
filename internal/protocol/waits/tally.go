package waits

import (
	"cmp"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A Lack is something that a replica is waiting for from one party.
type Lack struct {
	Party pool.Party
	Step  Step
	Late  bool // a quorum has given it
}

// A Tally adds up one interval's waits. At each of its steps the replica says what it is now waiting for, and
// that holds until the next. The zero Tally is ready. It holds a few figures for each party, however long the interval lasts.
type Tally struct {
	at    time.Time // up to which it has counted. The running time would hide the replica's own pauses.
	step  Step      // empty until it has begun
	lacks []Lack

	steps   map[Step]time.Duration
	awaited map[Lack]time.Duration
}

// Begun reports whether the replica has seen the interval open.
func (t *Tally) Begun() bool { return t.step != "" }

// Begin starts to count, in an interval that has been open for some time.
func (t *Tally) Begin(now time.Time, age time.Duration) {
	t.at, t.step = now, Opening
	t.steps, t.awaited = map[Step]time.Duration{}, map[Lack]time.Duration{}
	if age > limits.LongestStep {
		t.steps[Unseen] = age
	} else {
		t.steps[Opening] = age
	}
}

// Count adds the time since the last call. self is the replica, which blames nobody else for a gap between its own steps.
func (t *Tally) Count(now time.Time, self pool.Party) {
	passed := max(now.Sub(t.at), 0)
	t.at = now
	if passed > limits.LongestStep {
		t.steps[Pause] += passed
		t.awaited[Lack{Party: self, Step: Pause}] += passed
		return
	}
	t.steps[t.step] += passed
	for _, lack := range t.lacks {
		t.awaited[lack] += passed
	}
}

// Wait says what the interval is waiting for from now on, and forgets from whom. Lack then says that.
func (t *Tally) Wait(step Step) { t.step, t.lacks = step, t.lacks[:0] }

// Lack adds a party that is awaited from now on.
func (t *Tally) Lack(l Lack) { t.lacks = append(t.lacks, l) }

// Account sums up.
func (t *Tally) Account(led bool, leftOut func(pool.Party) bool) *Account {
	a := &Account{Led: led, Steps: ranked(t.steps), Awaited: []Wait{}}
	for _, s := range a.Steps {
		a.ElapsedMs += s.Ms
	}
	agents := 0
	for _, w := range t.waits() {
		w.LeftOut = leftOut(w.Party)
		switch {
		case w.Party.IsReplica():
			a.Awaited = append(a.Awaited, w)
		case agents < MostAgents:
			a.Awaited, agents = append(a.Awaited, w), agents+1
		case w.LateMs > limits.LongGrace.Milliseconds():
			a.MoreLate++
		}
	}
	return a
}

// waits has one entry for each party, the longest first.
func (t *Tally) waits() (all []Wait) {
	steps, late := map[pool.Party]map[Step]time.Duration{}, map[pool.Party]time.Duration{}
	for lack, d := range t.awaited {
		if steps[lack.Party] == nil {
			steps[lack.Party] = map[Step]time.Duration{}
		}
		steps[lack.Party][lack.Step] += d
		if lack.Late {
			late[lack.Party] += d
		}
	}
	for party, byStep := range steps {
		var total time.Duration
		for _, d := range byStep {
			total += d
		}
		if spent := ranked(byStep); len(spent) > 0 {
			all = append(all, Wait{Party: party, Ms: total.Milliseconds(), For: spent[0].Step, LateMs: late[party].Milliseconds()})
		}
	}
	slices.SortFunc(all, func(a, b Wait) int { return cmp.Or(cmp.Compare(b.Ms, a.Ms), a.Party.Compare(b.Party)) })
	return all
}

// ranked leaves out the steps of under a millisecond.
func ranked(steps map[Step]time.Duration) []Spent {
	list := []Spent{}
	for step, d := range steps {
		if d >= time.Millisecond {
			list = append(list, Spent{step, d.Milliseconds()})
		}
	}
	slices.SortFunc(list, func(a, b Spent) int { return cmp.Or(cmp.Compare(b.Ms, a.Ms), cmp.Compare(a.Step, b.Step)) })
	return list
}
