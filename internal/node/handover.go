package node

import (
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/machine"
)

// An operator has a follower speak by leaving a request in its folder: see folder.Party.AskToSpeak. That needs no
// token and no API, and outlasts a restart. The agent removes it once it speaks.

// lookForHandover is for the goroutine that polls the folders.
func (n *agentNode) lookForHandover() {
	if n.pool.Load().Current().HasStandby(n.self.ID) && n.party.IsAskedToSpeak() {
		n.askedToSpeak.Store(true)
	}
}

// followHandover is for each step of the loop.
func (n *agentNode) followHandover(s agent.Status) {
	switch {
	case !n.askedToSpeak.Swap(false):
	case s.Follows:
		n.machine.TakeOver()
	case s.Rejoined:
		if err := n.party.NoteSpeaking(); err != nil {
			n.log.event(machine.Event{Kind: machine.Trouble, Detail: "it speaks, but cannot remove the request for that: " + err.Error()})
		}
	}
}
