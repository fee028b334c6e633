package coordinator

import (
	"slices"

	"tieline.dev/tieline/internal/history"
	"tieline.dev/tieline/internal/protocol"
)

// longBatch is how many fetched records are each worth an event. Of more, only the
// newest is, or years of history would fill the log.
const longBatch = 16

// catchUp asks the peers for the records and the stand-ins that the replica lacks.
func (s *settler) catchUp() {
	if unread := s.chain.Unread(); unread != 0 && len(s.out.Repair) == 0 && s.repeat.Due(s.now(), protocol.Heartbeat) {
		if s.chain.Load(s.ledger, s.pool); s.chain.Unread() != 0 {
			s.fetcher.Damaged(s.chain.Unread())
		}
	}
	var sources []history.Source
	for _, p := range s.peers {
		if s.hears(p) && p.status.Version > 0 {
			sources = append(sources, history.Source{Replica: p.party.ID, Settled: p.status.Settled})
		}
	}
	settled := s.chain.Latest().Last()
	if s.chain.Unread() != 0 {
		settled = ^uint64(0) // nothing can be appended yet
	}
	s.fetcher.Ask(s.now(), settled, sources, &s.out.Output)

	if inForce := s.chain.InForce(); inForce != nil && inForce != s.secured && !slices.ContainsFunc(sources, func(p history.Source) bool {
		return p.Settled > settled && s.chain.Ahead() != nil
	}) {
		missing := s.shelf.Gather(inForce.Parts, s.it.reports.Result)
		s.shelf.StoreStandIns(inForce.Parts, &s.out.Output)
		if s.seekOut(missing...); len(missing) == 0 {
			s.secured = inForce
		}
	}
}

func (s *settler) onFetch(p *peer, request *protocol.Fetch) {
	if s.serving[p.party.ID] {
		return
	}
	s.serving[p.party.ID] = true
	ledger := s.ledger
	s.out.Jobs = append(s.out.Jobs, func() func() {
		records, damaged := history.Read(ledger, request)
		return func() {
			if s.serving[p.party.ID] = false; damaged != 0 {
				s.fetcher.Damaged(damaged)
			}
			if len(records.Records) > 0 {
				s.out.Post(p.party, records)
			}
		}
	})
}

func (s *settler) onRecords(p *peer, m *protocol.Records) {
	s.out.Jobs = append(s.out.Jobs, s.fetcher.Check(p.party.ID, m.Records, s.pool, func(good []*protocol.Record, err error) {
		if s.reject(p.party, err); m.Repair {
			s.out.Repair = append(s.out.Repair, s.fetcher.Repairs(good)...)
		} else {
			s.extend(good)
		}
	})...)
}

// extend appends those of a peer's verified records that follow the ledger.
func (s *settler) extend(records []*protocol.Record) {
	before := s.chain.Latest()
	for i, record := range records {
		if s.chain.Accepts(s.pool, &record.Outcome) {
			if s.settle(record); len(records) > longBatch && i+1 < len(records) {
				s.out.Events = s.out.Events[:len(s.out.Events)-1]
			}
		}
	}
	if s.chain.Latest() != before {
		s.fetcher.Extended(len(records) > longBatch)
	}
}
