package pool

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/wire"
)

// A region may enrol a standby: a second copy of its agent, with its own link, its own disk and half of the region's vote.
// The two share the keys for messages and for the seal. All their keys come from one seed, so a rotation renews both copies.
//
// Each copy then votes with a key that counts for one half. The region's whole key stays in the RoundGroup, since the
// first copy votes with that until the standby is seated: see voters.go.

// StandbyKeys are what a region's enrolment has besides its Keys, if it has a standby.
type StandbyKeys struct {
	Link      Key       `json:"link"` // the standby's
	LinkProof Signature `json:"link_proof"`
	First     HalfKey   `json:"first"`
	Second    HalfKey   `json:"second"` // the standby's
}

// A HalfKey is the round key of one copy.
type HalfKey struct {
	Round      BLSKey       `json:"round"`
	RoundProof BLSSignature `json:"round_proof"`
}

func (k *StandbyKeys) Code(c *wire.Coder) {
	for _, field := range [][]byte{k.Link[:], k.LinkProof[:], k.First.Round[:], k.First.RoundProof[:], k.Second.Round[:], k.Second.RoundProof[:]} {
		c.Fixed(field)
	}
}

// LinkOf is the TLS key of a replica, or of one copy of an agent.
func (s *Secret) LinkOf(p Party) ed25519.PrivateKey {
	if p.IsStandby() {
		return ed25519.NewKeyFromSeed(deriveKey(s.Seed, "standby/link"))
	}
	return s.Link
}

// RoundOf is the key with which a voter signs.
func (s *Secret) RoundOf(v Voter) *bls.SecretKey {
	switch {
	case v.Halves == WholeVote:
		return s.Round
	case v.Party.IsStandby():
		return s.secondHalf
	}
	return s.firstHalf
}

func (s *Secret) standbyKeys(poolName string, region int) *StandbyKeys {
	who, link := owner(poolName, Standby(region), s.Key()), s.LinkOf(Standby(region))
	half := func(p Party) HalfKey {
		key := s.RoundOf(Voter{Party: p, Halves: 1})
		return HalfKey{BLSKey(key.Public()), BLSSignature(key.Prove(who[:]))}
	}
	return &StandbyKeys{Key(link[ed25519.SeedSize:]), Signature(ed25519.Sign(link, who[:])), half(Agent(region)), half(Standby(region))}
}

func (m *Member) verifyStandby(poolName string) error {
	k := m.Standby
	if k == nil {
		return nil
	}
	if m.Party.IsReplica() {
		return errors.New("only an agent has a standby")
	}
	who := owner(poolName, Standby(m.Party.ID), m.Keys.Message)
	if musig.CheckPoint(k.Link) != nil || !k.Link.Verify(who, k.LinkProof) {
		return errors.New("the standby's link key has no proof of possession")
	}
	for _, half := range []HalfKey{k.First, k.Second} {
		if err := bls.VerifyPossession(bls.PublicKey(half.Round), who[:], bls.Signature(half.RoundProof)); err != nil {
			return fmt.Errorf("the round key of a copy: %w", err)
		}
	}
	return nil
}

// A standby is what a roster holds of one.
type standby struct {
	member *Member // its region's enrolment, with its own party and link key
	since  int     // every roster from this version on has listed it
	key    int     // of the first copy's half in the RoundGroup; the standby's is the next
}

// listStandbys is for a new roster, whose agents are listed.
func (r *Roster) listStandbys() error {
	r.standbys = map[int]standby{}
	for _, m := range r.Agents {
		if m.Standby == nil {
			continue
		}
		if r.IsPast() {
			return fmt.Errorf("%s enrols a standby, for which format %d has no room", m.Party, r.Format)
		}
		second := *m
		second.Party, second.Keys.Link, second.Keys.LinkProof = Standby(m.Party.ID), m.Standby.Link, m.Standby.LinkProof
		r.standbys[m.Party.ID] = standby{&second, r.Version, r.RoundKeys()}
		r.Standbys, r.byLink[second.Keys.Link] = append(r.Standbys, &second), &second
	}
	return nil
}

// keepSeats dates the standbys that the roster before has listed too.
func (r *Roster) keepSeats(before *Roster) {
	for region, s := range r.standbys {
		if was, listed := before.standbys[region]; listed {
			s.since = was.since
			r.standbys[region] = s
		}
	}
}

// HasStandby reports whether a region has enrolled one, seated or not.
func (r *Roster) HasStandby(region int) bool { return r.StandbySince(region) != 0 }

// StandbySince is the version from which every roster has listed a region's standby, or 0 if this one does not.
// A standby that is removed and enrolled again is thereby a new one.
func (r *Roster) StandbySince(region int) int { return r.standbys[region].since }

// StandbysRemovedIn counts the regions that are in a later roster without the standby that they have in this one.
func (r *Roster) StandbysRemovedIn(later *Roster) (count int) {
	for region, s := range r.standbys {
		if later.Member(Agent(region)) != nil && later.StandbySince(region) != s.since {
			count++
		}
	}
	return count
}
