package agent

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tieline.dev/tieline/internal/bls"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// A delivery is a header that came with the agent's slice of its content.
type delivery struct {
	header protocol.Header
	digest protocol.Hash
	roster *pool.Roster

	update *protocol.Update // unless the header is final
	final  *protocol.Final  // if it is
	// earlier is the delivery that this one displaced. With two replicas sending,
	// a round's certificate can arrive just after the next round's header.
	earlier *delivery

	share              *bls.Share
	approved, declined bool
	shown              bool
}

// inspect checks that a header is signed and for the open interval, and files
// it. If it contradicts another, the agent holds the proof and sends it at
// once. A nil roster with no error means that the header is merely stale.
func (a *Agent) inspect(h *protocol.Header) (roster *pool.Roster, first bool, err error) {
	it := a.interval
	if roster, err = a.pool.Roster(h.Roster); err != nil {
		return nil, false, err
	}
	if it == nil || h.Interval != it.number || !a.current(roster) {
		return nil, false, nil
	}
	if err := h.Verify(roster); err != nil {
		return nil, false, err
	}
	first, proof := it.headers.Add(h)
	if proof != nil && a.proofs[h.Leader] == nil && proof.Bars(a.pool, a.pool.Current()) {
		a.proofs[h.Leader] = proof
		a.broadcast(proof)
		a.event(protocol.Event{Kind: protocol.Proved, Round: h.Round, Party: proof.Accused(), Digest: proof.Digest()})
	}
	return roster, first, nil
}

func (a *Agent) onUpdate(u *protocol.Update) error {
	roster, first, err := a.inspect(&u.Header)
	if roster == nil {
		return err
	}
	if position, ok := roster.Position(a.self.ID); !ok || !u.Opens(roster, position) {
		a.showOnly(&u.Header, first)
		return errors.New("the slice is not the one that the header holds for this region")
	}
	a.take(&delivery{header: u.Header, roster: roster, update: u}, first)
	return nil
}

// rescued is the place, which no replica's number takes, of a certified delivery
// that is not its leader's newest. Without it a leader could shut an agent out
// by sending it alone a header that seems newer.
const rescued = 0

func (it *interval) isCertified(h *protocol.Header) bool {
	return it.certificate != nil && it.certificate.Header == *h || h.Final && it.attested[h.Update]
}

// take keeps a delivery if it is the newest that its leader has signed, or certified.
func (a *Agent) take(d *delivery, first bool) {
	it, h := a.interval, &d.header
	old := it.deliveries[h.Leader]
	d.digest = h.Digest()
	if old != nil && !after(h, old.header.Term.Raft(), old.header.Round) {
		held := func(other *delivery) bool { return other != nil && other.digest == d.digest }
		if it.isCertified(h) && !slices.ContainsFunc(it.deliveries[:], held) {
			it.deliveries[rescued] = d
		} else {
			a.showOnly(h, first)
		}
		return
	}
	d.earlier = old
	if old != nil {
		old.earlier = nil
		a.showOnly(&old.header, !old.shown)
	}
	it.deliveries[h.Leader] = d
}

// showOnly shows the replicas a header that the agent will not sign, if it has
// not seen that header before.
func (a *Agent) showOnly(h *protocol.Header, first bool) {
	if first && a.mayShow(h) {
		a.broadcast(&protocol.Share{Header: *h})
	}
}

// mayShow rations the headers that the agent shows without signing them. A liar
// can sign any number, and the agent's reports would queue behind them until
// its region was absent. A header that it signs is always shown.
func (a *Agent) mayShow(h *protocol.Header) bool {
	it := a.interval
	if age := a.now.Sub(it.showingSince); age < 0 || age >= time.Second {
		it.showingSince = a.now
		clear(it.shown[:])
	}
	it.shown[h.Leader]++
	return it.shown[h.Leader] <= protocol.MaxShownPerSecond
}

func after(h *protocol.Header, term uint64, round uint64) bool {
	return h.Term.Raft() > term || h.Term.Raft() == term && h.Round > round
}

// attest shows every replica each header that the agent was sent, with its
// signature if it may give one. A header that it may not sign yet, because it
// has not heard who leads, is shown now and signed later.
func (a *Agent) attest() {
	for _, d := range a.interval.deliveries {
		if d == nil {
			continue
		}
		changed := !d.shown
		if d.final != nil && !d.approved && !d.declined && a.follows(&d.header) {
			a.examine(d)
			changed = true
		}
		if d.share == nil && a.maySign(d) {
			a.sign(d)
			changed = true
		}
		d.shown = true
		if changed && (d.share != nil || a.mayShow(&d.header)) {
			a.broadcast(a.share(d))
		}
	}
}

// follows reports whether a header builds on the history that the agent holds,
// and is not by a replica that it has caught lying.
func (a *Agent) follows(h *protocol.Header) bool {
	_, inForce := a.latest().InForce()
	return a.latest().Last()+1 == h.Interval && h.Previous == inForce && a.proofs[h.Leader] == nil
}

// maySign holds the rules that give a certificate its meaning. Above all, an
// agent signs one header at most for a round number, whoever leads. Two
// quorums share an honest agent, so no round can have two certificates.
func (a *Agent) maySign(d *delivery) bool {
	it, h := a.interval, &d.header
	term, leader := a.leader()
	_, taken := it.signed[h.Round]
	sound := a.follows(h) && d.roster == it.roster && (d.final == nil || d.approved)
	byLeader := h.Leader == leader && h.Term.Raft() == term
	fresh := !taken && h.Round > it.acted && after(h, it.signedTerm, it.signedRound)
	withinRation := (term > it.signedTerm || it.uncertified < protocol.MaxUncertified) && len(it.signed) < 2*protocol.MaxRounds
	return sound && byLeader && fresh && withinRation
}

func (a *Agent) sign(d *delivery) {
	it, h := a.interval, &d.header
	if h.Term.Raft() > it.signedTerm {
		it.uncertified = 0
	}
	it.signed[h.Round], it.signedTerm, it.signedRound = d.digest, h.Term.Raft(), h.Round
	it.uncertified++
	share := a.cfg.Keys.For(d.roster, a.self).Round.Sign(d.digest[:])
	d.share = &share
}

func (a *Agent) share(d *delivery) *protocol.Share {
	s := &protocol.Share{Header: d.header, Declined: d.declined}
	if d.share != nil {
		s.Signed, s.Share = true, *d.share
	}
	if d.approved && a.maySeal(d.header.Update) {
		s.Nonce, s.Approved = a.nonce(d.roster)
	}
	return s
}

func (a *Agent) onCertificate(c *protocol.Certificate) error {
	roster, _, err := a.inspect(&c.Header)
	if roster == nil {
		return err
	}
	it, h := a.interval, &c.Header
	newer := it.certificate == nil || h.Round > it.certificate.Header.Round
	if !newer && (!h.Final || it.attested[h.Update]) {
		return nil
	}
	if err := c.Verify(roster); err != nil {
		return err
	}
	if h.Final {
		it.attested[h.Update] = true
	}
	if newer {
		it.certificate, it.uncertified = c, 0
	}
	return nil
}

// act is the only place where an update reaches the optimiser: once it is
// certified, and only if its round is later than any acted on before.
func (a *Agent) act() {
	it := a.interval
	if it.certificate == nil {
		return
	}
	h := &it.certificate.Header
	if h.Final || h.Round <= it.acted || h.Roster != it.roster.Hash || !a.follows(h) {
		return
	}
	digest, d := h.Digest(), it.deliveries[rescued]
	if d == nil || d.digest != digest {
		d = it.deliveries[h.Leader]
	}
	for d != nil && d.digest != digest {
		d = d.earlier
	}
	if d == nil {
		return
	}
	base := slices.IndexFunc(it.sent, func(s sentReport) bool { return s.digest == d.update.BasedOn })
	if base < 0 {
		return // it is for an earlier life, which may have answered it already
	}
	it.acted = h.Round
	maps.DeleteFunc(it.signed, func(round uint64, _ protocol.Hash) bool { return round <= it.acted }) // never signed again
	values, err := a.optimiser.Step(h.Round, it.sent[base].round, &d.update.Slice)
	if err != nil {
		a.event(protocol.Event{Kind: protocol.Trouble, Round: h.Round, Detail: "cannot use the update: " + err.Error()})
		if it.lives < protocol.MaxLives {
			a.begin()
		}
		return
	}
	a.event(protocol.Event{Kind: protocol.Acted, Round: h.Round, Digest: digest})
	a.sendReport(h.Round, digest, values, a.result(h.Round))
}

// result is what the region would publish if this round were the last, or nil.
func (a *Agent) result(round uint64) *protocol.Result {
	result, standIn, ok := a.optimiser.Result(round)
	if !ok {
		return nil
	}
	a.interval.closing = round
	return &protocol.Result{Result: *result, StandIn: *standIn, Inputs: a.interval.dated}
}
