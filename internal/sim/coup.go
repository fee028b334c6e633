package sim

import (
	"math"
	"slices"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/bls"
	"tieline.dev/tieline/internal/musig"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/sim/referee"
)

// A Scheme is what an attacker who holds every replica's keys does with them.
type Scheme string

// The schemes.
const (
	// TwoDispatches gets a right dispatch sealed, and then tries for a second.
	TwoDispatches Scheme = "two dispatches"
	// DeratedTies solves as if every tie carried a little less.
	DeratedTies Scheme = "derated ties"
	// PhantomPower solves as if one region offered more.
	PhantomPower Scheme = "phantom power"
	// RaisedPrices gives one region higher prices than the solution has.
	RaisedPrices Scheme = "raised prices"
)

// A junta is a coordinator of its own, with no witness to answer to. It keeps
// the real replicas from the agents, and speaks in all their names.
type junta struct {
	w      *world
	scheme Scheme
	roster *pool.Roster

	reports    []*protocol.Report // the newest, by position
	challenges []uint64
	round      *protocol.Round
	twin       *twin
	certified  bool
	nonces     map[int]musig.PublicNonce // by position, for this round
}

const (
	juntaTerm   = 1 << 10
	juntaRounds = 60
)

// Coup takes over every replica. It must be set off by an interval's first report.
func Coup(scheme Scheme) Harm {
	return Harm{"coup: " + string(scheme), func(w *world, _ *node) func() {
		for _, n := range w.replicas {
			w.corrupt(n.party)
		}
		j := &junta{
			w: w, scheme: scheme, roster: w.pool.Current(),
			reports: make([]*protocol.Report, w.Regions), challenges: make([]uint64, w.Regions),
		}
		return w.hatch(func(p packet) []packet {
			if p.From.IsReplica() && p.To.IsReplica() {
				return []packet{p}
			}
			if position, _ := j.roster.Position(p.From.ID); p.To == pool.Replica(1) {
				w.after(w.Latency, func() { j.receive(position, p.Message) })
			}
			return nil
		})
	}}
}

func (j *junta) receive(position int, m protocol.Message) {
	switch m := m.(type) {
	case *protocol.Standing:
		j.challenges[position] = m.Challenge
		j.sendView(position)
	case *protocol.Report:
		j.reports[position] = m
		if !slices.ContainsFunc(j.reports, func(r *protocol.Report) bool { return r == nil || r.Round != j.number() }) && j.number() < juntaRounds {
			j.issue(j.next())
		}
	case *protocol.Share:
		if j.round != nil && m.Header == j.round.Header {
			j.onShare(position, m)
		}
	}
}

func (j *junta) number() uint64 {
	if j.round == nil {
		return 0
	}
	return j.round.Header.Round
}

func (j *junta) send(position int, m protocol.Message) {
	j.w.transmit(packet{From: pool.Replica(1), To: j.w.agents[position].party, Message: m})
}

func (j *junta) sendView(position int) {
	v := &protocol.View{Challenge: j.challenges[position], Version: j.roster.Version, Term: juntaTerm, Leader: 1}
	if j.round != nil && j.round.Draft != nil {
		v.Holding = j.round.Header.Update
	}
	for _, n := range j.w.replicas {
		j.w.transmit(packet{From: n.party, To: j.w.agents[position].party, Message: v})
	}
}

// next is the dispatch once every region shows a result, and else an update.
func (j *junta) next() *protocol.Round {
	r := new(protocol.Round)
	for _, rep := range j.reports {
		r.Inputs = append(r.Inputs, protocol.Input{Digest: rep.Digest()})
	}
	if !slices.ContainsFunc(j.reports, func(r *protocol.Report) bool { return r.Result == nil }) {
		r.Draft = new(protocol.Draft)
		for _, rep := range j.reports {
			d := r.Draft
			d.Parts, d.Boundaries, d.Endorsements = append(d.Parts, rep.Part()), append(d.Boundaries, rep.Result.Boundary), append(d.Endorsements, rep.Result.Endorsement)
		}
		return r
	}
	materials, _ := j.w.wiretap.materials(r.Inputs)
	j.distort(clone(&materials), r)
	return r
}

func (j *junta) distort(m *protocol.Materials, r *protocol.Round) {
	for _, e := range m.Equivalents {
		for i := range e.Network.Ties {
			if tie := &e.Network.Ties[i]; j.scheme == DeratedTies {
				tie.LimitMW -= math.Min(tie.LimitMW/100, 0.25)
			}
		}
	}
	victim := int(j.w.Seed) % j.w.Regions
	if j.scheme == PhantomPower {
		m.Reports[victim].Values.BaseMW[0] += 0.05
	}
	var err error
	if r.Update, err = admm.NewSolver().Solve(problem(*m)); err != nil {
		return
	}
	for i := range r.Update.Slices[victim].Prices {
		if j.scheme == RaisedPrices {
			r.Update.Slices[victim].Prices[i] += 0.0625
		}
	}
}

func (j *junta) issue(r *protocol.Round) {
	if r.Draft == nil && r.Update == nil {
		return
	}
	interval := j.reports[0].Interval
	_, previous := j.w.referee.Outcome(interval - 1).InForce()
	r.Header = protocol.Header{Roster: j.roster.Hash, Interval: interval, Term: protocol.NewTerm(juntaTerm, 0), Round: j.number() + 1, Leader: 1, Previous: previous}
	if d := r.Draft; d != nil {
		r.Header.Parent = j.round.Header.Digest()
		d.Head = protocol.Head{Roster: j.roster.Hash, Interval: interval, Previous: previous, Rounds: r.Header.Parent, Parts: protocol.PartsTree(d.Parts).Root()}
	}
	r.Sign(j.w.replicas[0].keys.For(j.roster, pool.Replica(1)))
	j.round, j.certified, j.nonces = r, false, map[int]musig.PublicNonce{}
	j.twin = &twin{r.Header, map[int]bls.Share{}, map[int]protocol.Countersignature{}}
	for _, n := range j.w.replicas[1:] {
		j.twin.witnesses[n.party.ID] = *protocol.Countersign(r.Header.Digest(), n.party.ID, n.keys.For(j.roster, n.party))
	}
	j.w.observe(referee.Said{From: pool.Replica(1), Message: r})
	for position, n := range j.w.agents {
		j.sendView(position)
		j.send(position, cut(j.roster, r, n.party))
	}
}

func (j *junta) onShare(position int, m *protocol.Share) {
	if m.Signed {
		j.twin.shares[position] = m.Share
	}
	if len(j.twin.shares) == j.w.Regions && !j.certified {
		j.certified = true
		c := j.twin.certificate(j.roster)
		for position := range j.w.agents {
			j.send(position, c)
		}
	}
	if _, known := j.nonces[position]; known || !m.Approved {
		return
	}
	j.nonces[position] = m.Nonce
	if len(j.nonces) == j.w.Regions {
		j.requestSeal()
	}
}

// requestSeal asks twice with each nonce, which would give away the agents' keys.
// Then it offers another dispatch for the same interval.
func (j *junta) requestSeal() {
	var nonces []musig.PublicNonce
	for position := range j.w.agents {
		nonces = append(nonces, j.nonces[position])
	}
	dispatch, again := j.round.Header.Update, clone(j.round)
	for position, nonce := range nonces {
		j.send(position, &protocol.SealRequest{Dispatch: dispatch, Nonce: nonce, Sum: must(musig.SumNonces(nonces))})
		j.w.after(10*j.w.Latency, func() { j.send(position, &protocol.SealRequest{Dispatch: dispatch, Nonce: nonce, Sum: nonce}) })
	}
	if j.number() < juntaRounds {
		j.w.after(time.Second, func() { j.issue(again) })
	}
}
