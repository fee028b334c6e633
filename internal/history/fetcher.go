package history

import (
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/ledger"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/timer"
	"tieline.dev/tieline/internal/wire"
)

const (
	fetchTimeout = 2 * time.Second
	maxDamaged   = 1024
	checkJobs    = 16
)

// A Fetcher asks the peers for the records that a replica lacks, or holds damaged.
// Records carry their own signatures, so it does not matter who supplies them. It
// asks the peers in turn, so that one that lies or fails only costs time.
type Fetcher struct {
	damaged       []uint64
	fetch, repair timer.Timer
	turn          int
	asked         [pool.MaxReplicas + 1]bool // and has not answered since
	checking      int                        // jobs that are checking a batch
}

// A Source is a peer that is up, and the newest interval that it claims to hold.
type Source struct {
	Replica int
	Settled uint64
}

// Damaged notes a record that needs replacing.
func (f *Fetcher) Damaged(interval uint64) {
	if !slices.Contains(f.damaged, interval) && len(f.damaged) < maxDamaged {
		f.damaged = append(f.damaged, interval)
	}
}

// Ask sends whatever requests are due. settled is the end of the ledger.
func (f *Fetcher) Ask(now time.Duration, settled uint64, peers []Source, out *protocol.Output) {
	if len(f.damaged) > 0 && len(peers) > 0 && f.repair.Due(now, protocol.Retry) {
		if f.turn%len(peers) == 0 {
			f.damaged = append(f.damaged[1:], f.damaged[0]) // one that nobody has must not block the rest
		}
		f.send(peers, &protocol.Fetch{From: f.damaged[0], Repair: true}, out)
	}
	ahead := slices.DeleteFunc(slices.Clone(peers), func(p Source) bool { return p.Settled <= settled })
	if len(ahead) == 0 {
		f.fetch.Set(now + protocol.InFlight) // the receipts are usually just behind the status
	} else if f.checking == 0 && f.fetch.Due(now, fetchTimeout) {
		f.send(ahead, &protocol.Fetch{From: settled + 1}, out)
	}
}

func (f *Fetcher) send(peers []Source, request *protocol.Fetch, out *protocol.Output) {
	f.turn++
	replica := peers[f.turn%len(peers)].Replica
	f.asked[replica] = true
	out.Post(pool.Replica(replica), request)
}

// Extended notes that a batch has lengthened the ledger, so that the next is asked
// for at once. A peer that has sent a generous batch is asked again, and one that
// doles out a few records at a time is not.
func (f *Fetcher) Extended(generous bool) {
	if f.fetch = 0; generous {
		f.turn--
	}
}

// Check returns the jobs that verify a peer's batch, several at once, since
// signatures are most of the cost of catching up. When the last has finished, use
// gets the records up to the first bad one. A batch that was not asked for is
// dropped, or a liar could keep the jobs busy and honest batches out.
func (f *Fetcher) Check(from int, batch []*protocol.Record, p *pool.Pool, use func(good []*protocol.Record, err error)) (jobs []protocol.Job) {
	if f.checking > 0 || !f.asked[from] {
		return nil
	}
	f.asked[from], f.checking = false, min(len(batch), checkJobs)
	errs := make([]error, len(batch))
	finish := func() {
		if f.checking--; f.checking > 0 {
			return
		}
		if bad := slices.IndexFunc(errs, func(err error) bool { return err != nil }); bad >= 0 {
			use(batch[:bad], errs[bad])
		} else {
			use(batch, nil)
		}
	}
	for first := range f.checking {
		jobs = append(jobs, func() func() {
			for i := first; i < len(batch); i += checkJobs {
				if errs[i] = batch[i].Verify(p); errs[i] != nil {
					break // what this job skips comes later, and so is not used
				}
			}
			return finish
		})
	}
	return jobs
}

// Repairs picks out the verified records that replace damaged ones.
func (f *Fetcher) Repairs(records []*protocol.Record) (repairs []ledger.Record) {
	for _, record := range records {
		first, last := record.Outcome.Span()
		count := len(f.damaged)
		f.damaged = slices.DeleteFunc(f.damaged, func(interval uint64) bool { return first <= interval && interval <= last })
		if len(f.damaged) < count {
			repairs, f.repair = append(repairs, ledger.Record{First: first, Last: last, Data: wire.Encode(record)}), 0
		}
	}
	return repairs
}

// Read answers a peer's request from the ledger. It stops at a damaged record,
// and returns its interval too.
func Read(l Ledger, request *protocol.Fetch) (records *protocol.Records, damaged uint64) {
	records = &protocol.Records{Repair: request.Repair}
	for next, size := request.From, 0; size < protocol.FetchBytes && len(records.Records) < protocol.FetchRecords; {
		stored, err := l.Get(next)
		if errors.Is(err, ledger.ErrDamaged) {
			return records, next
		}
		record := new(protocol.Record)
		if err != nil || wire.Decode(stored.Data, record) != nil {
			break
		}
		records.Records, next, size = append(records.Records, record), stored.Last+1, size+len(stored.Data)
		if request.Repair {
			break
		}
	}
	return records, 0
}
