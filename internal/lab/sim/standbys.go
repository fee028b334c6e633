package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A region with a standby has two nodes. They share its keys, and its operator gives both the same inputs.

// addStandby gives a region's agent a second node, which has not started.
func (w *world) addStandby(first *node) *node {
	n := newNode(pool.Standby(first.party.ID), nil)
	n.keys, n.poolFile, n.given, n.other, first.other = slices.Clone(first.keys), w.pool, first.given, first, n
	w.nodes, w.standbys, w.byParty[n.party] = append(slices.Clip(w.nodes), n), append(w.standbys, n), n
	return n
}

// enrolStandbys amends the pool to give regions standbys, and starts those. No replica is told.
func (w *world) enrolStandbys(firsts ...*node) {
	a := &pool.Amendment{Reason: "standbys"}
	for _, first := range firsts {
		m := *w.pool.Current().Member(first.party)
		m.Standby = new(pool.StandbyKeys)
		a.Enrol = append(a.Enrol, pool.Enrol(poolName, m, first.keys[len(first.keys)-1]))
	}
	w.consent(a)
	for _, first := range firsts {
		w.start(w.addStandby(first))
	}
}

// Reseat amends the pool to give a region a standby, or to take away the one that it has, which runs on.
// If the agents cannot consent to that yet, nothing happens.
var Reseat = Harm{"gets or loses a standby", func(w *world, n *node) func() {
	first := w.byParty[n.party.Member()]
	m := *w.pool.Current().Member(first.party)
	if m.Standby == nil {
		m.Standby = new(pool.StandbyKeys)
	} else {
		m.Standby = nil
	}
	a := &pool.Amendment{Reason: "a standby", Enrol: []*pool.Member{pool.Enrol(poolName, m, first.keys[len(first.keys)-1])}}
	if _, err := w.review(a); err != nil {
		w.tracef("the operators do not consent: %v", err)
		return func() {}
	}
	w.amend(a)
	if first.other == nil {
		w.addStandby(first)
		w.result.Dishonest[first.other.party] = w.result.Dishonest[first.party]
	}
	if m.Standby != nil {
		w.reinstall(first.other)
	}
	w.after(time.Duration(w.Replicas)*time.Second, w.trouble(first.copies()...)) // until every replica has the amendment
	return func() {}
}}

// copies lists the nodes of the same region, or just a replica.
func (n *node) copies() []*node {
	if n.other == nil {
		return []*node{n}
	}
	return []*node{n, n.other}
}

func (n *node) follows() bool { return n.up() && n.agent.Status().Follows }

// Speakers and Followers pick the copy that has that role, of each of the regions at these indices.
func Speakers(indices ...int) Target  { return inRole(false, indices) }
func Followers(indices ...int) Target { return inRole(true, indices) }

func inRole(follows bool, indices []int) Target {
	return func(w *world, sender *node) (nodes []*node) {
		for _, n := range Agents(indices...)(w, sender) {
			standbySpeaks := n.other != nil && n.other.up() && !n.other.follows()
			if n.other != nil && standbySpeaks != follows {
				n = n.other
			}
			nodes = append(nodes, n)
		}
		return nodes
	}
}

// Handover has a follower take over. It is no fault, so the referee makes no allowance for it.
var Handover = Harm{"handover", func(w *world, n *node) func() {
	w.input(n, n.process, func() { n.agent.TakeOver() })
	return func() {}
}}

// sayBusy does what a node does beside its loop, while that is held up until some time by syncs that each take so long.
func (w *world) sayBusy(n *node, each, longestSync, until time.Duration) {
	if n.agent == nil {
		return
	}
	word, speaks := n.agent.Busy()
	p, timing := n.process, limits.TimingOf(n.pool().Current())
	for step := limits.Retry; speaks && w.now+step < until; step += limits.Retry {
		if step >= each {
			longestSync = max(longestSync, each)
		}
		if timing.Excuses(step, step%each, longestSync) {
			w.after(step, func() {
				for _, r := range w.replicas {
					if n.process == p {
						w.intercept(attack.Packet{From: n.party, To: r.party, Message: &word}, w.attackers)
					}
				}
			})
		}
	}
}

// pairDesk has a copy's bids commit to its desk's plan, so that a saved dispatch shows which changes it has.
func (w *world) pairDesk(n *node, cfg *agent.Config) {
	cfg.Fed = func(uint64) bool { return !n.unfed }
	d := n.desk
	if d == nil || w.Standbys == nil {
		return
	}
	cfg.Intended = func(interval uint64) { d.closed = interval }
	inputs, bid := cfg.Inputs, map[uint64]uint64{}
	cfg.Inputs = func(interval uint64) (*grid.Region, uint64) {
		data, dated := inputs(interval)
		if data != nil {
			d.closed, bid[interval] = max(d.closed, interval), d.planFor(interval)
		}
		return data, dated
	}
	cfg.Commitment = func(interval uint64) (plan pool.Hash) {
		binary.BigEndian.PutUint64(plan[:], bid[interval])
		return plan
	}
}

// checkBids sees that each saved bid has every change that was confirmed for its interval, before or since.
func (w *world) checkBids() {
	for _, n := range w.replicas {
		for interval := uint64(1); len(w.standbys) > 0 && n.up() && interval <= n.ledger.Last(); interval++ {
			if record, err := history.Get(n.ledger, interval); err == nil {
				w.checkBidsOf(&record.Outcome)
			}
		}
	}
}

// hadStandby reports whether a region had one under the roster of an outcome, or of the one before.
func (w *world) hadStandby(region int, o *signed.Outcome) bool {
	return slices.ContainsFunc([]*signed.Outcome{o, w.referee.Outcome(o.Last() - 1)}, func(o *signed.Outcome) bool {
		return o != nil && must(o.Roster(w.pool)).HasStandby(region)
	})
}

func (w *world) checkBidsOf(o *signed.Outcome) {
	for _, part := range o.Parts {
		first := w.byParty[pool.Agent(part.Region)]
		if !w.hadStandby(part.Region, o) || part.Covered != o.Last() || w.result.Dishonest[first.party] || first.desk == nil {
			continue
		}
		bid := binary.BigEndian.Uint64(part.Commitment[:])
		for _, n := range first.copies() {
			if owed := n.desk.confirmedFor(o.Last()); bid < owed {
				w.fail("a saved bid has every confirmed input", fmt.Errorf("interval %d has plan %d, and %s confirmed %d for it", o.Last(), bid, n.party, owed))
			}
		}
	}
}
