package sim

import (
	"testing"
	"time"
)

// restartBeside restarts an agent while a replica is away. It then bids only once a quorum of the agents
// have marked its claim on its vault, and three of the seven are harmed for so long.
func restartBeside(harm Harm, lasts time.Duration) Scenario {
	s, opening := Calm(1), Moment{Interval: 2}
	s.Faults = []Fault{
		{At: opening, Whom: Replicas(3), For: time.Minute, What: Crash(Killed, KeptDisk)},
		{At: opening, Whom: Agents(0), For: 20 * time.Millisecond, What: Crash(Killed, KeptDisk)},
		{At: opening, Whom: Agents(1, 2, 3), For: lasts, What: harm},
	}
	return s
}

func TestAnAgentThatRestartsIsNotLeftOutBecauseOthersWereCutOff(t *testing.T) {
	t.Parallel()
	play(t, restartBeside(Cut(Both), 4500*time.Millisecond), allSaved, sparesTheHonest)
}

func TestAnAgentThatRestartsIsNotLeftOutBecauseOthersAreSlow(t *testing.T) {
	t.Parallel()
	s := restartBeside(Slow(Both, 1700*time.Millisecond), 2400*time.Millisecond)
	s.Faults[2].At.Delay = 100 * time.Millisecond // their reports are in by then
	play(t, s)
}
