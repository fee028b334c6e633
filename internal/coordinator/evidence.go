package coordinator

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/wire"
)

// evidence is what a replica holds against others. A proof speaks for itself,
// so it takes effect at once and spreads by gossip, not through the leader's log.
type evidence struct {
	headers protocol.Archive
	cases   []*file // one for each key convicted, oldest first
	barred  map[pool.Party]bool
}

// A file is an incident, and whether it is in the ledger yet.
type file struct {
	protocol.Incident
	key      pool.Key
	recorded uint64 // the ledger record that holds it, or 0
}

func (f *file) Code(c *wire.Coder) {
	f.Incident.Code(c)
	c.Fixed(f.key[:])
	wire.Uint(c, &f.recorded)
}

func (f *file) storeKey() string { return proofKeys + pool.Hash(f.key).String() }

func (r *Replica) loadProofs(stored map[string][]byte) error {
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		if strings.HasPrefix(key, proofKeys) {
			f := new(file)
			if err := protocol.Load(stored, key, f); err != nil {
				return err
			}
			r.cases = append(r.cases, f)
		}
	}
	slices.SortStableFunc(r.cases, func(a, b *file) int { return cmp.Compare(a.DetectedMs, b.DetectedMs) })
	r.reviewBars()
	return nil
}

// reviewBars bars each party whose present key is convicted.
func (r *Replica) reviewBars() {
	r.barred = map[pool.Party]bool{}
	for _, f := range r.cases {
		if m := r.roster().Member(f.Proof.Accused()); m != nil && m.Keys.Message == f.key {
			r.barred[m.Party] = true
		}
	}
}

func (r *Replica) isBarred(s *seat) bool { return s.expelled || r.barred[pool.Agent(s.region)] }

// Incidents lists every proof that the replica holds, oldest first.
func (r *Replica) Incidents() []protocol.Incident {
	incidents := make([]protocol.Incident, len(r.cases))
	for i, f := range r.cases {
		incidents[i] = f.Incident
	}
	return incidents
}

func (r *Replica) onProof(from pool.Party, proof *protocol.Proof) error {
	if !from.IsReplica() && proof.Offence != protocol.Equivocation {
		return errors.New("an agent can only prove equivocation")
	}
	if err := proof.Verify(r.pool); err != nil {
		if errors.Is(err, pool.ErrUnknownRoster) {
			return nil
		}
		return err
	}
	r.convict(proof)
	return nil
}

// convict bars the party that a valid proof names, and tells the other replicas.
// If that is the leader, the next step starts an election.
func (r *Replica) convict(proof *protocol.Proof) {
	_, interval, round := proof.When()
	detected := round
	if interval == r.interval.number {
		detected = max(round, r.interval.highestRound())
	}
	if r.fileIncident(protocol.Incident{Proof: proof, DetectedRound: detected, DetectedMs: max(r.now.UnixMilli(), 0)}, 0) {
		r.toPeers(proof)
		if r.peer(proof.Accused()) != nil {
			r.out.Post(proof.Accused(), proof) // so that its operator learns that its key is abused
		}
		r.event(protocol.Event{
			Kind: protocol.Proved, Interval: interval, Round: round, Party: proof.Accused(),
			Digest: proof.Digest(), Detail: proof.Offence.String(),
		})
	}
}

// fileIncident reports whether the incident is the first against its key.
func (r *Replica) fileIncident(in protocol.Incident, recorded uint64) bool {
	key := in.Proof.Key(r.pool)
	i := slices.IndexFunc(r.cases, func(f *file) bool { return f.key == key })
	if i >= 0 {
		if f := r.cases[i]; f.recorded == 0 && recorded != 0 {
			f.recorded = recorded
			r.out.Put(f.storeKey(), f)
		}
		return false
	}
	f := &file{in, key, recorded}
	r.cases = append(r.cases, f)
	r.out.Put(f.storeKey(), f)
	r.reviewBars()
	return true
}

// recordIncidents returns the incidents for a ledger record: those that this
// replica has not recorded yet, counting any that came with it from a peer. A
// record that outgrew the ledger would stop the pool, so some may have to wait.
func (r *Replica) recordIncidents(fetched []protocol.Incident, interval uint64) (incidents []protocol.Incident) {
	for _, in := range fetched {
		r.fileIncident(in, 0)
	}
	size := 0
	for _, f := range r.cases {
		if _, when, _ := f.Proof.When(); f.recorded == 0 && when <= interval && size < protocol.FetchBytes {
			incidents, size = append(incidents, f.Incident), size+len(wire.Encode(f.Proof))
			r.fileIncident(f.Incident, interval)
		}
	}
	return incidents
}

// sendProofs gives a peer those against barred parties that it does not list.
func (r *Replica) sendProofs(p *peer) {
	for _, f := range r.cases {
		accused := f.Proof.Accused()
		if r.barred[accused] && r.roster().Member(accused).Keys.Message == f.key && !slices.Contains(p.status.Barred, accused) {
			r.out.Post(p.party, f.Proof)
		}
	}
}

// excuses are the proofs that stand in for receipts missing from a refusal.
func (r *Replica) excuses(roster *pool.Roster, o *protocol.Outcome) (proofs []*protocol.Proof) {
	for _, f := range r.cases {
		accused := f.Proof.Accused()
		if accused.IsReplica() && !o.HasReceipt(accused.ID) && roster.Member(accused).Keys.Message == f.key && len(proofs) < roster.Majority()-1 {
			proofs = append(proofs, f.Proof)
		}
	}
	return proofs
}
