package coordinator

import (
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// Lateness is always measured from the moment at which a quorum had answered.
// A slow network or a busy machine delays everyone, and so makes nobody late.

// attendance is a replica's own view of how the agents are answering.
type attendance struct {
	marks     []mark        // rising
	graceLost time.Duration // in waits that ended with someone still missing
	takeAt    time.Duration
}

// A mark is when a quorum of agents had first answered a round, or a later one.
type mark struct {
	round uint64
	at    time.Duration
}

// presence is a replica's own view of one agent.
type presence struct {
	keepingUp bool
	// firstUse is the first certified round that was based on its opening
	// report, while that is its newest. Until then it has nothing to answer.
	firstUse uint64
	silence  time.Duration

	witnessedAbsent bool // silent for long enough that this replica, as witness, agrees
	absent          bool // silent for long enough that this replica, as leader, says so
	// The same two, sooner, for an agent that has not opened the interval. They
	// let the rounds begin without it, but not end.
	witnessedMissing, missing bool

	suspended  bool // for having spoiled seals
	returns    int
	returnedAt time.Duration // it has owed nothing for longer than since then
	callers    map[int]bool  // the leaders that have called it absent

	forwarded   *report // to the leader, which had not used it
	forwardedAt time.Duration
	defended    int // how many leaders this witness has deposed for shutting it out
}

// reopened reports whether the agent's newest report is an opening that no
// certified round has used yet.
func (s *seat) reopened() bool { return s.newest() != nil && s.newest().Round == 0 && s.firstUse == 0 }

func (r *Replica) noteReport(s *seat, rep *report) {
	it := r.interval
	s.firstUse, s.silence, s.missing = 0, 0, false
	if s.opened.IsZero() {
		s.opened = r.now
	}
	if rd := it.round(rep.Answers); rd != nil {
		r.answerRoll(&rd.answering, s)
	}
	r.welcomeBack(s)
}

func (r *Replica) noteApproval(s *seat, rd *round) {
	if rd.approved[s.position] {
		return
	}
	rd.approved[s.position] = true
	if len(rd.approved) == r.interval.roster.Quorum() {
		rd.approvedAt = r.clock
	}
	if rd == r.interval.certified && rd.approvedByAll() {
		r.interval.advanced = r.clock
	}
	r.welcomeBack(s)
}

// noteUse sees which opening reports a certified round was the first to use.
func (r *Replica) noteUse(rd *round) {
	if rd.body == nil || rd.header.Final {
		return
	}
	for i, in := range rd.body.Inputs {
		s := r.interval.seats[i]
		if s.reopened() && s.newest().Digest() == in.Digest {
			s.firstUse = rd.header.Round
		}
	}
}

// welcomeBack takes an absent region in again: once, so that it cannot come and
// go until the deadline, or whenever the pool cannot do without it.
func (r *Replica) welcomeBack(s *seat) {
	if !s.absent {
		return
	}
	if s.returns == 0 && !s.suspended || r.stuck() {
		s.absent, s.returns, s.returnedAt = false, s.returns+1, r.clock
		r.event(protocol.Event{Kind: protocol.Returned, Party: pool.Agent(s.region)})
	}
}

// stuck reports whether there can be no dispatch without the absent regions.
func (r *Replica) stuck() bool {
	_, err := r.absentees(func(s *seat) bool { return s.absent })
	return err != nil || r.interval.leading != nil && r.interval.leading.obstacle != ""
}

// absentees lists the regions that are barred or out, and says why if the pool
// cannot go on without them.
func (r *Replica) absentees(out func(*seat) bool) (regions []int, err error) {
	for _, s := range r.interval.seats {
		if out(s) || r.isBarred(s) {
			regions = append(regions, s.region)
			if part := r.heldPart(s.region); err == nil && (part == nil || r.standIns[part.StandIn] == nil) {
				err = fmt.Errorf("region %d is absent, and there is no earlier dispatch to hold it at", s.region)
			}
		}
	}
	if allowed := r.interval.roster.MaxAbsent(); len(regions) > allowed {
		err = fmt.Errorf("%d regions are absent, such as region %d, and the pool allows %d", len(regions), regions[0], allowed)
	}
	return regions, err
}

// takeAttendance finds out, a few times a second, whether the interval has
// opened and who has been silent for too long.
func (r *Replica) takeAttendance() {
	it := r.interval
	if !r.every(&it.takeAt, 50*time.Millisecond) {
		return
	}
	r.findOpening()
	if !it.open {
		return
	}
	var answered []uint64
	for _, s := range it.seats {
		if rep := s.newest(); rep != nil {
			answered = append(answered, rep.Round)
		}
	}
	slices.Sort(answered)
	if spare := len(answered) - it.roster.Quorum(); spare >= 0 {
		if n := len(it.marks); n == 0 || answered[spare] > it.marks[n-1].round {
			it.marks = append(it.marks, mark{answered[spare], r.clock})
		}
	}
	patience := min(protocol.Patience, it.roster.Settings.Deadline()/2)
	if r.age() > protocol.LateAfter {
		patience = min(patience, protocol.LatePatience)
	}
	r.noteHoldouts()
	final := r.awaitedFinal()
	for _, s := range it.seats {
		s.silence = min(r.silence(s, final), r.since(s.returnedAt))
		s.witnessedAbsent = s.witnessedAbsent || s.silence >= patience*protocol.WitnessPercent/100
		if headStart := patience * protocol.HeadStartPercent / 100; s.newest() == nil {
			s.witnessedMissing = s.witnessedMissing || s.silence >= headStart*protocol.WitnessPercent/100
			s.missing = s.silence >= headStart
		}
		if !s.absent && s.silence >= patience {
			s.absent = true
			r.event(protocol.Event{Kind: protocol.Absent, Party: pool.Agent(s.region)})
		}
	}
}

// awaitedFinal is the leader's final round, if a quorum has approved it and it
// has not yet been proposed.
func (r *Replica) awaitedFinal() *round {
	it := r.interval
	if rd := it.newestBy(r.leader); rd != nil && rd.checked && it.proposal == nil && len(rd.approved) >= it.roster.Quorum() {
		return rd
	}
	return nil
}

// silence is how long an agent has owed an answer that a quorum has given.
func (r *Replica) silence(s *seat, final *round) (silence time.Duration) {
	it := r.interval
	if final != nil && !final.body.Absent(s.position) {
		if final.approved[s.position] || final.untraced && final.showing.has(s.position) {
			return 0
		}
		silence = r.since(final.approvedAt)
	}
	var owed uint64
	switch rep := s.newest(); {
	case it.proposal != nil || s.reopened():
		return silence
	case rep != nil:
		owed = max(rep.Round+1, s.firstUse)
	}
	i, _ := slices.BinarySearchFunc(it.marks, owed, func(m mark, round uint64) int { return int(int64(m.round) - int64(round)) })
	if i < len(it.marks) {
		silence = max(silence, r.since(it.marks[i].at))
	}
	return silence
}
