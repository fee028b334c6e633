package main

import (
	"fmt"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/protocol/replica"
)

// The columns of the critical path.
const (
	onDistance = "distance"
	onLoss     = "lost packets"
	onLineDown = "lines to agents"
	onLineUp   = "lines from agents"
	onPeerLine = "lines between replicas"
	onSolves   = "leader's solves"
	onChecks   = "dispatch, checks"
	onAgents   = "agents"
	onLoops    = "replicas' loops"
	onNoCore   = "no core"
	onSyncs    = "syncs"
	onTimers   = "timers"
	onClient   = "client"
)

var pathColumns = []string{
	onDistance, onLoss, onLineDown, onLineUp, onPeerLine, onSolves, onChecks, onAgents, onLoops, onNoCore, onSyncs, onTimers, onClient,
}

// A leg is a stretch of a chain of causes.
type leg struct {
	column  string
	detail  string // a kind of message or of job, or empty
	at      float64
	seconds float64
	where   string
}

func (l leg) String() string {
	if l.detail == "" {
		return l.column
	}
	return l.column + ": " + l.detail
}

// critical is the chain of causes from the interval's end back to its opening.
func (it *interval) critical() []leg {
	reading := leg{column: onClient, at: it.committedAt, seconds: it.to - it.committedAt, where: "from " + it.committer.name}
	return append([]leg{reading}, it.path(it.committer, it.committedAt, committing, it.from)...)
}

// path is the chain of causes behind something that a party did, back to a moment.
func (it *interval) path(p *party, at float64, effect string, until float64) (legs []leg) {
	var asker *party
	for at > until {
		began := p.stepAt(at)
		m, job := it.lastMessage(p, began, at, effect, asker), it.lastJob(p, began, effect)
		switch {
		case job != nil && (m == nil || job.to > m.handled.to):
			column := onChecks
			if job.task == replica.Solving {
				column = onSolves
			}
			legs = append(legs, it.local(p, span{job.to, at}, onTimers)...)
			legs = append(legs, leg{column, string(job.task), job.from, job.length(), fmt.Sprintf("%s, %.2f s of processor", p.name, job.cpu)})
			at, effect, asker = job.from, aJob, nil
		case m != nil:
			legs = append(legs, it.local(p, span{m.handled.to, at}, onTimers)...)
			legs = append(legs, it.carried(m)...)
			p, at, effect, asker = m.from, m.queued, m.What, m.to
		default:
			return append(legs, it.local(p, span{until, at}, onTimers)...)
		}
	}
	return legs
}

// stepAt is the beginning of the party's last step up to a moment.
func (p *party) stepAt(at float64) float64 {
	if i := sort.Search(len(p.steps), func(i int) bool { return p.steps[i].from > at }); i > 0 {
		return p.steps[i-1].from
	}
	return at
}

// lastMessage is the last that can have made a party do something in a step, or nil. asker is whom it did that for.
func (it *interval) lastMessage(p *party, began, at float64, effect string, asker *party) *message {
	for _, m := range slices.Backward(between(it.in[p], func(m *message) float64 { return m.handled.to }, span{0, began})) {
		switch {
		case !m.news || !mayCause(p, m.What, effect):
		case m.queued >= at: // a wrong clock must not lead the path in a circle
		case m.What == "AuditRequest" && m.from != asker:
		default:
			return m
		}
	}
	return nil
}

func (it *interval) lastJob(p *party, began float64, effect string) *work {
	for i, job := range slices.Backward(p.jobs) {
		if it.from < job.to && job.to <= began && job.from < began && mayCause(p, aJob, effect) {
			return &p.jobs[i]
		}
	}
	return nil
}

// local is what a party did within a span. idle is the column for the time in which it did nothing.
func (it *interval) local(p *party, w span, idle string) []leg {
	busy := p.busy.within(w)
	disk := min(p.disk.within(w), busy)
	starved := min(p.starved.within(w), busy-disk)
	var survey float64
	if p.replica && idle == onTimers { // a leader waits for the skeleton to spread
		survey = min(it.surveying.within(w), w.length()-busy)
	}
	return []leg{
		{onLineDown, "Survey", w.from, survey, p.name},
		{p.computing(), "", w.from, busy - disk - starved, p.name},
		{onSyncs, "", w.from, disk, p.name},
		{onNoCore, "", w.from, starved, p.name},
		{idle, "", w.from, w.length() - busy - survey, p.name},
	}
}

func (p *party) computing() string {
	if p.replica {
		return onLoops
	}
	return onAgents
}

// carried is what became of a message, from when it was queued until its receiver was done with it.
func (it *interval) carried(m *message) []leg {
	line := onPeerLine
	if !m.from.replica {
		line = onLineUp
	} else if !m.to.replica {
		line = onLineDown
	}
	late := line
	if m.lost {
		late = onLoss
	}
	flight := m.read - m.written
	distance := min(it.distance(m.from, m.to), flight)
	where := fmt.Sprintf("%s to %s, %d bytes", m.from.name, m.to.name, m.WireBytes)
	return append(it.local(m.to, span{m.checked, m.handled.to}, onNoCore), // an idle loop with a message waiting has not been woken
		leg{m.to.computing(), "", m.read, m.checked - m.read, m.to.name},
		leg{onDistance, "", m.written, distance, m.What + " from " + where},
		leg{late, m.What, m.written, flight - distance, where},
		leg{line, m.What, m.queued, m.written - m.queued, where})
}

// findStraggler says why a phase's last agent was later than those at 90%: by the leg in which it lost most against them.
func (it *interval) findStraggler(ph *phase) {
	if len(ph.ends) < 2 {
		return
	}
	since := it.from
	for _, rd := range it.rounds {
		if rd.first.queued <= ph.ends[0].handled.to {
			since = rd.first.queued
		}
	}
	const compared = 5
	last, end := ph.ends[len(ph.ends)-1], min(rank(len(ph.ends), 90), len(ph.ends)-1)
	others, lost := ph.ends[max(end-compared, 0):end], tally{}
	count := func(m *message, weight float64) {
		for _, l := range append(it.carried(m), it.path(m.from, m.queued, m.What, since)...) {
			lost[l.String()] += l.seconds * weight
		}
	}
	count(last, 1)
	for _, m := range others {
		count(m, -1/float64(len(others)))
	}
	ph.straggler, ph.why = it.agentOf(last), lost.ranked()[0]
}
