// Package evidence holds what a replica has against other parties. A proof speaks
// for itself, so it takes effect at once and spreads by gossip, never through the
// leader. The party stays barred until an amendment gives it a new key.
//
// An offender chooses what its proof holds. So each proof is stored by itself, once,
// and the ledger has only its digest. Nothing else depends on its being readable.
package evidence

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// Each of these is followed by the convicted key.
const (
	proofPrefix = "proof/"
	notesPrefix = "proof-notes/"
)

// A Store holds one proof for each key that has been convicted, and keeps them
// on disk. Everything that it is given must have been verified.
type Store struct {
	cases     []*file // oldest first
	barred    map[pool.Party]*signed.Proof
	convicted []pool.Key // is replaced and never changed, so other goroutines may read it

	// The switch from a past format bars some keys, whether or not the replica holds their proofs.
	pastKeys   []pool.Key
	pastBarred []pool.Party
}

// A file is an incident, and whether it is in the ledger yet.
type file struct {
	Incident
	key      pool.Key
	bytes    int    // of the proof
	recorded uint64 // the ledger record that names it, or 0
}

// Code lists the replica's notes. They change, and the proof does not, so it is stored apart.
func (f *file) Code(c *wire.Coder) {
	wire.Uint(c, &f.DetectedRound)
	wire.Uint(c, &f.DetectedMs)
	f.Recipients[0].Code(c)
	f.Recipients[1].Code(c)
	wire.Uint(c, &f.recorded)
}

func storeKey(prefix string, key pool.Key) string { return prefix + pool.Hash(key).String() }

// Load returns the evidence store that earlier outputs stored. A stored proof gets the checks
// of one that a peer sends. One that fails them is passed over, and its error returned:
// the replica's status then shows that it lacks the proof, and the peers send theirs.
func Load(stored map[string][]byte, p *pool.Pool) (d *Store, unreadable []error) {
	d = &Store{pastKeys: p.ConvictedInPast()}
	for _, name := range slices.Sorted(maps.Keys(stored)) {
		if !strings.HasPrefix(name, proofPrefix) {
			continue
		}
		f, err := loadFile(stored, name, p)
		if err != nil {
			unreadable = append(unreadable, err)
			continue
		}
		d.cases = append(d.cases, f)
	}
	slices.SortStableFunc(d.cases, func(a, b *file) int { return cmp.Compare(a.DetectedMs, b.DetectedMs) })
	d.Review(p.Current())
	return d, unreadable
}

func loadFile(stored map[string][]byte, name string, p *pool.Pool) (*file, error) {
	proof, err := read(stored[name], p)
	if err != nil {
		return nil, err
	}
	bare := file{Incident: NewIncident(proof), key: proof.Key(p), bytes: len(stored[name])}
	noted := bare
	if machine.Load(stored, storeKey(notesPrefix, bare.key), &noted) != nil {
		return &bare, nil // the proof convicts without its notes
	}
	return &noted, nil
}

func read(data []byte, p *pool.Pool) (*signed.Proof, error) {
	proof := new(signed.Proof)
	if err := wire.DecodeOwn(data, proof); err != nil {
		return nil, err
	}
	return proof, proof.VerifySigned(p) // the replica believed an old one when it stored it
}

// Stored returns the proofs in a replica's store by their digests, unverified, for an audit.
func Stored(stored map[string][]byte) map[pool.Hash]*signed.Proof {
	proofs := map[pool.Hash]*signed.Proof{}
	for name, data := range stored {
		if proof := new(signed.Proof); strings.HasPrefix(name, proofPrefix) && wire.DecodeOwn(data, proof) == nil {
			proofs[proof.Digest()] = proof
		}
	}
	return proofs
}

// Review bars each party for which a roster lists a convicted key, and no other.
func (d *Store) Review(roster *pool.Roster) {
	d.barred, d.convicted = map[pool.Party]*signed.Proof{}, nil
	for _, f := range d.cases {
		d.convicted = append(d.convicted, f.key)
		if m := roster.Member(f.Proof.Accused()); m != nil && m.Keys.Message == f.key {
			d.barred[m.Party] = f.Proof
		}
	}
	d.pastBarred = nil
	for _, m := range roster.Members() {
		if slices.Contains(d.pastKeys, m.Keys.Message) {
			d.pastBarred = append(d.pastBarred, m.Party)
		}
	}
}

// Bars reports whether a party is barred.
func (d *Store) Bars(party pool.Party) bool {
	return d.barred[party] != nil || slices.Contains(d.pastBarred, party)
}

// Against is the proof that bars a party, or nil.
func (d *Store) Against(party pool.Party) *signed.Proof { return d.barred[party] }

// Proved lists, in order, the parties that it holds a proof against.
func (d *Store) Proved() []pool.Party {
	return slices.SortedFunc(maps.Keys(d.barred), pool.Party.Compare)
}

// Barred lists the barred parties in order.
func (d *Store) Barred() []pool.Party {
	return slices.Compact(slices.SortedFunc(slices.Values(append(d.Proved(), d.pastBarred...)), pool.Party.Compare))
}

func (d *Store) inForce(f *file) bool { return d.barred[f.Proof.Accused()] == f.Proof }

// Retired lists the convicted keys that the roster no longer has, as many as a status holds.
func (d *Store) Retired() (keys []pool.Hash) {
	for _, f := range d.cases {
		if !d.inForce(f) && len(keys) < limits.MaxRetiredKeys {
			keys = append(keys, pool.Hash(f.key))
		}
	}
	return keys
}

// Convicted lists the keys against which it holds a proof, whether or not the roster still has them.
func (d *Store) Convicted() []pool.Key { return d.convicted }

// Incidents lists every proof, oldest first.
func (d *Store) Incidents() []Incident {
	incidents := make([]Incident, len(d.cases))
	for i, f := range d.cases {
		incidents[i] = f.Incident
	}
	return incidents
}

// A Parcel is a proof that a peer lacks.
type Parcel struct {
	Proof *signed.Proof
	Key   pool.Key // that it convicts
	Bytes int
}

// LackedBy lists the proofs against keys that a peer's status does not show as convicted.
// The smallest comes first, so that one liar's bulk cannot hold up the proof against
// another. The status must be under the roster that the evidence store last reviewed.
func (d *Store) LackedBy(status *message.ReplicaStatus) (lacked []Parcel) {
	for _, f := range d.cases {
		if f.Proof.Unchecked() && !slices.Contains(d.pastKeys, f.key) {
			continue // no peer would take it
		}
		if !d.heldBy(status, f) {
			lacked = append(lacked, Parcel{f.Proof, f.key, f.bytes})
		}
	}
	slices.SortStableFunc(lacked, func(a, b Parcel) int { return cmp.Compare(a.Bytes, b.Bytes) })
	return lacked
}

func (d *Store) heldBy(status *message.ReplicaStatus, f *file) bool {
	if d.inForce(f) {
		return slices.Contains(status.Barred, f.Proof.Accused())
	}
	return slices.Contains(status.Retired, pool.Hash(f.key))
}

// File keeps an incident, and reports whether it is the first against its key.
func (d *Store) File(p *pool.Pool, in Incident, out *machine.Output) bool {
	key := in.Proof.Key(p)
	if slices.Contains(d.convicted, key) {
		return false
	}
	name := storeKey(proofPrefix, key)
	out.Put(name, in.Proof)
	f := &file{Incident: in, key: key, bytes: len(out.Store[name])}
	out.Put(storeKey(notesPrefix, key), f)
	d.cases = append(d.cases, f)
	d.Review(p.Current())
	return true
}

// Record returns the digests that belong in an interval's ledger record: those of all the
// proofs that no earlier record names. A replica that is behind keeps a proof until it has
// reached the lie's interval, or the end of what it knows to be committed. It never waits
// for longer, because the liar chose that interval, and it may never come.
func (d *Store) Record(interval uint64, behind bool, out *machine.Output) (digests []pool.Hash) {
	for _, f := range d.cases {
		_, when, _ := f.Proof.When()
		if f.recorded != 0 || behind && when > interval || len(digests) == machine.MaxProofsPerRecord {
			continue
		}
		f.recorded = interval
		out.Put(storeKey(notesPrefix, f.key), f)
		digests = append(digests, f.Digest())
	}
	return digests
}

// RecordedIn returns what Record returned for an interval.
func (d *Store) RecordedIn(interval uint64) (digests []pool.Hash) {
	for _, f := range d.cases {
		if f.recorded == interval && len(digests) < machine.MaxProofsPerRecord {
			digests = append(digests, f.Digest())
		}
	}
	return digests
}
