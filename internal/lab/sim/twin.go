package sim

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A twin is a round whose signatures an attacker gathers behind its core's back.
type twin struct {
	roster    *pool.Roster
	round     *signed.Round
	digest    pool.Hash
	shares    map[int]bls.Share   // by key
	seals     map[int]musig.Share // by index
	witnesses map[int]signed.Countersignature
}

func newTwin(roster *pool.Roster, r *signed.Round) *twin {
	return &twin{roster, r, r.Header.Digest(), map[int]bls.Share{}, map[int]musig.Share{}, map[int]signed.Countersignature{}}
}

// add takes the signatures in a packet, and reports whether it is about the round.
func (t *twin) add(p packet) bool {
	switch m := p.Message.(type) {
	case *message.Share:
		if m.Header != t.round.Header {
			return false
		}
		index, _ := t.roster.Index(p.From.ID)
		if m.Signed {
			t.shares[t.roster.Voter(p.From, t.roster.Version).Key] = m.Share
		}
		if m.Sealed {
			t.seals[index] = m.Seal
		}
	case *signed.Countersignature:
		if m.Header != t.digest {
			return false
		}
		t.witnesses[m.Witness] = *m
	case *signed.Certificate:
		if m.Header != t.round.Header {
			return false
		}
		for _, s := range m.Witnesses {
			t.witnesses[s.Witness] = s
		}
	default:
		return false
	}
	return true
}

// complete reports whether the signatures are enough for a certificate and a seal.
func (t *twin) complete() bool {
	return len(t.seals) == len(t.roster.Agents)-len(t.round.Draft.Head.Absent) && 1+len(t.witnesses) >= t.roster.Majority()
}

// certificate holds the signatures so far, however few.
func (t *twin) certificate() *signed.Certificate {
	c := &signed.Certificate{Header: t.round.Header, Agents: new(signed.Aggregate)}
	c.Agents.Signature, c.Agents.Signers, _ = must(t.roster.RoundGroup()).Aggregate(t.digest[:], t.shares)
	for _, witness := range slices.Sorted(maps.Keys(t.witnesses)) {
		c.Witnesses = append(c.Witnesses, t.witnesses[witness])
	}
	return c
}

// lock is that certificate of a final round, with the seal if there is one yet.
func (t *twin) lock() *signed.Lock {
	l := &signed.Lock{Certificate: *t.certificate(), Head: &t.round.Draft.Head}
	var seals []musig.Share
	for _, index := range slices.Sorted(maps.Keys(t.seals)) {
		seals = append(seals, t.seals[index])
	}
	seal, _ := must(t.roster.SealGroup(l.Head.Absent)).Combine(t.round.Header.Nonces, t.round.Header.Update[:], seals)
	l.Seal = pool.Signature(seal)
	return l
}
