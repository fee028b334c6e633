package sim

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/vault"
)

// The attackers in this file are for a pool with standbys.

// Pretender is a copy of an agent that claims its vault over and over. It tells each replica by lot which copy has
// done so, pleads and is busy in that run's name, and signs its votes with any of the region's three keys.
var Pretender = treachery("claims for either copy", pool.AgentRole, func(t traitor) plot {
	var run uint64
	var due time.Duration
	gap := pick(t.w.rng, 20*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	return func(p packet) []packet {
		secret, fingerprint := t.keys[len(t.keys)-1], t.w.pool.Fingerprint()
		switch m := p.Message.(type) {
		case *vault.Receipt:
			for _, n := range m.Notes {
				run = max(run, n.Run)
			}
		case *message.Share:
			if share, digest := *m, m.Header.Digest(); p.From == t.party && m.Signed {
				share.Share = secret.RoundOf(pick(t.w.rng, keysOf(t.w.pool.Current(), t.party)...)).Sign(digest[:])
				p.Message = &share
			}
		}
		packets := []packet{p}
		if run == 0 || t.w.now < due {
			return packets
		}
		run, due = run+1, t.w.now+gap
		plea := &message.Plea{Run: run, Interval: t.w.referee.Committed() + 1}
		plea.Signature = secret.Sign(plea.Digest(fingerprint))
		for _, r := range t.w.replicas {
			claim := vault.Note{Region: t.party.ID, Stamp: vault.Stamp{Run: run}, Term: t.w.rng.Uint64N(2)}
			claim.Signature = secret.Sign(vault.Digest(fingerprint, claim))
			packets = append(packets, t.to([]*node{r}, &vault.Offer{Notes: []vault.Note{claim}, Settle: true}, plea, &message.Busy{Run: run})...)
		}
		return packets
	}
})

// keysOf lists a region's whole key, and its two halves.
func keysOf(r *pool.Roster, region pool.Party) []pool.Voter {
	index, _ := r.Index(region.ID)
	whole := pool.Voter{Party: region.Member(), Key: index, Halves: pool.WholeVote}
	return []pool.Voter{whole, r.Voter(region.Member(), r.Version), r.Voter(pool.Standby(region.ID), r.Version)}
}

// Meddler is a replica that sends each copy what was meant for the other too, and repeats to either at any time
// what it has told or heard from one. It says of every claim, and of forged ones, that its run is silent.
var Meddler = treachery("crosses the copies", pool.ReplicaRole, func(t traitor) plot {
	hoard := map[int][]message.Message{}
	return func(p packet) []packet {
		n := t.w.byParty[p.To]
		if p.To == t.party {
			n = t.w.byParty[p.From]
		}
		if n.other == nil || p.Message == nil {
			return []packet{p}
		}
		packets, kept := []packet{p}, hoard[n.party.ID]
		switch m := p.Message.(type) {
		case *vault.Offer:
			for _, note := range m.Notes {
				forged := note
				forged.Run, forged.Term = note.Run+1, 1-note.Term
				kept = append(kept, &message.Watch{Claim: note, Silent: true}, &message.Watch{Claim: forged, Silent: true})
			}
		case *message.Outline, *message.Watch, *vault.Receipt, *message.Final, *signed.Update:
			kept = append(kept, m)
		}
		if p.From == t.party {
			packets = append(packets, t.to([]*node{n.other}, p.Message)...)
		}
		if hoard[n.party.ID] = kept[max(len(kept)-16, 0):]; len(kept) > 0 && t.w.chance(0.3) {
			packets = append(packets, t.to(n.copies(), pick(t.w.rng, kept...))...)
		}
		return packets
	}
})

// TwoOutlines is a leader that has the followers sign another header than the speakers.
var TwoOutlines = treachery("tells the followers another round", pool.ReplicaRole, func(t traitor) plot {
	lies := map[signed.Slot]*signed.Round{}
	return func(p packet) []packet {
		o, is := p.Message.(*message.Outline)
		if !is || o.Head != nil || o.Header.Leader != t.party.ID {
			return []packet{p}
		}
		slot, genuine := o.Header.Slot(), t.w.wiretap.rounds[o.Header.Digest()]
		if genuine == nil {
			return nil
		}
		if lies[slot] == nil {
			lies[slot] = skewed(genuine, 0)
			lies[slot].Sign(t.secret(o.Header.Roster))
			t.forged(lies[slot])
		}
		return carrying(p, &message.Outline{Header: lies[slot].Header})
	}
})

// Padder is a replica that has all three keys of the region at an index, which must have a standby. It sends
// certificates that would have a quorum only if a whole key and its halves were all counted.
func Padder(index int) Harm {
	return treachery("counts a region twice", pool.ReplicaRole, func(t traitor) plot {
		accomplice := t.w.agents[index]
		t.w.corrupt(accomplice.party)
		t.w.corrupt(accomplice.other.party)
		given := map[pool.Party]*message.Share{}
		return func(p packet) []packet {
			if s, is := p.Message.(*message.Share); is && s.Signed {
				given[p.From] = s
			}
			genuine, is := p.Message.(*signed.Certificate)
			if !is || p.From != t.party {
				return []packet{p}
			}
			h, c := genuine.Header, clone(genuine)
			r, digest, shares := t.roster(h.Roster), h.Digest(), map[int]bls.Share{}
			for _, v := range keysOf(r, accomplice.party) {
				shares[v.Key] = accomplice.keys.For(r, accomplice.party).RoundOf(v).Sign(digest[:])
			}
			lacking := r.HalvesNeeded() - 2*pool.WholeVote
			for _, n := range slices.Concat(t.w.agents, t.w.standbys) {
				v := r.Voter(n.party, r.Version)
				if s := given[n.party]; s != nil && s.Header == h && n.party.ID != accomplice.party.ID && lacking > 0 {
					shares[v.Key], lacking = s.Share, lacking-v.Halves
				}
			}
			c.Agents.Signature, c.Agents.Signers = must(r.RoundGroup()).Sum(shares)
			return carrying(p, c)
		}
	})
}
