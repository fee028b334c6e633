package replica

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestALullTakesAQuorumThatHasSinceSignedNoRound(t *testing.T) {
	for name, spoil := range map[string]func(*message.AgentStatus){
		"":                          func(*message.AgentStatus) {},
		"has signed a round":        func(s *message.AgentStatus) { s.Signed = 1 },
		"has lost its disk":         func(s *message.AgentStatus) { s.Challenge = 2 },
		"is in the next interval":   func(s *message.AgentStatus) { s.Committed++ },
		"spoke before the question": func(s *message.AgentStatus) { s.Echo-- },
		"echoes an earlier start":   func(s *message.AgentStatus) { s.Echo += 1 << 40 },
	} {
		b := ready(t)
		b.it.roster.Settings.PeriodMs = 0
		b.send(pool.Agent(4), &message.Lull{Interval: 1, Nonce: 7})
		for region := 1; region <= 3; region++ {
			status := &message.AgentStatus{Progress: b.status.Progress, Echo: b.prober.ForAgents()}
			if region == 3 {
				spoil(status)
			}
			b.send(pool.Agent(4), &message.Lull{Interval: 1, Nonce: 7}) // a repeat must not void the echoes so far
			b.send(pool.Agent(region), status)
		}
		if answered := sent[message.Lull](b) != nil; answered != (name == "") {
			t.Errorf("the third agent %q, and the answer is %v", name, answered)
		}
	}
}

func TestNoAgentCanHaveAllOthersWokenForALullThatIsNotNeeded(t *testing.T) {
	b := ready(t)
	asked := b.prober.ForAgents()
	b.send(pool.Agent(4), &message.Lull{Interval: 1, Nonce: 7})
	b.it.roster.Settings.PeriodMs = 0
	b.send(pool.Agent(4), &message.Lull{Interval: 2, Nonce: 8})
	if b.prober.ForAgents() != asked {
		t.Error("the agents are asked in a pool with a clock, or about another interval")
	}
}
