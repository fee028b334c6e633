package drill

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/attack"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/workload"
)

// needsAttacker tells the two sorts of fault apart. The drill plays those that
// need no keys by itself, in fault.go. Every other kind is played by what
// attack.New returns for it, so a new one needs only a case there.
func needsAttacker(kind workload.Kind) bool {
	return !slices.Contains([]workload.Kind{
		workload.Slow, workload.Cut, workload.Pause, workload.Kill, workload.Tamper, workload.DiskFull, workload.Star,
	}, kind)
}

// checkPlayable refuses a scenario with a fault that would not really happen.
func checkPlayable(s workload.Scenario) error {
	for i, f := range s.Faults {
		_, err := attack.New(f, attack.Loot{})
		if needsAttacker(f.Kind) && err != nil || f.Kind == workload.DiskFull && !canRefuseWrites {
			return fmt.Errorf("fault %d: this drill does not support the kind %q", i+1, f.Kind)
		}
	}
	return nil
}

// An attacker is an attack that starts in the right round. An attack goes by the
// number in a header, and a scenario by a round's place in its interval, so the
// attack has to be aimed anew whenever the numbers jump.
type attacker struct {
	*attack.Attack
	fault workload.Fault // with the number that its round is expected to have
	loot  attack.Loot
	// heard is what has lately passed to and from the fault's agents. Some
	// attacks need that to make their lie of.
	heard []attack.Packet
}

// heardPerAgent is enough packets for several rounds with every replica.
const heardPerAgent = 64

// newAttacker is for a fault that checkPlayable has passed.
func newAttacker(f workload.Fault, loot attack.Loot) *attacker {
	a := &attacker{fault: f, loot: loot}
	a.Attack, _ = attack.New(f, loot)
	return a
}

// Intercept implements attack.Attacker.
func (a *attacker) Intercept(p attack.Packet) []attack.Packet {
	agent := p.From
	if agent.IsReplica() {
		agent = p.To
	}
	if _, struck := a.Struck(); !struck && !agent.IsReplica() && slices.Contains(a.fault.Agents, agent.ID) {
		a.heard = append(a.heard[max(0, len(a.heard)-heardPerAgent*len(a.fault.Agents)):], p)
	}
	return a.Attack.Intercept(p)
}

// aim puts off an attack that has not struck until the round with this number.
func (a *attacker) aim(number workload.Round) {
	if _, struck := a.Struck(); struck || number <= a.fault.Round {
		return
	}
	a.fault.Round = number
	a.Attack, _ = attack.New(a.fault, a.loot)
	for _, p := range a.heard {
		a.Attack.Intercept(p) // these are of earlier rounds, so it only listens
	}
}

// aimAttackers is told of each header before any attacker sees it.
func (s *stage) aimAttackers(h *protocol.Header) {
	for _, f := range s.attackers {
		toGo := int(f.Round) - s.sight(h.Interval).rounds.place(h.Slot())
		if f.state == waiting && f.Interval == int(h.Interval) && toGo >= 0 {
			f.attacker.aim(workload.Round(int(h.Round) + toGo))
		}
	}
}
