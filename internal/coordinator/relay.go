package coordinator

import (
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol"
)

// Four steps of an interval need an answer from every agent: the opening, the
// last update, the approval and the seal. With hundreds of agents, some link to
// the leader is always slow. The witnesses get the same answers over other
// links, so the leader asks them for what it lacks.

// asking is a leader's wait for the last few answers of one step.
type asking struct {
	want    protocol.Want
	round   uint64
	lacking int
	askAt   time.Duration
}

// askAround sends a Lack once a quorum has answered and the rest have stopped
// coming in.
func (r *Replica) askAround() {
	it, l := r.interval, r.interval.leading
	lack, lacks := r.awaited()
	if lacks == nil {
		return
	}
	for _, s := range it.seats {
		if lacks(s) && !s.absent && !r.isBarred(s) {
			if lack.Regions = append(lack.Regions, s.region); len(lack.Regions) > len(it.seats)-it.roster.Quorum() {
				return
			}
		}
	}
	if now := (asking{lack.Want, lack.Round, len(lack.Regions), l.asking.askAt}); now != l.asking {
		l.asking, l.asking.askAt = now, r.clock+protocol.ShortGrace
	}
	if len(lack.Regions) > 0 && r.every(&l.asking.askAt, protocol.AskAgain) {
		r.toPeers(lack)
	}
}

// awaited says what the leader is waiting for, and how to tell who owes it.
func (r *Replica) awaited() (*protocol.Lack, func(*seat) bool) {
	it, l := r.interval, r.interval.leading
	lack, rd := &protocol.Lack{Interval: it.number}, l.round
	switch {
	case it.proposal != nil && l.attempt != nil && it.seal == nil:
		lack.Want = protocol.WantSealShares
		return lack, func(s *seat) bool {
			_, signs := l.attempt.nonces[s.region]
			return signs && (s.sealShare == nil || s.sealShare.Sum != l.attempt.sum)
		}
	case it.proposal != nil || it.refusal != nil || rd != nil && rd.certificate == nil:
		return nil, nil
	case rd == nil:
		return lack, func(s *seat) bool { return s.newest() == nil }
	case rd.header.Final:
		lack.Want, lack.Round = protocol.WantApprovals, rd.header.Round
		return lack, func(s *seat) bool { return !rd.body.Absent(s.position) && !rd.approved[s.position] }
	}
	lack.Round = rd.header.Round
	return lack, func(s *seat) bool {
		return !rd.body.Absent(s.position) && !rd.answering.has(s.position) && !s.reopened()
	}
}

func (r *Replica) onLack(p *peer, lack *protocol.Lack) {
	it := r.interval
	if !r.active() || r.leader != p.party.ID || lack.Interval != it.number || !r.every(&p.relayAt, protocol.ShortGrace) {
		return
	}
	var reports protocol.Materials
	var relay protocol.Relay
	for _, s := range it.seats {
		if _, lacking := slices.BinarySearch(lack.Regions, s.region); !lacking {
			continue
		}
		switch rep := s.newest(); {
		case lack.Want == protocol.WantReports && rep != nil && rep.Round >= lack.Round:
			reports.Reports, reports.Equivalents = append(reports.Reports, rep.Report), append(reports.Equivalents, rep.equivalent)
		case lack.Want == protocol.WantApprovals && s.approval != nil && s.approval.Header.Round == lack.Round:
			relay.Answers = append(relay.Answers, protocol.Relayed{Region: s.region, Approval: s.approval})
		case lack.Want == protocol.WantSealShares && s.sealShare != nil:
			relay.Answers = append(relay.Answers, protocol.Relayed{Region: s.region, SealShare: s.sealShare})
		}
	}
	if len(reports.Reports) > 0 {
		r.out.Post(p.party, &reports)
	}
	if len(relay.Answers) > 0 {
		r.out.Post(p.party, &relay)
	}
}

// onRelay fills the leader's gaps. The link does not show that these answers are
// the agents' own, so each is checked by itself. A bad one may be the agent's
// doing or the witness's, and is held against neither. A false nonce can only
// cost a second attempt.
func (r *Replica) onRelay(p *peer, m *protocol.Relay) {
	it := r.interval
	if !r.leads() || it.leading == nil || r.clock < p.relayAt {
		return
	}
	lack, lacks := r.awaited()
	for _, a := range m.Answers {
		s := it.seat(a.Region)
		if s == nil || lacks == nil || !lacks(s) || r.isBarred(s) {
			continue
		}
		if a.Approval != nil && lack.Want == protocol.WantApprovals && r.takeApproval(s, a.Approval) != nil ||
			a.SealShare != nil && lack.Want == protocol.WantSealShares && r.takeSealShare(s, a.SealShare) != nil {
			p.relayAt = r.clock + protocol.Retry // checks are slow, so no more for now
			return
		}
	}
}

var errBadRelay = errors.New("the share is invalid")

// takeApproval relies on this: an agent signs a final header only if it approves.
func (r *Replica) takeApproval(s *seat, m *protocol.Share) error {
	rd := r.interval.leading.round
	if m.Header != rd.header || !m.Signed || !m.Approved || m.Declined {
		return nil
	}
	if !r.goodShare(rd, s.position, m.Share) {
		return errBadRelay
	}
	return r.onShare(s, m)
}

func (r *Replica) takeSealShare(s *seat, m *protocol.SealShare) error {
	it, attempt := r.interval, r.interval.leading.attempt
	dispatch := it.proposal.header.Update
	if m.SealRequest != *attempt.request(dispatch, s.region) {
		return nil
	}
	group, err := it.signers.SealGroup(it.proposal.body.Draft.Head.Absent)
	if err != nil {
		return err
	}
	good := false
	it.eachSigner(func(index int, signer *seat) bool {
		good = signer == s && group.VerifyShare(index, m.Nonce, m.Sum, dispatch[:], m.Share)
		return signer != s
	})
	if !good {
		return errBadRelay
	}
	r.onSealShare(s, m)
	return nil
}
