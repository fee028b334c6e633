package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tieline.dev/tieline/internal/lab/sim/referee"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

const (
	firstOpening = 2 * time.Second
	// glance is how often the operators and the clients look at the pool.
	glance = 20 * time.Millisecond
	// convalescence is how long the pool gets to mend once faults are over.
	// Any interval that opens later must be saved, with no region absent.
	convalescence = 10 * time.Second
)

// operators are the people around the pool. They give inputs, readmit those who
// were named, read outcomes, and see in the end that the pool has mended.
type operators struct {
	released uint64 // the newest interval that an on-demand pool has inputs for
	opened   uint64 // the newest whose time has begun
	seen     uint64 // the newest interval that they have seen committed
	progress time.Duration
	mended   time.Duration
	fresh    uint64 // the full dispatch saved after the calm, or 0
	reads    int
}

type read struct {
	number int
	ticket uint64
}

func (w *world) inputs(n *node, interval uint64) *grid.Region {
	if w.Settings.OnDemand() && interval > n.given || w.fresh > 0 && interval > w.fresh || n.unfed {
		return nil
	}
	return w.market.region(interval, n.party.ID)
}

func (w *world) operate() {
	for w.seen < w.referee.Committed() {
		w.seen, w.progress = w.seen+1, w.now
		w.committed(w.seen)
	}
	for due := w.pool.Current().Settings.IntervalAt(epoch.Add(w.now)); w.opened < due && w.fresh == 0; {
		w.open()
	}
	w.observe(referee.Waited{})
	// Faults end early only if they are too many for the pool to go on. While they
	// are not, a halt is for the referee to judge.
	switch stalled := w.now - w.progress; {
	case !w.calm && (w.seen >= w.Intervals || stalled > 2*w.Settings.Deadline() && !w.referee.Tolerates()):
		w.becalm()
	case w.fresh > 0:
		w.finish()
	case w.calm && w.now > max(w.mended, w.progress)+w.Settings.Deadline()+time.Duration(w.Settings.PeriodMs)*time.Millisecond:
		w.fail("liveness", fmt.Errorf("interval %d is not committed although all faults are over", w.seen+1))
	}
	if w.calm {
		w.readmitBarred()
	}
	// After one try that came to nothing, they let the pool convalesce.
	if waiting := w.calm && w.released > w.Intervals && w.now < w.mended; w.Settings.OnDemand() && w.released == w.seen && w.fresh == 0 && w.now >= firstOpening && !waiting {
		w.release()
	}
	if w.script == nil {
		w.readSomewhere()
	}
	w.after(glance, w.operate)
}

// committed takes note of an outcome.
func (w *world) committed(n uint64) {
	interval, o := w.interval(n), w.referee.Outcome(n)
	interval.Committed = w.now
	if !w.Settings.OnDemand() {
		interval.Opened = w.pool.Current().Settings.Opening(n).Sub(epoch)
	}
	for _, node := range w.nodes {
		node.backups = append(node.backups, node.disk.Clone())
	}
	switch {
	case o == nil:
		w.fail("liveness", fmt.Errorf("interval %d was skipped", n))
	case !w.calm || w.fresh > 0:
	case o.Saved() && len(o.Head.Absent) == 0:
		w.fresh = n
	case interval.Opened >= w.mended && o.Saved():
		w.fail("liveness", fmt.Errorf("regions %v are absent from interval %d although all faults are over", o.Head.Absent, n))
	case n <= w.Intervals:
		// The faults ended early, and the scenario may have made this interval infeasible.
		// The referee works that out, and fails any other refusal.
	case interval.Opened >= w.mended:
		w.fail("liveness", fmt.Errorf("interval %d is refused although all faults are over: %s", n, o.Refusal.Reason))
	}
	if w.Prompt || !w.Unattended && w.chance(0.5) {
		w.readmitBarred()
	}
}

func (w *world) open() {
	w.opened++
	w.observe(referee.Opened{Interval: w.opened})
}

// release hands out the next interval's inputs, and starts its clock.
func (w *world) release() {
	w.released++
	interval := w.released
	w.interval(interval)
	w.open()
	w.tracef("operators open interval %d", interval)
	for _, n := range slices.Concat(w.agents, w.standbys) {
		w.after(w.upTo(w.Jitter), func() { n.given = interval; w.input(n, n.process, func() {}) })
	}
	var open func()
	open = func() {
		for _, n := range w.replicas {
			w.input(n, n.process, func() { n.replica.Open(w.clock(n), interval) })
		}
		if w.seen < interval {
			w.after(time.Second, open)
		}
	}
	open()
}

func (w *world) becalm() {
	w.tracef("all faults end")
	w.calm, w.waiting, w.attackers = true, nil, nil
	w.progress, w.mended = w.now, max(w.mended, w.now)+convalescence
	for _, remedy := range w.remedies {
		remedy()
	}
}

func (w *world) readmitBarred() {
	var barred []pool.Party
	for _, n := range w.replicas {
		if !n.up() {
			continue
		}
		for _, incident := range n.replica.Incidents() {
			if incident.Proof.Bars(w.pool, w.pool.Current()) {
				barred = append(barred, incident.Proof.Accused())
			}
		}
	}
	slices.SortFunc(barred, pool.Party.Compare)
	if len(barred) > 0 {
		w.readmit(slices.Compact(barred)...)
	}
}

// readmit gives parties new keys, restarts them, and tells the replicas.
func (w *world) readmit(parties ...pool.Party) {
	w.tracef("operators give new keys to %v", parties)
	roster := w.pool.Current()
	a := &pool.Amendment{Reason: "new keys"}
	for _, party := range parties {
		secret := w.newSecret()
		for _, n := range w.byParty[party].copies() {
			n.keys = append(n.keys, secret)
		}
		a.Enrol = append(a.Enrol, pool.Enrol(poolName, *roster.Member(party.Member()), secret))
	}
	w.consent(a)
	for _, party := range parties {
		for _, n := range w.byParty[party].copies() {
			w.reinstall(n)
		}
	}
	if w.calm {
		w.mended = max(w.mended, w.now+convalescence)
	}
	w.announce(w.pool)
}

// reinstall restarts a node with the newest pool.json.
func (w *world) reinstall(n *node) {
	n.poolFile = w.pool
	w.stop(n, false)
	w.start(n)
}

// announce posts amendments to one replica after another, until all have them.
func (w *world) announce(p *pool.Pool) {
	if p != w.pool {
		return
	}
	for _, i := range w.rng.Perm(len(w.replicas)) {
		n := w.replicas[i]
		if n.up() && n.pool().Current().Version < p.Current().Version {
			w.input(n, n.process, func() { noError(n.replica.Amend(w.clock(n), p.Amendments...)) })
			if !w.Prompt {
				break
			}
		}
	}
	w.after(time.Second, func() { w.announce(p) })
}

// readSomewhere is a client. It reads most eagerly just after an outcome, when
// some replica is likeliest to be behind.
func (w *world) readSomewhere() {
	for _, n := range w.replicas {
		if w.progress == w.now || w.chance(0.01) {
			w.read(n)
		}
	}
}

func (w *world) read(n *node) {
	if n.up() && len(n.reads) <= 8 {
		w.reads++
		number := w.reads
		w.observe(referee.Asked{Read: number, Replica: n.party})
		w.input(n, n.process, func() { n.reads = append(n.reads, read{number, n.replica.Read()}) })
	}
}

func (w *world) answerReads(n *node, passed uint64) {
	for ; len(n.reads) > 0 && n.reads[0].ticket <= passed; n.reads = n.reads[1:] {
		w.result.Counts["read"]++
		w.script.answered(n.party, n.ledger.Last())
		w.observe(referee.Answered{Read: n.reads[0].number, Replica: n.party, Latest: n.ledger.Last()})
	}
}

// finish ends the run once every party has caught up with the newest dispatch.
func (w *world) finish() {
	newest := w.fresh // a pool that runs by the clock may have saved another meanwhile
	for n := w.fresh; n <= w.referee.Committed(); n++ {
		if w.referee.Outcome(n).Saved() {
			newest = n
		}
	}
	var behind []string
	for _, n := range w.members() {
		if !n.up() || n.agent != nil && n.agent.Status().Committed < newest || n.ledger != nil && n.ledger.Last() < newest {
			behind = append(behind, n.party.String())
		}
	}
	ledgers := map[pool.Party][]*machine.Record{}
	for _, n := range w.replicas {
		if len(behind) > 0 {
			break
		}
		var whole bool
		if ledgers[n.party], whole = w.serveLedger(n); !whole {
			behind = append(behind, "the damaged ledger of "+n.party.String())
		}
	}
	switch {
	case len(behind) == 0:
		w.observe(referee.Ended{Ledgers: ledgers})
		w.checkAfterwards()
		w.checkBids()
		w.over = true
	case w.now > max(w.mended, w.interval(w.fresh).Committed)+convalescence:
		w.fail("liveness", errors.New(strings.Join(behind, ", ")+" never caught up"))
	}
}
