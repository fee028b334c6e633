package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/trace"
)

// An interval is one of a run's, from its opening until it was verified. With no client, it ends when it was committed.
type interval struct {
	*run
	span
	number uint64

	committer   *party // the first replica that committed it
	committedAt float64
	saved       bool
	verified    bool // by the client

	in, out map[*party][]*message
	rounds  []round
	phases  []*phase
	present []*party
}

// A round is an update or a dispatch, as its first copy shows it.
type round struct {
	first  *message
	leader *party
}

func (rd round) final() bool { return rd.first.What != "Update" }

// A phase ends for each agent with one message. One that only a replica or the client works in has none.
type phase struct {
	group string
	round int        // counted from 1, or 0
	ends  []*message // in order

	half, most, last float64 // when half of the agents had finished it, 90%, and all
	window           span    // from the last phase's 90% to this one's

	agents, leader tally  // what the mean agent, and the last leader, did in that window
	straggler      *party // nil if it has no tail
	why            string
}

// intervals are those that some replica has committed within its trace, and that any client has read, in order.
func (r *run) intervals() (all []*interval) {
	found := map[uint64]*interval{}
	for _, p := range r.replicas {
		for _, e := range p.events {
			saved, at := e.What == string(machine.Saved), seconds(e.At)
			if !saved && e.What != string(machine.Refused) {
				continue
			}
			if it := found[e.Interval]; it == nil || at < it.committedAt {
				found[e.Interval] = &interval{run: r, span: span{to: at}, number: e.Interval, committer: p, committedAt: at, saved: saved}
			}
		}
	}
	for _, p := range r.parties {
		for _, e := range p.events {
			if it := found[e.Interval]; it != nil {
				it.bound(e)
			}
		}
	}
	for _, it := range found {
		if it.from != 0 && (it.verified || r.parties[trace.Client] == nil) {
			all = append(all, it)
		}
	}
	slices.SortFunc(all, func(a, b *interval) int { return cmp.Compare(a.number, b.number) })
	return all
}

// bound takes the earliest word of the opening, and the client's of the end.
func (it *interval) bound(e trace.Record) {
	switch at := seconds(e.At); {
	case e.What == trace.Verified:
		it.to, it.verified = at, true
	case e.What == trace.Opened && (it.from == 0 || at < it.from):
		it.from = at
	}
}

// gather picks the interval's messages, and finds its rounds and phases.
func (it *interval) gather() {
	const afterwards = 0.2 // the last confirmations may come when the client has finished
	it.in, it.out = map[*party][]*message{}, map[*party][]*message{}
	for _, p := range it.parties {
		it.out[p] = between(p.out, func(m *message) float64 { return m.written }, it.span)
		seen := map[string]bool{}
		for _, m := range between(p.in, func(m *message) float64 { return m.handled.to }, span{it.from - clockError, it.to + afterwards}) {
			if m.whole() && (m.Interval == 0 || m.Interval == it.number) {
				m.news, seen[subject(m)] = !seen[subject(m)], true
				it.in[p] = append(it.in[p], m)
			}
		}
	}
	it.findRounds()
	it.findPhases()
	it.findPresent()
}

func between(sorted []*message, at func(*message) float64, w span) []*message {
	from := sort.Search(len(sorted), func(i int) bool { return at(sorted[i]) >= w.from })
	return sorted[from:sort.Search(len(sorted), func(i int) bool { return at(sorted[i]) > w.to })]
}

// subject is the same for two messages if the second tells its receiver nothing new.
func subject(m *message) string {
	switch {
	case m.Region != 0:
		return fmt.Sprint("report ", m.Round, m.Region)
	case slices.Contains(oneForEachRound, m.What):
		return fmt.Sprint(m.What, m.Round)
	case slices.Contains(requests, m.What):
		return fmt.Sprint(m.What, m.Sum, m.Peer)
	}
	return fmt.Sprint(m.What, m.Sum)
}

func (it *interval) findRounds() {
	first, led := map[uint64]*message{}, map[uint64]*party{}
	for p, in := range it.in {
		for _, m := range in {
			switch {
			case m.What == "ShortRound": // a witness may send its copies of a dispatch before the leader's are out
				led[m.Round] = m.from
			case p.replica || !slices.Contains([]string{"Update", "Final", "Proposal"}, m.What):
			case first[m.Round] == nil || m.queued < first[m.Round].queued:
				first[m.Round] = m
			}
		}
	}
	for number, m := range first {
		it.rounds = append(it.rounds, round{m, cmp.Or(led[number], m.from)})
	}
	slices.SortFunc(it.rounds, func(a, b round) int { return cmp.Compare(a.first.queued, b.first.queued) })
}

// leaderAt issued the next round after a moment, or else the last.
func (it *interval) leaderAt(at float64) *party {
	leader := it.committer
	for _, rd := range it.rounds {
		if leader = rd.leader; rd.first.queued >= at {
			break
		}
	}
	return leader
}

func (it *interval) findPhases() {
	it.await("opening", 0, it.heardBy(it.leaderAt(it.from), func(m *message) bool { return m.Region != 0 && m.Round == 0 }))
	for i, rd := range it.rounds {
		number, n := rd.first.Round, i+1
		if rd.final() {
			it.moment("dispatch", n, rd.first.queued)
			it.await("copies", n, it.sentDown(rd.first.What, number))
			it.await("seals", n, it.heardBy(rd.leader, func(m *message) bool { return m.Sealed && m.Round == number }))
			continue
		}
		it.moment("solve", n, rd.first.queued)
		it.await("update", n, it.sentDown("Update", number))
		it.await("certificate", n, it.sentDown("Certificate", number))
		it.await("answers", n, it.heardBy(rd.leader, func(m *message) bool { return m.Region != 0 && m.Round == number }))
	}
	it.await("receipts", 0, slices.DeleteFunc(it.sentDown("Receipts", 0), func(m *message) bool { return m.queued < it.from }))
	it.await("confirmations", 0, it.heardBy(it.leaderAt(it.to), it.confirms))
	it.moment("verified", 0, it.to)
	since := it.from
	for _, ph := range it.phases {
		ph.window = span{since, max(since, min(ph.most, it.to))}
		since = ph.window.to
	}
}

func (it *interval) heardBy(p *party, wanted func(*message) bool) (list []*message) {
	for _, m := range it.in[p] {
		if wanted(m) {
			list = append(list, m)
		}
	}
	return list
}

func (it *interval) sentDown(kind string, round uint64) (list []*message) {
	for _, p := range it.agents {
		list = append(list, it.heardBy(p, func(m *message) bool { return m.What == kind && m.Round == round })...)
	}
	return list
}

// agentOf is the agent that a message is from, for or about. It is nil if there is none.
func (r *run) agentOf(m *message) *party {
	switch {
	case !m.from.replica:
		return m.from
	case !m.to.replica:
		return m.to
	}
	return r.parties[fmt.Sprint("agent-", m.Region)]
}

// await adds a phase that ends for each agent with the first of its messages.
func (it *interval) await(group string, round int, messages []*message) {
	slices.SortStableFunc(messages, func(a, b *message) int { return cmp.Compare(a.handled.to, b.handled.to) })
	ph, seen := &phase{group: group, round: round}, map[*party]bool{nil: true}
	for _, m := range messages {
		if agent := it.agentOf(m); !seen[agent] {
			seen[agent], ph.ends = true, append(ph.ends, m)
		}
	}
	if len(ph.ends) > 0 {
		at := func(percent int) float64 { return percentile(ph.ends, percent).handled.to }
		ph.half, ph.most, ph.last = at(50), at(90), at(100)
		it.phases = append(it.phases, ph)
	}
}

func (it *interval) moment(group string, round int, at float64) {
	it.phases = append(it.phases, &phase{group: group, round: round, half: at, most: at, last: at})
}

// lastOf is the interval's last phase of a group, or an empty one.
func (it *interval) lastOf(group string) *phase {
	for _, ph := range slices.Backward(it.phases) {
		if ph.group == group {
			return ph
		}
	}
	return &phase{}
}

// findPresent finds the agents that were sent the last dispatch or refusal, and went on to confirm it.
func (it *interval) findPresent() {
	confirmed := map[*party]bool{}
	for _, p := range it.replicas {
		for _, m := range it.heardBy(p, it.confirms) {
			confirmed[m.from] = true
		}
	}
	for _, m := range it.lastOf("copies").ends {
		if confirmed[m.to] {
			it.present = append(it.present, m.to)
		}
	}
}

// confirms reports whether a message is a confirmation of this interval. It names none, and the last one's may still be on their way.
func (it *interval) confirms(m *message) bool {
	return m.What == "Confirmation" && len(it.rounds) > 0 && m.queued > it.rounds[len(it.rounds)-1].first.queued
}

// tail is the time from 90% to the last, as far as the interval lasted.
func (it *interval) tail(ph *phase) float64 { return span{ph.most, min(ph.last, it.to)}.length() }
