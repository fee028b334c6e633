package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

func regionsUpTo(n int) (indices []int) {
	for index := range n {
		indices = append(indices, index)
	}
	return indices
}

// paired is a pool that runs by the clock, in which every region has a standby and a steady feed.
func paired(seed uint64, regions int) Scenario {
	s := Calm(seed)
	s.Regions, s.Standbys, s.Desks, s.Owed = regions, regionsUpTo(regions), true, true
	s.Settings.DeadlineMs, s.Settings.PeriodMs = 60_000, 60_000
	return s
}

// eachSeed plays seed 1, or those of -seeds.
func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	first, last := uint64(1), uint64(1)
	if *seedsFlag != "" {
		first, last = seeds(t, 0)
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// coversAllWithin demands that every interval is saved so soon, with nobody absent or named.
func coversAllWithin(limit time.Duration) func(Scenario, *Result) error {
	return func(s Scenario, r *Result) error {
		for n := uint64(1); n <= s.Intervals; n++ {
			switch it := r.Intervals[n]; {
			case !it.Outcome.Saved() || len(it.Outcome.Head.Absent) > 0:
				return fmt.Errorf("interval %d does not cover every region: %v", n, r.Reasons)
			case it.Took() > limit:
				return fmt.Errorf("interval %d took %v", n, it.Took())
			}
		}
		for party := range r.Named {
			if !r.Dishonest[party] {
				return fmt.Errorf("%s is named", party)
			}
		}
		return nil
	}
}

// movesAtMost counts the claims, but for the one with which each region begins.
func movesAtMost(most int) func(Scenario, *Result) error {
	return func(s Scenario, r *Result) error {
		if moves := r.Counts[string(machine.Claimed)] - len(s.Standbys); moves > most {
			return fmt.Errorf("there were %d moves", moves)
		}
		return nil
	}
}

func TestACalmPoolWithStandbysMovesNothing(t *testing.T) {
	t.Parallel()
	for _, periodMs := range []int64{0, 60_000} {
		s := paired(1, 4)
		s.Settings.PeriodMs = periodMs
		play(t, s, coversAllWithin(2*time.Second), movesAtMost(0))
	}
}

// One copy is lost for good or for a while, at some message of the second interval, or just before that opens.
func TestEitherCopyMayBeLostAtAnyMessage(t *testing.T) {
	t.Parallel()
	campaign(t, longtest.Choose[uint64](4, 100), func(seed uint64) Scenario {
		d := drawer{Rand: rand.New(rand.NewPCG(seed, 7))}
		d.Scenario = paired(seed, pick(d.Rand, 3, 3, 4, 5))
		d.Replicas, d.Intervals = pick(d.Rand, 3, 3, 5), 3
		region := d.IntN(d.Regions)
		at := Moment{Interval: 2, Skip: d.IntN(2 * d.Regions), Message: pick(d.Rand, "", "Report", "Update", "Outline", "Share", "Final", "Vouch", "Offer", "Lock", "Confirmation")}
		if d.IntN(4) == 0 {
			at = Moment{Interval: 1, Message: "Decision", Delay: time.Minute - d.span(time.Second, 8*time.Second)}
		}
		if d.IntN(2) == 0 { // so that it is the standby that speaks
			d.Faults = append(d.Faults, Fault{At: Moment{Interval: 1, Message: "Lock"}, Whom: Followers(region), What: Handover})
		}
		d.Faults = append(d.Faults, Fault{
			At: at, Whom: pick(d.Rand, Speakers, Speakers, Speakers, Followers)(region), For: pick(d.Rand, 0, d.span(100*time.Millisecond, 10*time.Second)),
			What: pick(d.Rand, Crash(Killed, KeptDisk), Crash(PowerLost, KeptDisk), Crash(InSend, KeptDisk), Pause, Cut(Both), Cut(Outbound), Cut(Inbound)),
		})
		return d.Scenario
	}, coversAllWithin(10*time.Second))
}

func TestAThirdOfTheCentresAndAReplicaAreLostAtOnce(t *testing.T) {
	t.Parallel()
	campaign(t, longtest.Choose[uint64](2, 20), func(seed uint64) Scenario {
		d := drawer{Rand: rand.New(rand.NewPCG(seed, 8))}
		return d.losesAThird(paired(seed, pick(d.Rand, 3, 4, 7)))
	}, coversAllWithin(10*time.Second))
}

func (d *drawer) losesAThird(s Scenario) Scenario {
	at := Moment{Interval: 2, Message: pick(d.Rand, "Report", "Update", "Final", "Lock")}
	lost := Crash(PowerLost, KeptDisk)
	s.Faults = []Fault{{At: at, Whom: Speakers(d.Perm(s.Regions)[:(s.Regions+2)/3]...), What: lost}, {At: at, Whom: pick(d.Rand, Leader, Witness), What: lost}}
	return s
}

func TestFortyRegionsLoseAReplicaAndAThirdOfTheirSpeakers(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	campaign(t, 1, func(seed uint64) Scenario {
		d := drawer{Rand: rand.New(rand.NewPCG(seed, 9))}
		return d.losesAThird(paired(seed, 40))
	}, func(s Scenario, r *Result) error {
		t.Log("seed", s.Seed, "took", r.Intervals[2].Took())
		return coversAllWithin(10*time.Second)(s, r)
	})
}

func TestMixedFaultsWithStandbys(t *testing.T) {
	t.Parallel()
	campaign(t, longtest.Choose[uint64](2, 100), func(seed uint64) Scenario {
		s, random := Mixed(seed), rand.New(rand.NewPCG(seed, 10))
		s.Desks, s.Standbys = true, regionsUpTo(pick(random, s.Regions, 1+random.IntN(s.Regions)))
		return s
	}, nil)
}

func TestOneLiarCausesNoMove(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		liar := treachery("cries silence", pool.ReplicaRole, func(t traitor) plot {
			claims := map[int]vault.Note{}
			return func(p packet) []packet {
				if p.Message == nil || p.To.IsReplica() {
					return []packet{p}
				}
				if m, is := p.Message.(*vault.Receipt); is && len(m.Notes) > 0 {
					claims[p.To.ID] = m.Notes[len(m.Notes)-1]
				}
				claim := claims[p.To.ID]
				lie := &message.Watch{Claim: claim, Silent: true, Plea: &message.Plea{Run: claim.Run, Interval: t.w.referee.Committed() + 1}}
				return []packet{p, {From: p.From, To: pool.Standby(p.To.ID), Message: lie}}
			}
		})
		s := paired(seed, 4)
		s.Faults = []Fault{{At: Moment{Interval: 1}, Whom: Replicas(2), What: liar}}
		if r := play(t, s, coversAllWithin(2*time.Second), movesAtMost(0)); r.Counts[string(machine.Rejected)] == 0 {
			t.Error("no follower was shown the false plea")
		}
	})
}

func TestAFlappingLinkCausesOneMove(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := paired(seed, 4)
		for flap := range 12 {
			at := Moment{Interval: 1, Message: "Decision", Delay: 40*time.Second + time.Duration(flap)*3*time.Second}
			s.Faults = append(s.Faults, Fault{At: at, Whom: Agents(0), For: 2 * time.Second, What: Cut(Both)})
		}
		s.Intervals = 3
		play(t, s, coversAllWithin(2*time.Second), movesAtMost(1))
	})
}

var unfed = Harm{"loses its feed", func(w *world, n *node) func() {
	n.unfed = true
	undo := w.trouble(n)
	return func() { n.unfed = false; undo() }
}}

func TestAFollowerTakesOverThoughMostReplicasClocksWereOnceAhead(t *testing.T) {
	t.Parallel()
	s, ahead := paired(1, 4), startsWithClockOff(time.Hour)
	s.Desks, s.Owed, s.Intervals = false, false, 4
	s.Faults = []Fault{
		{At: Moment{Interval: 1, Message: "Decision"}, Whom: Replicas(2), For: 5 * time.Second, What: ahead},
		{At: Moment{Interval: 2, Message: "Decision"}, Whom: Replicas(3), For: 5 * time.Second, What: ahead},
		{At: Moment{Interval: 3, Message: "Decision"}, Whom: Agents(0), What: unfed},
	}
	play(t, s, coversAllWithin(5*time.Second), movesAtMost(1))
}

func TestASpeakerThatCannotBidPleads(t *testing.T) {
	t.Parallel()
	// With a replica that hides the vaults, one broken link keeps every write from being confirmed.
	halfCut := Harm{"loses one link", func(w *world, n *node) func() {
		w.weather = append(w.weather, &weather{loss: 1, hits: func(from, to pool.Party) bool { return from == n.party && to == pool.Replica(2) }})
		undo := w.trouble(n)
		return func() { w.weather = nil; undo() }
	}}
	at := Moment{Interval: 1, Message: "Decision"}
	for _, faults := range [][]Fault{
		{{At: at, Whom: Agents(0), What: unfed}},
		{{At: Moment{Interval: 2}, Whom: Agents(0), What: Cut(Inbound)}},
		{{At: at, Whom: Agents(0), What: halfCut}, {At: at, Whom: Replicas(3), What: noteHider}},
	} {
		s := paired(1, 4)
		s.Faults, s.Desks = faults, false
		play(t, s, coversAllWithin(5*time.Second), movesAtMost(1))
	}
}

func TestALongSolveCausesNoMove(t *testing.T) {
	t.Parallel()
	s := paired(1, 4)
	s.Faults, s.Desks = []Fault{{At: Moment{Interval: 1, Message: "Decision"}, Whom: AllReplicas, What: LongSolves(4 * time.Second)}}, false
	play(t, s, movesAtMost(0))
}

func TestHandoversMissNothing(t *testing.T) {
	t.Parallel()
	s := paired(1, 4)
	s.Intervals, s.Settings.DeadlineMs, s.Settings.PeriodMs = longtest.Choose[uint64](2, 10), 10_000, 10_000
	if *seedsFlag != "" {
		_, s.Intervals = seeds(t, 0) // each has four
	}
	random := rand.New(rand.NewPCG(1, 11))
	for interval := range s.Intervals {
		for region := range s.Regions {
			at := Moment{Interval: interval + 1, Delay: time.Duration(random.Int64N(int64(9 * time.Second)))}
			s.Faults = append(s.Faults, Fault{At: at, Whom: Followers(region), What: Handover})
		}
	}
	s.Intervals++
	r := play(t, s, coversAllWithin(2*time.Second), movesAtMost(len(s.Faults)))
	if yields := r.Counts[string(machine.Yielded)]; yields != len(s.Faults) {
		t.Errorf("%d of %d handovers were made", yields, len(s.Faults))
	}
}

// Replica 1 is with the first copies, and replica 2 with the standbys. Replica 3 lies, and gives one side a majority.
// The referee counts on all that it could sign for the other too.
func TestFirstCopiesAndStandbysSaveNothingApart(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		for _, withStandbys := range []bool{false, true} {
			p := startJudged(t, paired(seed, 4))
			p.corrupt(pool.Replica(3))
			mend := p.trouble(p.nodes...)
			side := func(q pool.Party) bool {
				return q.IsStandby() || q == pool.Replica(2) || q == pool.Replica(3) && withStandbys
			}
			p.weather = []*weather{{loss: 1, hits: func(from, to pool.Party) bool { return side(from) != side(to) }}}
			p.untilDeadline(2)
			if slices.ContainsFunc(p.nodes, func(n *node) bool { return n.committed() > 1 }) {
				t.Error("one side has committed interval 2")
			}
			p.weather = nil
			mend()
			p.idle(time.Second)
			p.savesTheNext(1, p.replicas[0])
			if p.checkBids(); p.result.Failure != nil {
				t.Error(p.result.Failure)
			}
		}
	})
}

func startJudged(t *testing.T, s Scenario) handPool {
	s.Owed = false
	p := handPool{newWorld(traced(s)), t}
	for _, n := range p.nodes {
		p.start(n)
	}
	p.reach(1, p.nodes...)
	return p
}

// Only replica 2 and the standbys hear of the amendment, while the others go on. Then all are lost that spoke for two regions.
func TestEveryStandbyIsEnrolledDuringAPartition(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := paired(seed, 4)
		s.Standbys = []int{}
		p := startJudged(t, s)
		ahead := func(q pool.Party) bool { return q.IsStandby() || q == pool.Replica(2) }
		p.weather = []*weather{{loss: 1, hits: func(from, to pool.Party) bool { return ahead(from) != ahead(to) }}}
		p.enrolStandbys(p.agents...)
		p.reinstall(p.replicas[1])
		p.savesTheNext(2, p.replicas[0])
		if p.weather = nil; p.result.Failure != nil {
			t.Fatal(p.result.Failure)
		}
		p.savesTheNext(2, p.replicas[0])
		if slices.ContainsFunc(p.standbys, func(n *node) bool { return !n.agent.Status().Seated }) {
			t.Fatal("a standby is not seated")
		}
		for _, n := range p.agents[:2] {
			p.trouble(n)
			p.stop(n, true)
		}
		p.savesTheNext(2, p.replicas[0])
		if p.checkBids(); p.result.Failure != nil {
			t.Error(p.result.Failure)
		}
	})
}

// The old speaker's intent is confirmed. Its standby then takes over, and confirms a change. The leader hears only the old speaker.
func TestALeaderThatKeepsTheOldSpeakerSavesNoBidThatLacksAConfirmedInput(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := startJudged(t, paired(seed, 4))
		old, leader := p.agents[0], p.leader()
		p.corrupt(leader.party)
		p.trouble(old)
		p.idle(p.pool.Current().Settings.Opening(2).Sub(epoch.Add(p.now)) - 4*time.Second)
		old.desk.held = false // so that it has no change to wait for, once the last is confirmed
		p.idle(time.Second)
		sealedByOld := map[pool.Hash]bool{}
		p.sever(func(pk packet) bool {
			if m, is := pk.Message.(*message.Share); is && m.Sealed && pk.From == old.party {
				sealedByOld[m.Header.Update] = true
			}
			switch name := message.Name(pk.Message); {
			case name == "Detour" || name == "Report" && pk.From == old.other.party:
				return true
			case pk.From == old.party:
				return pk.To != leader.party
			case pk.To == old.party:
				return pk.From != leader.party
			}
			return pk.To == leader.party && (pk.From == old.other.party || ofVault(message.Name(pk.Message)))
		})
		p.within(3*time.Second, func() bool { return old.other.desk.confirmed > old.desk.made })
		if old.other.desk.confirmed <= old.desk.made || old.follows() {
			t.Fatal("the two copies do not both speak before the opening")
		}
		p.reach(2, p.replicas...)
		if !sealedByOld[p.outcomeAt(leader, 2).Digest()] {
			t.Fatal("the old speaker's bid was not saved")
		}
		if p.checkBids(); p.result.Failure != nil {
			t.Error(p.result.Failure)
		}
	})
}

// A follower's votes cost messages, and no round trip.
func TestStandbysAddNoRoundTripToAWarmInterval(t *testing.T) {
	t.Parallel()
	s := paired(1, 7)
	if *seedsFlag != "" {
		_, regions := seeds(t, 0)
		s = paired(1, int(regions))
	}
	with := play(t, s).Intervals[2]
	s.Standbys = nil
	without := play(t, s).Intervals[2]
	t.Logf("%d regions: %v and %d messages with standbys, %v and %d without", s.Regions, with.Took(), with.Messages, without.Took(), without.Messages)
	if with.Took() > without.Took()*5/4 {
		t.Error("it takes over a quarter longer")
	}
}
