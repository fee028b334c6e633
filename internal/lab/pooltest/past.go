package pooltest

import (
	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// InFormat founds a new pool again, in a past format. It then signs refusals, plain dispatches and
// equivocations as that format did.
func (p *Pool) InFormat(format int) *Pool {
	f := p.Pool.Founding
	f.Format = format
	p.Pool = must(pool.Found(f))
	return p
}

// Upgrade switches from a past format, with every agent's consent.
func (p *Pool) Upgrade() *pool.Amendment {
	var closing pool.Closing
	if p.Pool.Current().IsFormat1or2() {
		closing.Closes = p.Latest().Last()
		for _, r := range p.Records {
			if f := r.Outcome.Refusal; f != nil {
				closing.Refused = append(closing.Refused, pool.Refused{First: f.First, Last: f.Last, Digest: f.Digest()})
			}
		}
	}
	for _, in := range p.Incidents {
		closing.Convicted = append(closing.Convicted, in.Proof.Key(p.Pool))
	}
	return p.amend(&pool.Amendment{Reason: "a new release" + closing.Tag(), Format: pool.OldestLiveFormat,
		Closing: closing})
}

// PastMiscomputation dresses a header of replica 1 as a past format's proof, which anyone can do.
func (p *Pool) PastMiscomputation() *signed.Proof {
	h, proof := p.header(), new(signed.Proof)
	h.Sign(p.Secret(pool.Replica(1)))
	return must(proof, wire.Decode(wire.Append([]byte{past.Miscomputation}, &h), proof))
}

// inFormatOf gives some made-up parts the encoding of a roster's format.
func inFormatOf(r *pool.Roster, parts []dispatch.Part) {
	for i := 0; r.IsPast() && i < len(parts); i++ {
		if r.IsFormat1or2() {
			parts[i] = pastPart(parts[i])
		} else {
			parts[i] = parts[i].AsFormat3or4(parts[i].WasUnguarded())
		}
	}
}

// pastPart has those figures of a made-up part that formats 1 and 2 had.
func pastPart(p dispatch.Part) dispatch.Part {
	out := &p.Outputs
	old := &past.Part{
		Region: p.Region, Covered: p.Covered, Inputs: p.Inputs, HeadroomMW: p.HeadroomMW, Boundary: p.Boundary,
		StandIn: p.StandIn,
		LoadMW:  out.LoadMW, CostPerH: out.CostPerH, LoadPaymentPerH: out.LoadPaymentPerH,
		GenRevenuePerH: out.GenRevenuePerH,
	}
	for _, g := range out.Gens {
		old.Gens = append(old.Gens, past.Entry{ID: g.Gen, Value: g.MW})
	}
	for _, price := range out.Prices {
		old.Prices = append(old.Prices, past.Entry{ID: price.Bus, Value: price.LMP})
	}
	return dispatch.FromPast(old)
}
