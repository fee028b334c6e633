package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/agent"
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
