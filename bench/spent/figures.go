package main

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/trace"
)

// figures are all that the tables say of one interval.
type figures struct {
	*interval
	played, shortest limit
	legs             []leg
	bytes            map[string]tally // by line, and then by kind of message
	processor        tally            // seconds, by role
	withheld         tally            // each machine's share
}

// The lines of the table of bytes.
var lines = []string{"leader out", "leader in", "busiest witness out", "busiest agent out", "busiest agent in"}

func (it *interval) figures() *figures {
	it.gather()
	it.findStates()
	for _, ph := range it.phases {
		it.findStraggler(ph)
	}
	f := &figures{interval: it, legs: it.critical(), bytes: it.traffic(), processor: tally{}, withheld: tally{}}
	f.played, f.shortest = it.limits()
	counted := map[string]bool{}
	for _, p := range slices.Concat(it.replicas, it.agents) {
		f.withheld[p.machine] = p.withheld(it.span)
		if process := fmt.Sprint(p.machine, " ", p.start.Process); !counted[process] {
			counted[process] = true
			f.processor[it.role(p)] += p.used(it.span, func(r trace.Record) int64 { return r.CPUUs }) / 1e6
		}
	}
	return f
}

func (it *interval) role(p *party) string {
	switch {
	case !p.replica:
		return "agent"
	case p == it.leaderAt(it.to):
		return "leader"
	}
	return "witness"
}

// traffic has the bytes on the busiest line of each sort.
func (it *interval) traffic() map[string]tally {
	out, in := map[*party]tally{}, map[*party]tally{}
	for _, p := range it.parties {
		out[p], in[p] = tally{}, tally{}
	}
	for _, sent := range it.out {
		for _, m := range sent {
			kind := m.What
			if slices.Contains(chatter, kind) {
				kind = "heartbeats, vault"
			} else if kind == "Objects" {
				kind = "Report, passed on"
			}
			out[m.from][kind] += float64(m.WireBytes)
			if m.read != 0 {
				in[m.to][kind] += float64(m.WireBytes)
			}
		}
	}
	busiest := map[string]tally{}
	for _, p := range slices.Concat(it.replicas, it.agents) {
		name := it.role(p)
		if name != "leader" {
			name = "busiest " + name
		}
		for line, kinds := range map[string]tally{name + " out": out[p], name + " in": in[p]} {
			if kinds.total() > busiest[line].total() {
				busiest[line] = kinds
			}
		}
	}
	return busiest
}
