package drill

import (
	"crypto/rand"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/drill/proxy"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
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

// loot is all that an attacker could steal from the party that it takes over.
func (s *stage) loot() attack.Loot {
	c := s.cluster
	return attack.Loot{
		Pool: c.pool, Random: rand.Reader, InForce: s.inForce,
		Keys: func(p pool.Party) pool.Keyring { return c.membership.Load().keys[p] },
		Data: func(interval uint64, region int) *grid.Region {
			// A demo starts its inputs over when they run out.
			regions := c.workload.Regions((int(interval)-1)%c.scenario.Intervals + 1)
			return regions[slices.IndexFunc(regions, func(r *grid.Region) bool { return r.ID == region })]
		},
	}
}

// inForce is a region's part of the newest dispatch that its agent has been told of, or nil.
func (s *stage) inForce(region int) (outputs *model.Outputs) {
	var newest uint64
	for _, m := range s.pool().Current().Replicas {
		f, told := s.notices.Load([2]pool.Party{m.Party, pool.Agent(region)})
		if !told {
			continue
		}
		if n, ok := decode(f.(proxy.Frame)).(*message.Decision); ok && n.Latest.Last() > newest {
			if own := s.outputsIn(n, region); own != nil {
				newest, outputs = n.Latest.Last(), own
			}
		}
	}
	return outputs
}

// outputsIn are a region's in a decision or else, if that leaves them out, in the final round that its agent was sent.
func (s *stage) outputsIn(n *message.Decision, region int) *model.Outputs {
	if n.Part != nil {
		return &n.Part.Outputs
	}
	for _, m := range s.pool().Current().Replicas {
		if f, sent := s.finals.Load([2]pool.Party{m.Party, pool.Agent(region)}); sent {
			if final, ok := decode(f.(proxy.Frame)).(*message.Final); ok && final.Header.Update == n.Latest.Digest() {
				return &final.Outputs
			}
		}
	}
	return nil
}

// aimAttackers is told of each header before any attacker sees it. An attack
// goes by the number in a header, and a scenario by a round's place in its
// interval, so the attack has to be aimed anew whenever the numbers jump.
func (s *stage) aimAttackers(h *signed.Header) {
	seen := s.sight(h.Interval)
	place := seen.rounds.place(h.Slot())
	if place <= seen.rounds.begun() || h.Turn < seen.turn {
		return // a repeat, or a replaced leader's round, says nothing of the numbers to come
	}
	for _, f := range s.attackers {
		toGo := int(f.Round) - place
		if f.state == waiting && f.Interval == int(h.Interval) && toGo >= 0 {
			f.attacker.Aim(workload.Round(int(h.Round) + toGo))
		}
	}
}

// handOnUntoldLies is told of each header before any attacker sees it. To lie about a dispatch an attacker holds
// it back, and asks its core for the whole round. If the core is deposed before it answers, nobody has been
// lied to, so the lie falls to the next leader. That is not so if another fault has hit a replica: the
// scenario then meant to stop the liar, or has no second replica to spare.
func (s *stage) handOnUntoldLies(h *signed.Header) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.attackers {
		hitsReplica := func(other *fault) bool {
			return other != f && (other.state == active || other.Interval == f.Interval) && slices.ContainsFunc(other.targets, pool.Party.IsReplica)
		}
		if f.state == active && f.Interval == int(h.Interval) && !slices.ContainsFunc(s.faults, hitsReplica) && f.attacker.StartOver(h.Turn) {
			f.state = waiting
		}
	}
}
