package coordinator

import (
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/ledger"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/wire"
)

// fetching is a replica's search for the history that it lacks. Records carry
// their own signatures, so it does not matter which peer supplies them.
type fetching struct {
	shown    *protocol.Outcome // the newest that anyone has shown to be settled
	unread   uint64            // a record that it needs, and cannot read from its own ledger
	damaged  []uint64
	fetchAt  time.Duration
	repairAt time.Duration
	turn     int
	checking int // jobs that are checking a batch
}

const (
	fetchTimeout = 2 * time.Second
	maxDamaged   = 1024
	checkJobs    = 16
	longBatch    = 16
)

// show notes an outcome that has been checked to be settled. It is kept, since
// whoever showed it may be the only one who has its receipts. Its parts are not,
// for that check did not cover them, and they would go into the ledger.
func (r *Replica) show(o *protocol.Outcome) {
	if o.Last() > r.shown.Last() {
		r.shown = o.Summary()
	}
}

// Repair asks the peers for a record that the ledger has found damaged.
func (r *Replica) Repair(interval uint64) {
	if !slices.Contains(r.damaged, interval) && len(r.damaged) < maxDamaged {
		r.damaged = append(r.damaged, interval)
	}
}

func (r *Replica) catchUp() {
	if r.unread != 0 && len(r.out.Repair) == 0 {
		r.Repair(r.unread)
		if r.clock >= r.repairAt {
			r.loadLedger()
			if r.unread == 0 {
				r.nextInterval()
			}
		}
	}
	if len(r.damaged) > 0 && r.every(&r.repairAt, protocol.Retry) {
		r.damaged = append(r.damaged[1:], r.damaged[0]) // one that nobody has must not block the rest
		r.fetch(&protocol.Fetch{From: r.damaged[len(r.damaged)-1], Repair: true})
	}
	settled := r.latest.Last()
	behind := r.shown.Last() > settled || r.countPeers(func(p *peer) bool { return p.status.Settled > settled }) > 0
	switch {
	case !behind:
		r.fetchAt = r.clock + protocol.InFlight // the receipts are usually just behind the status
	case r.unread == 0 && r.checking == 0 && r.every(&r.fetchAt, fetchTimeout):
		r.fetch(&protocol.Fetch{From: settled + 1})
	}
}

// fetch asks the peers in turn, so that one that lies or fails only costs time.
func (r *Replica) fetch(f *protocol.Fetch) {
	peers := slices.DeleteFunc(r.honestPeers(), func(p *peer) bool {
		return !r.hears(p) || !f.Repair && p.status.Settled < f.From
	})
	if len(peers) == 0 {
		r.fetchAt = min(r.fetchAt, r.clock+protocol.Heartbeat)
		return
	}
	r.turn++
	p := peers[(r.turn+int(r.random()%2))%len(peers)]
	p.fetched = true
	r.out.Post(p.party, f)
}

func (r *Replica) onFetch(p *peer, f *protocol.Fetch) {
	if p.serving {
		return
	}
	p.serving = true
	history := r.cfg.History
	r.out.Jobs = append(r.out.Jobs, func() func() {
		records, damaged := readHistory(history, f)
		return func() {
			p.serving = false
			if damaged != 0 {
				r.Repair(damaged)
			}
			if len(records.Records) > 0 {
				r.out.Post(p.party, records)
			}
		}
	})
}

func readHistory(history History, f *protocol.Fetch) (records *protocol.Records, damaged uint64) {
	records = &protocol.Records{Repair: f.Repair}
	for next, size := f.From, 0; size < protocol.FetchBytes && len(records.Records) < protocol.FetchRecords; {
		stored, err := history.Get(next)
		if errors.Is(err, ledger.ErrDamaged) {
			return records, next
		}
		record := new(protocol.Record)
		if err != nil || wire.Decode(stored.Data, record) != nil {
			break
		}
		records.Records, next, size = append(records.Records, record), stored.Last+1, size+len(stored.Data)
		if f.Repair {
			break
		}
	}
	return records, 0
}

// onRecords has a batch checked by several jobs at once, since signatures are
// most of the cost of catching up. It uses the records up to the first bad one.
func (r *Replica) onRecords(p *peer, m *protocol.Records) {
	if r.checking > 0 || !p.fetched {
		return // or a liar could keep the jobs busy, and honest batches out
	}
	p.fetched = false
	whole, errs := r.pool, make([]error, len(m.Records))
	finish := func() {
		if r.checking--; r.checking > 0 {
			return
		}
		good := m.Records
		if bad := slices.IndexFunc(errs, func(err error) bool { return err != nil }); bad >= 0 {
			r.reject(p.party, errs[bad])
			good = good[:bad]
		}
		if m.Repair {
			r.repair(good)
		} else {
			r.extend(good)
		}
	}
	r.checking = min(len(m.Records), checkJobs)
	for first := range r.checking {
		r.out.Jobs = append(r.out.Jobs, func() func() {
			for i := first; i < len(errs); i += checkJobs {
				if errs[i] = m.Records[i].Verify(whole); errs[i] != nil {
					break // what this job skips comes later, and so is not used
				}
			}
			return finish
		})
	}
}

// extend appends those of a peer's verified records that follow the ledger.
// Of a long batch only the newest is an event, or years would fill the log.
func (r *Replica) extend(records []*protocol.Record) {
	before, earlier := r.latest, len(r.out.Events)
	for _, record := range records {
		if r.unread == 0 && r.follows(&record.Outcome) {
			r.settle(record)
		}
	}
	news := slices.DeleteFunc(r.out.Events[earlier:], func(e protocol.Event) bool {
		return len(records) > longBatch && (e.Kind == protocol.Saved || e.Kind == protocol.Refused) && e.Interval < r.latest.Last()
	})
	r.out.Events = r.out.Events[:earlier+len(news)]
	if r.latest != before {
		r.fetchAt = 0
		r.nextInterval()
	}
}

func (r *Replica) repair(records []*protocol.Record) {
	for _, record := range records {
		first, last := record.Outcome.Span()
		count := len(r.damaged)
		r.damaged = slices.DeleteFunc(r.damaged, func(interval uint64) bool { return first <= interval && interval <= last })
		if len(r.damaged) < count {
			r.out.Repair = append(r.out.Repair, ledger.Record{First: first, Last: last, Data: wire.Encode(record)})
			r.repairAt = 0
		}
	}
}
