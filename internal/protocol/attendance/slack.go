package attendance

import (
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

// In a pool that is short of processors the answers to each step come in slowly, and the last of them come long after
// the quorum's. Nothing has been lost then, and whatever is sent or solved again only makes the pool slower still.
// So the register measures how far apart the answers are, and every wait that ends in more work is longer by that slack.
//
// The measure runs from the answer that completes a sixth of the agents to the one that completes half. It takes a
// sixth of them to stretch that at all, and half to stretch it beyond the time that an honest agent takes.
// A leader can, by sending its round to some agents late. That uses up its own share, and the slack ends with its turn.

// A spread is how far apart the answers to the newest steps have come.
type spread struct {
	ended   [2]time.Duration
	running time.Duration // of a step that half of the agents have yet to answer
}

// measure follows each answer that is entered in a set.
func (r *Register) measure(l *AnswerSet, now time.Duration) {
	first, last := len(r.agents)/6+1, len(r.agents)/2+1
	since := max(l.sixthAt, r.calmAt)
	switch {
	case l.untimed:
	case l.count == first:
		l.sixthAt = now
	case l.count == last:
		l.spread = now - since
		r.spread = spread{ended: [2]time.Duration{r.spread.ended[1], l.spread}}
	case first < l.count && l.count < last:
		r.spread.running = now - since
	}
}

// Untime keeps a set out of the measure, because it is no step of the present turn.
func (l *AnswerSet) Untime() { l.untimed = true }

// Slack is how much longer than usual the pool's last answers may take, with nobody at fault.
func (r *Register) Slack() time.Duration {
	return r.timing.Slack(max(r.spread.ended[0], r.spread.ended[1], r.spread.running))
}

// HeartbeatSlack is as much of that as a missed heartbeat is given. The patience for silence does not
// grow with the slack, so a detour must still be open before a witness gives up on the agent.
func (r *Register) HeartbeatSlack() time.Duration { return min(r.Slack(), r.timing.Patience/3) }

// SlowToOpen reports whether the agents needed slack even to open the interval.
func (r *Register) SlowToOpen() bool { return r.timing.Slack(r.opening.spread) > 0 }

// EndTurn takes back whatever slack the last leader may have brought about. A pool
// keeps its slack if it was slow even to open the interval, since no leader has a say in that.
func (r *Register) EndTurn(now time.Duration) {
	if r.SlowToOpen() {
		return
	}
	r.spread, r.calmAt = spread{}, now
	for i := range r.agents {
		for j := range r.agents[i].debts {
			d := &r.agents[i].debts[j]
			d.since = min(d.since, now)
		}
	}
}

// Quiet reports whether an agent has missed a heartbeat, so that a request to it would probably be lost.
func (r *Register) Quiet(index int, now time.Duration) bool {
	return now-r.agents[index].heardAt > limits.NudgeAfter(len(r.agents))+limits.Heartbeat+r.HeartbeatSlack()
}
