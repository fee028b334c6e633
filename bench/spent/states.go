package main

import "slices"

// states are what a party can be doing. Where several hold, the first counts.
var states = []string{
	"disk", "no core", "computing", "sending", "wait: line", "wait: distance", "wait: replica's job", "wait: others",
}

// findStates says, for each phase, what the mean agent and the last leader did until 90% of the agents had finished it.
func (it *interval) findStates() {
	var jobs []span
	for _, p := range it.replicas {
		jobs = append(jobs, p.working...)
	}
	anyJob, present := union(jobs), it.present
	for _, ph := range it.phases {
		ph.agents, ph.leader = tally{}, tally{}
	}
	for _, p := range present {
		it.sample(p, anyJob, func(ph *phase, state string, seconds float64) { ph.agents[state] += seconds / float64(len(present)) })
	}
	it.sample(it.leaderAt(it.to), anyJob, func(ph *phase, state string, seconds float64) { ph.leader[state] += seconds })
}

// sample looks at what a party is doing, at even steps through each phase.
func (it *interval) sample(p *party, anyJob spans, note func(ph *phase, state string, seconds float64)) {
	var queued, flying []span
	for _, m := range it.in[p] {
		if m.news && !slices.Contains(chatter, m.What) {
			left := m.read - it.distance(m.from, p)
			queued, flying = append(queued, span{m.queued, left}), append(flying, span{left, m.read})
		}
	}
	during := []spans{p.disk, p.starved, p.busy, p.sending, union(queued), union(flying), anyJob}
	for _, ph := range it.phases {
		const inAll, least = 3000, 20
		n := max(int(inAll*ph.window.length()/it.length()), least)
		step := ph.window.length() / float64(n)
		for i := range n {
			at := ph.window.from + (float64(i)+0.5)*step
			state := states[len(states)-1]
			if p.working.has(at) { // a job runs beside the loop, and is what the pool waits for
				state = "computing"
			} else if k := slices.IndexFunc(during, func(s spans) bool { return s.has(at) }); k >= 0 {
				state = states[k]
			}
			note(ph, state, step)
		}
	}
}
