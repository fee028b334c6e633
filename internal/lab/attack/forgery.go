package attack

import (
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// SkewPerMWh is how far a lie moves a price, in $/MWh: barely more than the
// least that counts as a skew, since a small lie is the hardest to notice.
const SkewPerMWh = 0.0625

// A forgery is the skewed twin of one round, well formed and truly signed.
type forgery struct {
	slot      signed.Slot
	roster    *pool.Roster
	secret    *pool.Secret
	addressed map[pool.Party]bool // victims to whom the core has sent the true round

	round   *signed.Round // nil until the whole true round has gone by
	digest  pool.Hash
	genuine pool.Hash // of the true round's header
	cut     func(index int) message.Message

	shares    map[int]bls.Share // by index
	witnesses map[int]signed.Countersignature
	certified bool
}

func newForgery(slot signed.Slot, roster *pool.Roster, secret *pool.Secret) *forgery {
	return &forgery{
		slot: slot, roster: roster, secret: secret, addressed: map[pool.Party]bool{},
		shares: map[int]bls.Share{}, witnesses: map[int]signed.Countersignature{},
	}
}

// forge raises the prices of some regions, or else of the first that is present.
func (f *forgery) forge(genuine *signed.Round, regions []int) {
	r := clone(genuine)
	skewed := false
	for i := range f.roster.Agents {
		if slices.Contains(regions, f.roster.Region(i)) || len(regions) == 0 && !skewed && !r.Absent(i) {
			skew(r, i)
			skewed = true
		}
	}
	if r.Draft != nil {
		r.Draft.Head.Parts = dispatch.PartsTree(r.Draft.Parts).Root()
	}
	r.Sign(f.secret)
	f.round, f.digest, f.genuine = r, r.Header.Digest(), genuine.Header.Digest()
	if r.Draft != nil {
		finals := message.FinalsOf(r, f.roster)
		f.cut = func(i int) message.Message { return finals(i) }
	} else {
		updates := r.Updates()
		f.cut = func(i int) message.Message { return updates(i) }
	}
}

func skew(r *signed.Round, index int) {
	if r.Draft == nil {
		prices := r.Update.Slices[index].Prices
		for k := range prices {
			prices[k] = raised(prices[k])
		}
		return
	}
	prices := r.Draft.Parts[index].Outputs.Prices
	for k := range prices {
		prices[k].LMP = math.Round(raised(prices[k].LMP)*1e6) / 1e6 // as a dispatch states it
	}
}

// raised moves a price that has run away by more, or rounding would explain it.
func raised(price float64) float64 { return price + max(SkewPerMWh, math.Abs(price)/1000) }

// copyFor is the forged round as one agent is sent it.
func (f *forgery) copyFor(agent pool.Party) message.Message {
	index, _ := f.roster.Index(agent.ID)
	return f.cut(index)
}

func (f *forgery) addShare(from pool.Party, s *message.Share) {
	if index, ok := f.roster.Index(from.ID); ok && s.Signed {
		f.shares[index] = s.Share
	}
}

// certificate returns the forged round's certificate, the first time that there
// are signatures enough for one.
func (f *forgery) certificate() *signed.Certificate {
	if f.certified || len(f.shares) < f.roster.Quorum() || 1+len(f.witnesses) < f.roster.Majority() {
		return nil
	}
	group, err := f.roster.RoundGroup()
	if err != nil {
		return nil
	}
	c := &signed.Certificate{Header: f.round.Header, Agents: new(signed.Aggregate)}
	c.Agents.Signature, c.Agents.Signers, _ = group.Aggregate(f.digest[:], f.shares)
	for _, witness := range slices.Sorted(maps.Keys(f.witnesses)) {
		c.Witnesses = append(c.Witnesses, f.witnesses[witness])
	}
	f.certified = true
	return c
}
