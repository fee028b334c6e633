package replica

import (
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

const rivalKey = "rival"

// A forkWatch stops the replica for good if it is shown a saved dispatch for an interval of which its ledger has another
// outcome. That happens only far beyond the assumptions, as when most of the pool has gone back to old disks.
//
// A liar cannot use it. Only a dispatch that is confirmed under the roster in force counts, so to make one takes the present
// keys of a quorum of the agents and a majority of the replicas. Nor can a liar make work: each sender has one place in the
// queue, and one job in each heartbeat looks at the first.
type forkWatch struct {
	self   *member
	clock  *timer.Clock
	out    *Output
	peers  *peers
	ledger history.Ledger

	queue   []shownDispatch
	looking bool
	pace    timer.Timer
	logged  bool
}

type shownDispatch struct {
	by pool.Party
	o  *signed.Outcome
}

// onOutcome queues a dispatch of an interval that the ledger holds, unless it is the one in force.
func (w *forkWatch) onOutcome(from pool.Party, o *signed.Outcome) {
	latest := w.self.chain.Latest()
	_, inForce := latest.InForce()
	waiting := slices.ContainsFunc(w.queue, func(s shownDispatch) bool { return s.by == from })
	if o.Saved() && o.Last() <= latest.Last() && !waiting && o.Digest() != inForce {
		w.queue = append(w.queue, shownDispatch{from, o.Summary()})
	}
}

// step looks at the next dispatch. A replica that is still recovering does not, since it may not know which keys are retired.
func (w *forkWatch) step() {
	if w.self.rival != nil {
		w.warn()
	}
	if len(w.queue) == 0 || w.looking || !w.self.active() || !w.pace.Due(w.clock.Running, limits.Heartbeat) {
		return
	}
	o, p := w.queue[0].o, w.self.pool()
	w.queue, w.looking = slices.Delete(w.queue, 0, 1), true
	w.out.start(Upkeep, func() (func(), time.Duration) {
		forked := contradicts(p, w.ledger, o)
		return func() {
			w.looking = false
			if forked {
				w.self.rival = o
				w.out.Put(rivalKey, o)
			}
		}, machine.SignatureWork(len(p.Current().Agents))
	})
}

// contradicts reports whether a dispatch was saved by the roster in force, and the ledger has another outcome in its place.
func contradicts(p *pool.Pool, l history.Ledger, o *signed.Outcome) bool {
	if o.Voters != p.Current().Hash {
		return false
	}
	record, err := history.Get(l, o.Last())
	return err == nil && record.Outcome.Digest() != o.Digest() && o.VerifySummary(p) == nil
}

// warn tells the operator once after each start. It goes on telling the peers, which may have the same history or fetch it.
func (w *forkWatch) warn() {
	rival := w.self.rival
	if !w.logged {
		w.logged = true
		w.out.event(machine.Event{Kind: machine.Trouble, Interval: rival.Last(), Digest: rival.Digest(), Detail: fmt.Sprintf(
			"history has forked: a dispatch was saved for interval %d, and this ledger has another outcome. The replica has stopped; see 'Backup and restore' in docs/procedures.md", rival.Last())})
	}
	if w.pace.Due(w.clock.Running, limits.IdleHeartbeat) {
		w.peers.send(rival)
	}
}

func (w *forkWatch) load(stored map[string][]byte) error {
	if _, forked := stored[rivalKey]; !forked {
		return nil
	}
	w.self.rival = new(signed.Outcome)
	return machine.Load(stored, rivalKey, w.self.rival)
}
