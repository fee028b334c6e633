package agent

import (
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// deliveriesKept is how many rounds the agent keeps from each replica. A round's
// certificate may arrive after the next round does.
const deliveriesKept = 4

// An inbox holds what the agent has been sent for the oldest uncommitted interval.
type inbox struct {
	number  uint64
	headers evidence.Archive
	// Deliveries are kept by sender, so that a leader which floods the agent
	// cannot displace the round that a witness has passed on.
	deliveries [pool.MaxReplicas + 1][]*delivery
	// spoilt has the last header that came from each with content that the agent turned away.
	// The header may be half of a proof, so it is shown again like any other.
	spoilt [pool.MaxReplicas + 1]*message.Share

	// The certificates of updates that it has not acted on are kept by sender too. The newest of all
	// may be for a round that the agent cannot answer.
	updates [pool.MaxReplicas + 1]*signed.Certificate

	certificate *signed.Certificate // the newest of all
	lock        *signed.Lock        // the latest, whether confirmed or not
	asked       signed.Ballot       // the latest that its leader has asked to have confirmed
	confirmed   signed.Ballot
	vote        *signed.Confirmation // in that ballot

	// pieces are of the dispatches that it has sealed. They outlast an amendment, as a lock does.
	pieces []*message.Piece
	stored [len(pieceKeys)]*message.Piece // those that are on disk

	lastShown    pool.Hash
	shown        [pool.MaxReplicas + 1]int // unsigned headers, by leader: see show
	signedInVain [pool.MaxReplicas + 1]int // by leader: see maySignAnother
	showingSince time.Duration
}

// A delivery is a header that came with the agent's share of its content: one of
// an update, a new dispatch or a proposal.
type delivery struct {
	header signed.Header
	digest pool.Hash
	// first says that the header was news. One that was not is shown only with a signature,
	// or any replica could have the agent show the leader's old headers over and over.
	first bool

	update   *signed.Update
	final    *message.Final
	proposal *signed.Proposal
	skeleton *message.Skeleton // of an update: see takeSkeleton

	share     *message.Share // the agent's answer so far; nil until it has been shown
	certified bool           // as an update, whose shares nobody needs any more
}

func (d *delivery) content() message.Message {
	switch {
	case d.update != nil:
		return d.update
	case d.final != nil:
		return d.final
	}
	return d.proposal
}

func (in *inbox) find(digest pool.Hash) *delivery {
	for _, list := range in.deliveries {
		if i := slices.IndexFunc(list, func(d *delivery) bool { return d.digest == digest }); i >= 0 {
			return list[i]
		}
	}
	return nil
}

// finalOf returns the final round of the dispatch with this digest, or nil.
func (in *inbox) finalOf(dispatch pool.Hash) *message.Final {
	for _, d := range slices.Concat(in.deliveries[:]...) {
		if d.final != nil && d.header.Update == dispatch {
			return d.final
		}
	}
	return nil
}

// certified is the newest round that the agent knows to be certified.
func (in *inbox) certified() uint64 {
	if in.certificate == nil {
		return 0
	}
	return in.certificate.Header.Round
}

// inspect checks that a header is signed and for the inbox's interval, and files
// it. If it contradicts another, the agent holds the proof and sends it at once.
// A nil roster with no error means that the header is merely stale.
func (a *Agent) inspect(h *signed.Header) (roster *pool.Roster, first bool, err error) {
	roster, err = a.pool.Roster(h.Roster)
	if err != nil {
		return nil, false, err
	}
	if h.Interval != a.inbox.number || roster.Version < a.latest().Version(a.pool) {
		return nil, false, nil
	}
	if err := h.Verify(roster); err != nil {
		return nil, false, err
	}
	a.inbox.headers.Reach(a.inbox.number, a.inbox.certified())
	first, proof := a.inbox.headers.Add(roster, h)
	if liar := &a.line.replicas[h.Leader]; proof != nil && liar.proof == nil && proof.Bars(a.pool, a.pool.Current()) {
		liar.proof = proof
		a.line.broadcast(proof)
		a.event(machine.Event{Kind: machine.Proved, Interval: h.Interval, Round: h.Round, Party: proof.Accused(), Digest: proof.Digest()})
	}
	return roster, first, nil
}

// take keeps a delivery whose content is what its header commits to. Whoever
// passes a round on could spoil its content, so that is never held against the
// leader, and never stops the agent from taking a good copy.
func (a *Agent) take(from int, d *delivery) error {
	roster, first, err := a.inspect(&d.header)
	if roster == nil {
		return err
	}
	in := a.inbox
	d.digest, d.first = d.header.Digest(), first
	if known := in.find(d.digest); known != nil {
		d = known
		a.repeatAnswer(from, d)
	} else if err := a.checkContent(roster, d); err != nil {
		if first {
			in.spoilt[from] = &message.Share{Header: d.header}
			a.line.show(a.inbox, in.spoilt[from])
		}
		return err
	}
	list := in.deliveries[from]
	if slices.Contains(list, d) {
		return nil
	}
	list = append(list, d)
	excess := message.Excess(roster, list, deliveriesKept, (*delivery).content)
	for _, old := range list[:excess] {
		if old.share == nil && old.first {
			a.line.show(a.inbox, &message.Share{Header: old.header})
		}
	}
	in.deliveries[from] = slices.Delete(list, 0, excess)
	return nil
}

func (a *Agent) checkContent(roster *pool.Roster, d *delivery) error {
	index, member := roster.Index(a.self.ID)
	switch {
	case !member:
		return errors.New("the round is for a roster without this region")
	case d.proposal != nil:
		return d.proposal.Verify(a.pool)
	case d.final != nil:
		opened, err := d.final.Open(roster, a.self.ID)
		if err == nil {
			_, err = a.interval.openBrief(roster, d.final, opened)
		}
		return err
	case !d.update.Opens(roster, index):
		return errors.New("the slice is not the one that the header holds for this region")
	}
	return a.interval.takeSkeleton(roster, a.inbox, d)
}

// maySignAnother rations the headers that the agent signs, for the same reason. A leader has
// all the round numbers of earlier turns to ask for. Each certificate pays for one signature,
// so the ration never holds up rounds that get anywhere.
func (in *inbox) maySignAnother(leader int, now time.Duration) bool {
	in.renewRations(now)
	return in.signedInVain[leader] < limits.MaxSignedInVainPerSecond
}

func (in *inbox) renewRations(now time.Duration) {
	if now-in.showingSince >= time.Second {
		in.showingSince = now
		clear(in.shown[:])
		clear(in.signedInVain[:])
	}
}

func (a *Agent) onCertificate(from int, c *signed.Certificate) error {
	in, h := a.inbox, &c.Header
	roster, _, err := a.inspect(h)
	newest, useful := h.Round > in.certified(), !h.Final && a.signer.Fresh(h)
	if roster == nil || !newest && !useful {
		return err
	}
	if err := c.Verify(roster); err != nil {
		return err
	}
	if useful {
		in.updates[from] = c
	}
	if newest {
		in.certificate = c
		in.signedInVain[h.Leader] = max(in.signedInVain[h.Leader]-1, 0)
		a.turns.Reach(h.Turn, &a.out)
	}
	if d := in.find(h.Digest()); d != nil && d.update != nil {
		d.certified = true
	}
	return nil
}

// onLock keeps the latest lock from anyone, so as to show it to the next leader.
// But only its own leader can ask for it to be confirmed.
func (a *Agent) onLock(from int, l *signed.Lock) error {
	in := a.inbox
	roster, _, err := a.inspect(&l.Certificate.Header)
	if roster == nil {
		return err
	}
	if in.lock.Ballot().Before(l.Ballot()) {
		if err := l.Verify(a.pool); err != nil {
			return err
		}
		if !l.Outcome().Follows(a.pool, a.latest()) {
			return errors.New("the lock's outcome does not follow the dispatch in force")
		}
		in.lock = l
		a.turns.Reach(l.Ballot().Turn, &a.out)
	}
	if in.lock.Ballot() == l.Ballot() && from == signed.LeaderOf(roster, l.Ballot().Turn) {
		in.asked = l.Ballot()
	}
	return a.onCertificate(from, &l.Certificate)
}
