package coordinator

import (
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/protocol"
)

// agreeOnAbsent reports whether this replica, too, has failed to get a good
// answer from each region that a round leaves out. While one is only beginning
// to look silent it cannot tell yet; if one is answering, the leader is at fault.
//
// An agent could answer witnesses only, and have every leader deposed. So it is
// absent as well once a majority of replicas have each, as leader, said so.
func (r *Replica) agreeOnAbsent(rd *round) (bool, error) {
	it := r.interval
	agreed, absent := true, 0
	for _, s := range it.seats {
		barred := r.isBarred(s)
		if !rd.body.Absent(s.position) {
			agreed = agreed && !(barred && rd.header.Final) // the leader will soon hold the proof too
			continue
		}
		if s.callers == nil {
			s.callers = map[int]bool{}
		}
		s.callers[rd.header.Leader], absent = true, absent+1
		if barred || s.witnessedAbsent || s.witnessedMissing && !rd.header.Final || len(s.callers) >= it.roster.Majority() {
			continue
		}
		agreed = false
		if s.silence == 0 && s.newest() != nil && r.since(rd.seen) > protocol.InFlight {
			return false, fmt.Errorf("it calls region %d absent, which this replica hears", s.region)
		}
	}
	if absent > it.roster.MaxAbsent() {
		return false, errors.New("it leaves out more regions than the pool allows")
	}
	return agreed, nil
}

// checkShutOut forwards reports that the leader seems to lack, and objects if
// it goes on ignoring them.
func (r *Replica) checkShutOut(leader *peer, body *protocol.Round) error {
	it := r.interval
	var forward protocol.Materials
	for i, in := range body.Inputs {
		s, used := it.seats[i], it.reports[in.Digest]
		if in.Absent || len(s.reports) == 0 {
			continue
		}
		// A report that this replica has never seen is probably just ahead.
		unused := func(rep *report) bool { return used != nil && rep.compare(used) > 0 }
		if s.forwarded != nil && unused(s.forwarded) {
			if r.since(s.forwardedAt) > protocol.ShutOutAfter && s.defended < it.roster.Majority() {
				s.forwarded, s.defended = nil, s.defended+1
				return fmt.Errorf("it ignores the reports of region %d", s.region)
			}
			continue
		}
		s.forwarded = nil
		for _, rep := range s.reports {
			if unused(rep) && r.since(rep.arrived) > protocol.ForwardAfter {
				s.forwarded, s.forwardedAt = s.newest(), r.clock
				forward.Reports = append(forward.Reports, s.forwarded.Report)
				forward.Equivalents = append(forward.Equivalents, s.forwarded.equivalent)
				break
			}
		}
	}
	if len(forward.Reports) > 0 {
		r.out.Post(leader.party, &forward)
	}
	return nil
}
