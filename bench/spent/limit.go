package main

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/protocol/replica"
)

// A limit is the least time that an interval could take on its hardware, with messages of their present sizes.
// bench/README.md says how each part is counted.
type limit struct{ distance, bytes, mathematics, syncs float64 }

func (l limit) total() float64 { return l.distance + l.bytes + l.mathematics + l.syncs }

// limits are those with the rounds that were played, and with only the last ordinary one.
func (it *interval) limits() (played, shortest limit) {
	leader, present := it.leaderAt(it.to), it.present
	if len(present) == 0 {
		return played, shortest
	}
	// The dispatch goes to every agent, the seals to the replica that is best placed, and receipts and confirmations need a quorum.
	commit := math.Inf(1)
	live := it.liveReplicas()
	for _, p := range live {
		commit = min(commit, it.reach(p, len(present))+2*it.reach(p, 2*len(it.agents)/3+1))
	}
	far := it.reach(leader, len(present))
	once := it.crossing(it.lastOf("opening").ends, leader, 1) + it.crossing(it.copies(), leader, max(len(live), 1))
	played = limit{distance: 2 * far, bytes: once, syncs: 4 * it.usualSync()}
	if len(live) > 0 {
		played.distance += commit
	}
	shortest = played
	shortest.distance += 2 * far
	shortest.bytes += it.crossing(it.lastOf("update").ends, leader, 1) + it.crossing(it.lastOf("answers").ends, leader, 1)
	for _, ph := range it.phases {
		if ph.group == "update" {
			played.distance += 2 * it.reach(it.rounds[ph.round-1].leader, len(present))
		}
		if ph.group == "update" || ph.group == "answers" {
			played.bytes += it.crossing(ph.ends, leader, 1)
		}
	}
	played.mathematics, shortest.mathematics = it.mathematics(leader)
	return played, shortest
}

// liveReplicas are those that some agent's confirmation reached.
func (it *interval) liveReplicas() []*party {
	return slices.DeleteFunc(slices.Clone(it.replicas), func(p *party) bool {
		return !slices.ContainsFunc(it.in[p], it.confirms)
	})
}

// reach is the distance from a replica within which so many of the present agents lie.
func (it *interval) reach(p *party, agents int) float64 {
	var distances []float64
	for _, agent := range it.present {
		distances = append(distances, it.distance(p, agent))
	}
	slices.Sort(distances)
	return distances[min(agents, len(distances))-1]
}

// crossing is how long some messages take on the fullest line, if so many replicas like this one share them.
func (it *interval) crossing(messages []*message, like *party, replicas int) (longest float64) {
	each, all := map[*party]int{}, 0
	for _, m := range messages {
		each[it.agentOf(m)] += m.WireBytes
		all += m.WireBytes
	}
	longest = like.transfer(all / replicas)
	for agent, bytes := range each {
		longest = max(longest, agent.transfer(bytes))
	}
	return longest
}

func (p *party) transfer(bytes int) float64 {
	if p.start.MbitS == 0 {
		return 0
	}
	return float64(bytes) * 8 / (p.start.MbitS * 1e6)
}

// copies are the last dispatch's, and the audits and skeletons that agents needed.
func (it *interval) copies() []*message {
	list := slices.Clone(it.lastOf("copies").ends)
	for _, p := range it.present {
		list = append(list, it.heardBy(p, func(m *message) bool { return m.news && slices.Contains(withCopies, m.What) })...)
	}
	return list
}

// mathematics is the time for the leaders' solves and one dispatch, on all of a leader's cores; and that with only the longest solve.
func (it *interval) mathematics(leader *party) (all, shortest float64) {
	var solves, longest, dispatch float64
	for _, p := range it.replicas {
		for _, job := range p.jobs {
			switch {
			case job.from < it.from || job.to > it.to:
			case job.task == replica.Solving && p == it.leaderAt(job.from): // a witness that solves beside it only repeats the work
				solves, longest = solves+job.cpu, max(longest, job.cpu)
			case job.task == replica.Drafting && p == leader:
				dispatch = job.cpu
			}
		}
	}
	cores := float64(leader.start.Cores)
	return (solves + dispatch) / cores, (longest + dispatch) / cores
}

func (it *interval) usualSync() float64 {
	var took []float64
	for _, p := range it.parties {
		for _, s := range p.syncs {
			if it.from <= s.from && s.from < it.to {
				took = append(took, s.length())
			}
		}
	}
	if len(took) == 0 {
		return 0
	}
	slices.Sort(took)
	return percentile(took, 50)
}
