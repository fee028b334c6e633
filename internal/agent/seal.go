package agent

import (
	"errors"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/musig"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/wire"
)

// promises are what the agent must never go back on. They reach the disk
// before the signature that makes them leaves.
type promises struct {
	SealedInterval uint64
	Sealed         protocol.Hash // the one dispatch that it seals for that interval
	Pledged        uint64        // it seals nothing more up to this interval
}

func (p *promises) Code(c *wire.Coder) {
	wire.Uint(c, &p.SealedInterval)
	p.Sealed.Code(c)
	wire.Uint(c, &p.Pledged)
}

func (a *Agent) onFinal(f *protocol.Final) error {
	roster, first, err := a.inspect(&f.Header)
	if roster == nil || a.cfg.Keys.For(roster, a.self) == nil {
		return err
	}
	// Whoever relays a final round could spoil its content, and the agent must
	// not decline the leader's dispatch for that.
	opened, err := f.Open(roster, a.self.ID)
	for k := 0; err == nil && k < len(f.Held); k++ {
		err = f.Held[k].Opens(a.pool, a.inForce(), opened[f.Head.Absent[k]])
	}
	if err != nil {
		a.showOnly(&f.Header, first)
		return err
	}
	a.take(&delivery{header: f.Header, roster: roster, final: f}, first)
	return nil
}

// examine approves or declines a dispatch. The check rests on the region's own
// data and on nothing that the agent remembers of the rounds, so it holds
// whoever computed the dispatch, and after a restart.
func (a *Agent) examine(d *delivery) {
	e := protocol.Event{Kind: protocol.Approved, Round: d.header.Round, Digest: d.header.Update}
	if err := a.checkFinal(d.roster, d.final); err != nil {
		d.declined, e.Kind, e.Detail = true, protocol.Declined, err.Error()
	} else {
		d.approved = true
	}
	a.event(e)
}

func (a *Agent) checkFinal(roster *pool.Roster, f *protocol.Final) error {
	opened, err := f.Open(roster, a.self.ID)
	if err != nil {
		return err
	}
	if s := roster.Settings; !s.OnDemand() && f.Head.OpenedMs != s.Opening(f.Head.Interval).UnixMilli() {
		return errors.New("the dispatch misstates when its interval opened")
	}
	near := func(region int) map[int]*admm.Boundary {
		return protocol.Neighbours(roster, region, func(j int) *admm.Boundary { return &opened[roster.Region(j)].Boundary })
	}
	for k, region := range f.Head.Absent {
		if err := f.Held[k].Check(a.pool, a.inForce(), opened[region], near(region)); err != nil {
			return err
		}
	}
	own := &admm.Result{Outputs: f.Outputs, Boundary: opened[a.self.ID].Boundary}
	if len(f.Head.Absent) == 0 && own.Boundary.SlackMW != 0 {
		return errors.New("limits may give way only for the sake of an absent region")
	}
	return admm.CheckResult(a.interval.data, own, near(a.self.ID))
}

// maySeal reports whether the agent's promises and the deadline let it seal
// this dispatch. Sealing the same one again, with a fresh nonce, is harmless.
func (a *Agent) maySeal(dispatch protocol.Hash) bool {
	p, number := &a.promises, a.interval.number
	return a.inTime() && p.Pledged < number && (p.SealedInterval < number || p.SealedInterval == number && p.Sealed == dispatch)
}

// nonce returns the agent's one unused nonce, drawing it if need be.
func (a *Agent) nonce(roster *pool.Roster) (musig.PublicNonce, bool) {
	it := a.interval
	if it.nonce == nil {
		nonce, err := musig.NewNonce(a.cfg.Random, a.cfg.Keys.For(roster, a.self).Seal)
		if err != nil {
			a.event(protocol.Event{Kind: protocol.Trouble, Detail: err.Error()})
			return musig.PublicNonce{}, false
		}
		it.nonce = nonce
	}
	return it.nonce.Public(), true
}

func (a *Agent) onSealRequest(replica int, request *protocol.SealRequest) {
	if it := a.interval; it != nil && replica < len(it.requests) {
		it.requests[replica] = request
	}
}

// seal answers the leader's request once the dispatch is approved, certified
// and committed. From then on the agent is locked to that dispatch, which is
// why it waits until no crash can make the replicas forget it.
func (a *Agent) seal() {
	it := a.interval
	_, leader := a.leader()
	if leader >= len(it.requests) || it.requests[leader] == nil {
		return
	}
	request := it.requests[leader]
	d := a.approved(request.Dispatch)
	if d == nil || !it.attested[request.Dispatch] || a.committed() != request.Dispatch || !a.maySeal(request.Dispatch) ||
		it.nonce == nil || it.nonce.Public() != request.Nonce {
		return
	}
	if a.promises.SealedInterval < it.number && a.refusing() != nil {
		return // it may have pledged, and forgotten
	}
	group, err := d.roster.SealGroup(d.final.Head.Absent)
	if err != nil {
		return
	}
	nonce := it.nonce
	it.nonce, it.requests[leader] = nil, nil
	share, err := group.Sign(a.cfg.Keys.For(d.roster, a.self).Seal, nonce, request.Sum, request.Dispatch[:])
	if err != nil {
		a.event(protocol.Event{Kind: protocol.Rejected, Party: pool.Replica(leader), Detail: err.Error()})
		return
	}
	if a.promises.SealedInterval < it.number {
		a.promises.SealedInterval, a.promises.Sealed = it.number, request.Dispatch
		a.out.Put(promisesKey, &a.promises)
	}
	it.sealShare = &protocol.SealShare{SealRequest: *request, Share: share}
	a.broadcast(it.sealShare)
	a.event(protocol.Event{Kind: protocol.Sealed, Digest: request.Dispatch})
}

// approved returns the delivery under which the agent approved a dispatch, or nil.
func (a *Agent) approved(dispatch protocol.Hash) *delivery {
	for _, d := range a.interval.deliveries {
		if d != nil && d.approved && d.header.Update == dispatch {
			return d
		}
	}
	return nil
}

// committed is the dispatch that a majority holds in one term, or zero.
func (a *Agent) committed() protocol.Hash {
	if v := a.agreed(func(v, w *protocol.View) bool { return v.Term == w.Term && v.Holding == w.Holding }); v != nil {
		return v.Holding
	}
	return protocol.Hash{}
}

// refusing is the unsettled refusal that a majority agrees with, or nil.
func (a *Agent) refusing() *protocol.Refusal {
	v := a.agreed(func(v, w *protocol.View) bool {
		return v.Refusing != nil && w.Refusing != nil && *v.Refusing == *w.Refusing
	})
	if v == nil || v.Refusing.Last <= a.latest().Last() {
		return nil
	}
	return v.Refusing
}

// givePledge promises never to seal the intervals that a majority is refusing,
// unless the agent has sealed one of them, or cannot be sure that it has not.
func (a *Agent) givePledge() {
	refusal := a.refusing()
	if refusal == nil || a.promises.SealedInterval >= refusal.First {
		return
	}
	if refusal.First <= a.doubtful && a.majority(func(v *protocol.View) bool { return !v.Holding.IsZero() }) {
		return
	}
	digest := refusal.PledgeDigest()
	roster, err := a.pool.Roster(refusal.Roster)
	if err != nil || a.pledge != nil && a.pledge.Digest == digest {
		return
	}
	// A pledge is for ever, so not even a majority gets one for the future.
	if refusal.Last > max(a.latest().Last()+1, roster.Settings.IntervalAt(a.now)) {
		return
	}
	secret := a.cfg.Keys.For(roster, a.self)
	if secret == nil {
		return
	}
	a.promises.Pledged = max(a.promises.Pledged, refusal.Last)
	a.out.Put(promisesKey, &a.promises)
	a.pledge = &protocol.Pledge{Digest: digest, Share: secret.Round.Sign(digest[:])}
	a.broadcast(a.pledge)
	a.event(protocol.Event{Kind: protocol.Pledged, Interval: refusal.Last, Digest: refusal.Digest()})
}
