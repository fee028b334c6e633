package sim

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signer"
)

// Join amends the pool to take in one of the Scenario's Joiners. Its agent starts
// when the fault ends. If the agents cannot consent to that yet, nothing happens.
var Join = Harm{"joins the pool", func(w *world, n *node) func() {
	a := &pool.Amendment{Reason: "a region joins", Enrol: []*pool.Member{w.enrolment(n, 1)}}
	if _, err := w.review(a); err != nil {
		w.tracef("the operators do not consent: %v", err)
		return func() {}
	}
	undo := w.trouble(n)
	w.amend(a)
	return func() {
		n.poolFile, n.downs = w.pool, n.downs-1
		w.start(n)
		w.after(time.Duration(w.Replicas)*time.Second, undo) // until every replica has the amendment
	}
}}

// Leave amends the pool to remove a region, whose agent stops for good.
var Leave = Harm{"leaves the pool", func(w *world, n *node) func() {
	w.trouble(n)
	w.amend(&pool.Amendment{Reason: "a region leaves", Remove: []int{n.party.ID}})
	n.downs++
	w.stop(n, false)
	return func() {}
}}

// Rebuild amends the pool to give a region the territory that the Scenario's Data
// has for it in some interval.
func Rebuild(interval uint64) Harm {
	return Harm{"changes its territory", func(w *world, n *node) func() {
		w.amend(&pool.Amendment{Reason: "new equipment", Enrol: []*pool.Member{w.enrolment(n, interval)}})
		return func() {}
	}}
}

func (w *world) enrolment(n *node, interval uint64) *pool.Member {
	m, data := &pool.Member{Party: n.party}, w.market.region(interval, n.party.ID)
	m.Describe(data)
	if n.other != nil || slices.Contains(w.Standbys, slices.Index(w.nodes, n)-w.Replicas) {
		m.Standby = new(pool.StandbyKeys)
	}
	if !w.FromFormat3 || w.pool != nil { // that format has no pledges
		m.Pledge = pool.PledgeOf(data)
	}
	m = pool.Enrol(poolName, *m, n.keys[len(n.keys)-1])
	w.enrolled[m.Signature] = data
	return m
}

// standIns makes those that go with some enrolments. New keys alone come with none.
func (w *world) standIns(replicas, enrolled []*pool.Member) (list []pool.EnrolledStandIn) {
	for _, m := range enrolled {
		if data := w.enrolled[m.Signature]; data != nil && !w.TiesOpen {
			keys := w.byParty[m.Party].keys
			e, key, err := pool.EnrolStandIn(m, data, keys[len(keys)-1])
			w.enrolled[must(e, err).Signature] = data
			list = append(list, e.WrappedFor(slices.Concat(replicas, enrolled), key))
		}
	}
	slices.SortFunc(list, func(a, b pool.EnrolledStandIn) int { return a.Region - b.Region })
	return list
}

// switchFormat takes a pool that has yet to start out of its past format.
func (w *world) switchFormat() {
	now := w.pool.Current()
	a := &pool.Amendment{Version: now.Version + 1, Parent: now.Hash, Format: pool.OldestLiveFormat}
	a.Reason = "a new release" + a.Tag()
	draft := must(signer.Review(w.pool, a))
	for _, m := range now.Agents {
		a.Add(must(draft.Consent(m.Party.ID, w.byParty[m.Party].keys)))
	}
	w.pool = must(w.pool.Amend(a))
}

// amend has every agent consent to an amendment, and tells the replicas.
func (w *world) amend(a *pool.Amendment) {
	w.consent(a)
	w.announce(w.pool)
}

// review makes a the next amendment, and checks it as an operator would who has the dispatch in force.
func (w *world) review(a *pool.Amendment) (*signer.Draft, error) {
	a.Version, a.Parent = w.pool.Current().Version+1, w.pool.Current().Hash
	a.StandIns = w.standIns(w.pool.Current().Replicas, a.Enrol)
	inForce, _ := w.referee.Outcome(w.referee.Committed()).InForce()
	return signer.Review(w.pool, a, w.referee.Outcome(inForce))
}

func (w *world) consent(a *pool.Amendment) {
	draft := must(w.review(a))
	for _, m := range w.pool.Current().Agents {
		a.Add(must(draft.Consent(m.Party.ID, w.byParty[m.Party].keys)))
	}
	w.pool = must(w.pool.Amend(a))
}

// members are the nodes that the newest roster lists.
func (w *world) members() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return w.pool.Current().Member(n.party) == nil })
}

// onANewFolder leaves a replica no key that the stand-ins were encrypted for.
var onANewFolder = Harm{"is replaced", func(w *world, n *node) func() {
	w.stop(n, false)
	n.keys = pool.Keyring{w.newSecret()}
	w.amend(&pool.Amendment{Reason: "a new site", Enrol: []*pool.Member{pool.Enrol(poolName, *w.pool.Current().Member(n.party), n.keys[0])}})
	n.poolFile = w.pool
	w.start(n)
	return func() {}
}}
