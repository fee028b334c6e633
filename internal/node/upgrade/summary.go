package upgrade

import (
	"fmt"
	"math"
	"os"
	"runtime"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A Summary is what the switch needs of one replica. For format 1 or 2 that is its whole ledger without the figures,
// which leaves some 500 bytes for each interval. Those outcomes and its lock speak for themselves.
// The rest is the word of whoever sent it.
type Summary struct {
	Replica   int
	Outcomes  []signed.Outcome
	Lock      *signed.Lock
	Holds     []pool.Hash // the digests of the dispatches that it keeps beside its ledger
	Convicted []pool.Hash // the keys that it holds a proof against
	// Undispatched are the regions that have no set points in its last dispatch.
	Undispatched []int
}

func (s *Summary) Code(c *wire.Coder) {
	wire.Uint(c, &s.Replica)
	wire.List(c, &s.Outcomes, math.MaxInt32)
	wire.Optional(c, &s.Lock)
	wire.List(c, &s.Holds, math.MaxInt32)
	wire.List(c, &s.Convicted, math.MaxInt32)
	wire.Each(c, &s.Undispatched, pool.MaxAgents, wire.Uint[int])
}

// Last is the ledger's last interval.
func (s *Summary) Last() uint64 {
	if len(s.Outcomes) == 0 {
		return 0
	}
	return s.Outcomes[len(s.Outcomes)-1].Last()
}

// Summarise reads a replica's folder, and changes nothing. One of format 1 or 2 must be stopped.
func Summarise(party *folder.Party) (*Summary, error) {
	if !party.Config.Party.IsReplica() {
		return nil, fmt.Errorf("%s is an agent's folder, and only a replica has a ledger", party.Dir)
	}
	p, err := party.LoadPool()
	if err != nil {
		return nil, err
	}
	data, err := disk.OpenReadOnly(party.DataDir())
	if err != nil {
		return nil, err
	}
	defer data.Close()
	store, err := disk.OpenStore(data)
	if err != nil {
		return nil, err
	}
	if max(p.Format, formatOf(p, store.All())) < 3 {
		return summariseLedger(party)
	}
	s := &Summary{Replica: party.Config.Party.ID, Convicted: hashesUnder(store.All(), proofPrefix)}
	for _, part := range lastParts(data) {
		if part.Covered == 0 {
			s.Undispatched = append(s.Undispatched, part.Region)
		}
	}
	return s, nil
}

func summariseLedger(party *folder.Party) (*Summary, error) {
	data, err := party.OpenStopped()
	if err != nil {
		return nil, err
	}
	defer data.Close()
	store, err := disk.OpenStore(data)
	if err != nil {
		return nil, err
	}
	stored := store.All()
	s := &Summary{
		Replica: party.Config.Party.ID, Lock: lockIn(stored), Holds: hashesUnder(stored, dispatchPrefix),
		Convicted: append(hashesUnder(stored, proofPrefix), hashesUnder(stored, unprovedPrefix)...),
	}
	l, err := ledger.OpenReadOnly(data)
	if err != nil {
		return nil, err
	}
	for s.Last() < l.Last() {
		record, err := history.Get(l, s.Last()+1)
		if err != nil || record.Outcome.Last() <= s.Last() {
			return nil, fmt.Errorf("interval %d is damaged in %s: let the old program mend it, or use another replica",
				s.Last()+1, party.DataDir())
		}
		// A copy by way of its encoding, or it would keep the whole record's bytes in memory.
		var summary signed.Outcome
		if err := wire.Decode(wire.Encode(record.Outcome.Summary()), &summary); err != nil {
			return nil, err
		}
		s.Outcomes = append(s.Outcomes, summary)
	}
	return s, nil
}

// Write writes the summary to a file.
func (s *Summary) Write(path string) error { return os.WriteFile(path, wire.Encode(s), 0o644) }

// ReadSummaries reads files that Write has written. In place of one it takes a replica's folder.
func ReadSummaries(paths ...string) (all []*Summary, err error) {
	for _, path := range paths {
		s, err := readSummary(path)
		if err != nil {
			return nil, err
		}
		all = append(all, s)
	}
	return all, nil
}

func readSummary(path string) (*Summary, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		party, err := folder.OpenConfig(path)
		if err != nil {
			return nil, err
		}
		return Summarise(party)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := new(Summary)
	if err := wire.Decode(data, s); err != nil {
		return nil, fmt.Errorf("%s is not a whole file from 'tieline pool summarise': %w", path, err)
	}
	return s, nil
}

// verify sees that the outcomes are genuine, and are one history from interval 1.
func (s *Summary) verify(p *pool.Pool) error {
	var latest *signed.Outcome
	for i := range s.Outcomes {
		o := &s.Outcomes[i]
		if _, err := o.Roster(p); err != nil {
			return err
		}
		if !o.Follows(p, latest) {
			return fmt.Errorf("what it has after interval %d does not follow from that", latest.Last())
		}
		latest = o
	}
	if s.Lock != nil && s.Lock.Certificate.Agents != nil {
		if err := s.Lock.Verify(p); err != nil {
			return fmt.Errorf("its lock: %w", err)
		}
	}
	// The digest of the dispatch in force covers all the earlier ones, so their signatures need no check.
	inForce, _ := latest.InForce()
	return parallel.Each(len(s.Outcomes), runtime.GOMAXPROCS(0), func(i int) error {
		o := &s.Outcomes[i]
		if o.Saved() && o.Last() < inForce {
			return nil
		}
		if err := o.VerifySummary(p); err != nil {
			return fmt.Errorf("interval %d: %w", o.Last(), err)
		}
		return nil
	})
}
