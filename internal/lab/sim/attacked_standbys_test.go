package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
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
			f.At = Moment{Interval: 1, Message: "Decision", Delay: 50 * time.Second}
			s.Faults, s.Replicas = []Fault{f}, 3+2*int(seed/4%2)
			demand := movesOnlyLiars(&s)
			r := play(t, s, demand)
			if named := len(r.Named) > 0; named != (f.What.name == TwoOutlines.name) {
				t.Errorf("%v: %v are named", f, r.Named)
			}
		}
	})
}
