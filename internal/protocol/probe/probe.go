// Package probe lets a replica find out that it is up to date. It needs to know
// that after each start, since it cannot tell whether its disk is old, and before
// it tells a client or a restarted agent what is newest.
//
// A probe is a fresh number, which voters echo along with their progress. It has
// passed once enough voters have echoed it and the replica has caught up with
// each of them. An outcome is committed by enough voters too, so one correct voter is
// in both sets, and has shown that outcome or its lock on it. A liar can claim to
// be behind, which hides nothing, or ahead, which only keeps it from being counted.
//
// All the replicas together are enough. So the agents are asked only while a
// replica is silent, or claims more than it shows.
//
// A voter that has lost its state cannot be that correct voter, and knows so. Such
// voters make up the numbers only beside a majority of replicas that have kept theirs.
package probe

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// A Prober numbers one replica's probes, and counts the echoes.
type Prober struct {
	first, newest uint64
	passed        uint64
	byAgents      uint64 // the newest that a quorum of agents has echoed
	echoes        map[pool.Party]echo

	// Counting the agents is slow, so it is done only when something has changed.
	news    bool
	counted signed.Progress

	waitingSince time.Duration
	agentsAsked  uint64
	askAgents    timer.Timer
}

type echo struct {
	number   uint64
	progress signed.Progress
	memory   Memory
}

// Memory is how sure a voter is that it has forgotten no outcome which it confirmed.
type Memory int

// These are in rising order.
const (
	Blank    Memory = iota // its disk was empty, restored or a standby's, and it has not caught up
	Kept                   // its disk looks whole, but may be an old copy
	Anchored               // it is a replica, and has seen since its start that its disk is not old
)

// New starts the first probe. Its number must be drawn at random, so that no echo from before
// this start can pass for a fresh one: see signer.Replica.FirstProbe.
func New(first uint64) *Prober {
	return &Prober{first: first, newest: first, echoes: map[pool.Party]echo{}}
}

// Start begins a probe, and returns its number. An echo of a later number
// answers all earlier ones, so any number of probes share one round trip.
func (p *Prober) Start() uint64 {
	p.newest++
	return p.newest
}

// Newest is the number for voters to echo.
func (p *Prober) Newest() uint64 { return p.newest }

// Passed is the newest probe that has passed, or 0.
func (p *Prober) Passed() uint64 { return p.passed }

// Admits reports whether a probe has got far enough to let in an agent that has just
// started, if this replica has itself caught up since its own start. A quorum of agents
// will then do without the other replicas. Any outcome was confirmed by a quorum too.
// That lets an agent rejoin while the replicas can reach one another only through their leader.
func (p *Prober) Admits(number uint64) bool { return max(p.passed, p.byAgents) >= number }

// Heard takes a voter's progress, and the newest number that it has echoed.
func (p *Prober) Heard(from pool.Party, number uint64, progress signed.Progress, memory Memory) {
	if e := (echo{number, progress, memory}); p.first <= number && number <= p.newest && e != p.echoes[from] {
		p.echoes[from], p.news = e, true
	}
}

// Count sees which probes have passed, given the replica's own progress. agents are its roster's ProbeVoters.
func (p *Prober) Count(now time.Duration, r *pool.Roster, agents pool.Voters, self pool.Party, own signed.Progress, memory Memory) {
	if p.passed == p.newest {
		p.waitingSince = now
		return
	}
	p.Heard(self, p.newest, own, memory)
	if !p.news && own == p.counted {
		return
	}
	p.news, p.counted = false, own
	// echoed gives the number that a voter has echoed, with at least that memory.
	echoed := func(least Memory) func(pool.Party) uint64 {
		return func(voter pool.Party) uint64 {
			if e := p.echoes[voter]; e.number > p.passed && e.memory >= least && own.Covers(e.progress) {
				return e.number
			}
			return 0
		}
	}
	replicas := func(count int, least Memory) uint64 {
		var numbers []uint64
		for _, m := range r.Replicas {
			numbers = append(numbers, echoed(least)(m.Party))
		}
		slices.Sort(numbers)
		return numbers[len(numbers)-count]
	}
	majority := func(least Memory) uint64 { return replicas(r.Majority(), least) }
	passed := min(replicas(len(r.Replicas), Blank), majority(Kept))
	if p.agentsAsked > max(passed, p.passed) {
		quorum := agents.Reached(echoed(Kept))
		byAgents := min(quorum, majority(Blank))
		// Disks that look whole are not old if they are anchored, or if every quorum has an agent that agrees with them.
		inEveryQuorum := agents.InEveryQuorum().Reached(echoed(Kept))
		notOld := max(majority(Anchored), min(majority(Kept), inEveryQuorum))
		byReplicas := min(agents.Reached(echoed(Blank)), notOld)
		passed, p.byAgents = max(passed, byAgents, byReplicas), max(p.byAgents, quorum)
	}
	if passed > p.passed {
		p.passed, p.waitingSince = passed, now
	}
}

// AskAgents reports whether to send the newest number to the agents now. It
// does not wait for the replicas if one of them is known to be silent. However
// many clients read, the agents are asked only a few times a second.
func (p *Prober) AskAgents(now time.Duration, agents int, replicaSilent bool) bool {
	early := !replicaSilent && now-p.waitingSince < limits.Paced(limits.InFlight, agents)
	if p.passed == p.newest || early || !p.askAgents.Due(now, limits.Paced(limits.Retry, agents)) {
		return false
	}
	p.agentsAsked, p.news = p.newest, true
	return true
}

// AskAgentsFor has the agents asked for a probe even if that has passed. It returns the number to send them.
func (p *Prober) AskAgentsFor(number uint64) uint64 {
	p.agentsAsked = max(p.agentsAsked, number)
	return p.agentsAsked
}

// ForAgents is the number that the agents were last asked to echo, or 0.
func (p *Prober) ForAgents() uint64 { return p.agentsAsked }

// Awaits reports whether an agent still owes the echo that it was asked for.
func (p *Prober) Awaits(agent pool.Party) bool {
	return p.agentsAsked > p.passed && p.echoes[agent].number < p.agentsAsked
}
