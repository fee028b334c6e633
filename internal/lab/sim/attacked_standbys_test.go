package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The two copies share the key for messages. A liar passes one's roll call to the other, and hands back the answer.
func TestALiarCannotHaveOneCopyAnswerTheOthersRollCall(t *testing.T) {
	t.Parallel()
	p := startJudged(t, paired(1, 4))
	liar := p.replicas[2].party
	for _, caller := range p.agents[0].copies() {
		for _, asked := range caller.copies() {
			call, answered := agent.NewRollCall(p.pool, caller.party, caller.keys.Public(), pool.Hash{1}), false
			heal := p.sever(func(pk packet) bool {
				present, is := pk.Message.(*message.Present)
				if is {
					answered = true
					call.Receive(liar.ID, present)
				}
				return is
			})
			p.tell(asked, liar, &call.Message)
			p.idle(time.Second)
			heal()
			if _, err := call.Glance(0); !answered || (err != nil) != (asked == caller) {
				t.Errorf("%s calls, and %s answers (%t): %v", caller.party, asked.party, answered, err)
			}
		}
	}
}

// A copy that restarts goes on from the end of the round numbers that it had reserved. The quorum needs its half.
func TestAFollowerThatRestartsVotesAgainInTheSameInterval(t *testing.T) {
	t.Parallel()
	campaign(t, 1, func(seed uint64) Scenario {
		s := paired(seed, 3)
		at := Moment{Interval: 2, Message: []string{"Certificate", "Final"}[seed%2]}
		s.Faults = []Fault{
			{At: Moment{Interval: 1, Message: "Decision"}, Whom: Followers(0), What: Crash(PowerLost, KeptDisk)},
			{At: at, Whom: Followers(1), For: 200 * time.Millisecond, What: Crash(Killed, KeptDisk)},
		}
		return s
	}, coversAllWithin(10*time.Second))
}

// Every region has a speaker, but three have no follower. Two replicas can give notice only by way of the third.
func TestSpeakersThatAreNoQuorumDoNotKeepTheReplicasFromGivingNotice(t *testing.T) {
	t.Parallel()
	s := paired(1, 4)
	s.Settings.DeadlineMs, s.Settings.PeriodMs, s.Owed = 10_000, 0, false
	at := Moment{Interval: 2}
	s.Faults = []Fault{{At: at, Whom: Speakers(0, 1, 2), What: Crash(Killed, KeptDisk)}, {At: at, Whom: Witness, What: Star}}
	if it := play(t, s).Intervals[2]; it.Lapsed == 0 || it.Took() > s.Settings.Deadline() {
		t.Errorf("the notice came at %v, after %v", it.Lapsed, it.Took())
	}
}

// The amendment that removes a standby reaches only its first copy, which is then cut off but for a lying leader.
// The standby takes over, and confirms a change, before the other replicas hear of that amendment.
func TestAStandbyThatIsBeingRemovedConfirmsNoInputThatTheSavedBidLacks(t *testing.T) {
	t.Parallel()
	p := startJudged(t, paired(1, 4))
	first, leader := p.agents[0], p.leader()
	p.corrupt(leader.party)
	p.trouble(first, first.other)
	p.idle(p.pool.Current().Settings.Opening(2).Sub(epoch.Add(p.now)) - 10*time.Second)
	p.sever(func(pk packet) bool {
		name := message.Name(pk.Message)
		if pk.From != first.party && pk.To != first.party {
			return false
		}
		return pk.From != leader.party && pk.To != leader.party || name == "Detour" || name == "Watch" || name == "Amendments" || ofVault(name)
	})
	m := *p.pool.Current().Member(first.party)
	m.Standby = nil
	removal := &pool.Amendment{Reason: "no standby", Enrol: []*pool.Member{pool.Enrol(poolName, m, first.keys[0])}}
	p.consent(removal)
	p.tell(first, leader.party, &message.Amendments{List: []*pool.Amendment{removal}})
	first.desk.held = false // so that it has no change to wait for
	if !p.within(4*time.Second, func() bool { return first.other.desk.confirmed > first.desk.made }) || first.agent.Status().Paired {
		t.Fatal("the two copies do not both speak before the opening")
	}
	p.announce(p.pool)
	p.reach(2, p.replicas...)
	if p.checkBids(); p.result.Failure != nil {
		t.Error(p.result.Failure)
	}
}

// beforeTheSecond is ten seconds before a paired pool's second opening.
var beforeTheSecond = Moment{Interval: 1, Message: "Decision", Delay: 50 * time.Second}

// The speaker dies each time that it has signed a report, and is back before it is missed.
func TestASpeakerThatKeepsCrashingLosesTheRole(t *testing.T) {
	t.Parallel()
	campaign(t, 2, func(seed uint64) Scenario {
		keepsCrashing := Harm{"keeps crashing", func(w *world, n *node) func() {
			undo, down := w.trouble(n), w.upTo(time.Second)
			off := w.hatch(func(p packet) []packet {
				if _, reports := p.Message.(*signed.Report); reports && p.From == n.party {
					w.after(0, func() { w.stop(n, false) })
					w.after(down, func() { w.start(n) })
					return slices.Repeat([]packet{p}, int(seed/2%2))
				}
				return []packet{p}
			})
			return func() { off(); undo() }
		}}
		s := paired(seed, 3+int(seed%2))
		s.Faults = []Fault{{At: beforeTheSecond, Whom: Speakers(0), What: keepsCrashing}}
		return s
	}, coversAllWithin(5*time.Second))
}

func TestASpeakerWhoseClockIsBehindLosesTheRole(t *testing.T) {
	t.Parallel()
	for _, f := range []Fault{
		{At: beforeTheSecond, What: ClockJump(-30 * time.Second)},
		{At: Moment{Interval: 2, Message: "Update"}, What: ClockJump(-10 * time.Minute)},
	} {
		s := paired(1, 4)
		f.Whom = Speakers(0)
		s.Faults = []Fault{f}
		play(t, s, coversAllWithin(5*time.Second), movesAtMost(1))
	}
}

// Two copies often share a source of time. The follower may heed a plea before it is told the time itself.
func TestTwoClocksThatAreBehindDoNotPassTheRoleToAndFro(t *testing.T) {
	t.Parallel()
	s := paired(1, 4)
	s.Faults, s.Owed = []Fault{{At: beforeTheSecond, Whom: bothCopies(0), What: ClockJump(-30 * time.Second)}}, false
	play(t, s, movesAtMost(1))
}

func TestAReplicaThatTellsALaterTimeMovesNothing(t *testing.T) {
	t.Parallel()
	s := paired(1, 4)
	ahead := treachery("tells a later time", pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			if p.Message == nil || p.To.Role != pool.AgentRole {
				return []packet{p}
			}
			lie := &message.StatusToAgent{ClockMs: epoch.Add(t.w.now + time.Hour).UnixMilli()}
			return []packet{p, {From: p.From, To: p.To, Message: lie}}
		}
	})
	s.Faults = []Fault{{At: beforeTheSecond, Whom: Witness, What: ahead}}
	play(t, s, coversAllWithin(2*time.Second), movesAtMost(0))
}

func TestStandbysCostNoIntervalWhileTheReplicasSyncsTakeSeconds(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	needsBids(t)
	campaign(t, 12, func(seed uint64) Scenario {
		s := pairedAndSlow(AllReplicas, 3500*time.Millisecond, 4)
		s.Seed = seed + 1
		return s
	}, allSaved)
}

// Two standbys are as many as consent takes in a pool of four. Without them, it would go on while a region is away. This is R42.
func TestStandbysThatNeverStartCostThePoolNothing(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	if openbug.Expect(t, "interval 4 is (unknown|refused)") {
		return
	}
	s := paired(1, 4)
	s.Standbys = []int{}
	p := startJudged(t, s)
	p.enrolStandbys(p.agents[:2]...)
	for _, n := range p.standbys {
		p.trouble(n)
		p.stop(n, true)
	}
	p.announce(p.pool)
	p.savesTheNext(2, p.replicas[0])
	away := p.agents[3]
	p.trouble(away)
	p.stop(away, true)
	p.savesTheNext(1, p.replicas[0], away.party.ID)
}

// withStandbys gives a drawn pool some, and aims about half of the faults of each agent at its standby.
func withStandbys(s Scenario) Scenario {
	random := rand.New(rand.NewPCG(s.Seed, 12))
	s.Desks, s.Standbys = true, regionsUpTo(pick(random, s.Regions, s.Regions, 1+random.IntN(s.Regions)))
	if s.Settings.OnDemand() && s.Settings.DeadlineMs == 30_000 {
		s.Settings.DeadlineMs = 60_000 // so that the referee demands takeovers
	}
	for i, f := range s.Faults {
		if random.IntN(2) == 0 {
			s.Faults[i].Whom = otherCopies(f.Whom)
		}
	}
	if random.IntN(2) == 0 {
		s.Faults = append(s.Faults, Fault{At: Moment{Interval: 1, Message: "Lock"}, Whom: Followers(s.Standbys...), What: Handover})
	}
	return s
}

func otherCopies(whom Target) Target {
	return func(w *world, sender *node) (nodes []*node) {
		for _, n := range whom(w, sender) {
			nodes = append(nodes, cmp.Or(n.other, n))
		}
		return nodes
	}
}

func TestEveryKindOfDrawnPoolWithStandbys(t *testing.T) {
	t.Parallel()
	kinds := []func(uint64) Scenario{Attack, Siege, Exodus, Endgame, Unlucky, Mixed}
	campaign(t, longtest.Choose[uint64](1, 18), func(seed uint64) Scenario { return withStandbys(kinds[seed%uint64(len(kinds))](seed)) }, nil)
}

func TestStandbysComeAndGoAmidMixedFaults(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	campaign(t, longtest.Choose[uint64](1, 6), func(seed uint64) Scenario {
		d := drawer{rand.New(rand.NewPCG(seed, 13)), withStandbys(Mixed(seed))}
		for range 1 + d.IntN(5) {
			d.Faults = append(d.Faults, Fault{At: d.moment(), Whom: Agents(d.IntN(4)), What: Reseat})
		}
		return d.Scenario
	}, nil)
}

// movesOnlyLiars has the scenario note the claims, and demands that each honest region makes only its first.
func movesOnlyLiars(s *Scenario) func(Scenario, *Result) error {
	claims := map[pool.Party]int{}
	s.Events = func(p pool.Party, e machine.Event) {
		if e.Kind == machine.Claimed {
			claims[p.Member()]++
		}
	}
	return func(_ Scenario, r *Result) error {
		for region, count := range claims {
			if count > 1 && !r.Dishonest[region] {
				return fmt.Errorf("%s has made %d claims", region, count)
			}
		}
		return nil
	}
}

func TestNoLiarAmongCopiesStopsThePoolOrMovesAnotherRegion(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		for _, f := range []Fault{
			{Whom: Followers(1), What: Pretender}, {Whom: Speakers(1), What: Pretender},
			{Whom: Leader, What: Meddler}, {Whom: Witness, What: Meddler},
			{Whom: Leader, What: TwoOutlines}, {Whom: Replicas(2), What: Padder(1)},
		} {
			s := paired(seed, 4+int(seed%4))
			f.At = beforeTheSecond
			s.Faults, s.Replicas = []Fault{f}, 3+2*int(seed/4%2)
			demand := movesOnlyLiars(&s)
			r := play(t, s, demand)
			if named := len(r.Named) > 0; named != (f.What.name == TwoOutlines.name) {
				t.Errorf("%v: %v are named", f, r.Named)
			}
		}
	})
}
