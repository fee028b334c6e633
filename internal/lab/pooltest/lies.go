package pooltest

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// header is replica 1's for round 4 of the next interval, not yet signed.
func (p *Pool) header() signed.Header {
	_, previous := p.Latest().InForce()
	return signed.Header{
		Roster: p.Pool.Current().Hash, Interval: p.Latest().Last() + 1, Turn: 1, Round: 4, Leader: 1, Previous: previous,
	}
}

// Equivocation proves that replica 1 signed two updates for one round.
func (p *Pool) Equivocation() *signed.Proof {
	a := p.header()
	a.Parent, a.Inputs = pool.RandomHash(p.random), pool.RandomHash(p.random)
	b := a
	for _, h := range []*signed.Header{&a, &b} {
		h.Update = pool.RandomHash(p.random)
		h.Sign(p.Secret(pool.Replica(1)))
	}
	return signed.ProveEquivocation(a, b)
}

// EquivocationAcrossRosters gives agent 1 new keys. It proves that replica 1
// signed one round both before and after that, in two different turns: once
// with an update, and once with a dispatch.
func (p *Pool) EquivocationAcrossRosters() *signed.Proof {
	a := p.header()
	a.Parent, a.Inputs, a.Update = pool.RandomHash(p.random), pool.RandomHash(p.random), pool.RandomHash(p.random)
	a.Sign(p.Secret(pool.Replica(1)))
	p.Rotate(pool.Agent(1))
	b := a
	b.Roster, b.Turn, b.Final, b.Update = p.Pool.Current().Hash, 4, true, pool.RandomHash(p.random)
	b.Nonces = must(musig.NewNonce(p.random, p.Secret(pool.Agent(1)).Seal)).Public()
	b.Sign(p.Secret(pool.Replica(1)))
	return signed.ProveEquivocation(a, b)
}

// DoubleReport proves that agent 2 signed two reports for one round.
func (p *Pool) DoubleReport() *signed.Proof {
	h := p.header()
	report := func(mw float64) *signed.Report {
		rep := &signed.Report{
			Roster: h.Roster, Interval: h.Interval, Region: 2, Incarnation: 1<<63 + 1, Round: h.Round, Answers: h.Digest(),
			Values: model.Report{BaseMW: []float64{-12.5, mw}},
		}
		rep.Sign(p.Secret(pool.Agent(2)))
		return rep
	}
	return signed.ProveDoubleReport(report(40), report(47.25))
}

// Miscomputation proves that replica 1 solved the regions' real reports, and
// then raised region 2's prices by $5/MWh.
func (p *Pool) Miscomputation() *signed.Proof {
	round := signed.Round{Header: p.header()}
	var m signed.Objects
	for _, data := range p.Regions {
		network, values, err := region.New().Open(data)
		e := &signed.Equivalent{Network: *must(network, err)}
		rep := &signed.Report{Roster: round.Header.Roster, Interval: round.Header.Interval, Region: data.ID, Equivalent: e.Digest(), Values: *values}
		rep.Sign(p.Secret(pool.Agent(data.ID)))
		m.Reports, m.Equivalents = append(m.Reports, rep), append(m.Equivalents, e)
		round.Inputs = append(round.Inputs, signed.Input{Digest: rep.Digest()})
	}
	round.Update = must(coordinator.NewSolver(p.Pool.Current().Settings.Market.Penalties).Solve(must(m.Problem(p.Pool.Current(), round.Header.Interval, round.Inputs))))
	for i := range round.Update.Slices[1].Prices {
		round.Update.Slices[1].Prices[i] += 5
	}
	round.Sign(p.Secret(pool.Replica(1)))
	return signed.ProveMiscomputation(round, m)
}

// Contradiction proves that agent 2 published 25 MW more than it exported.
func (p *Pool) Contradiction() *signed.Proof {
	h, c := p.header(), p.Close()
	rep := *c.Answers.Reports[1]
	rep.Round, rep.Answers = h.Round, h.Digest()
	rep.Result.Outputs.Gens[0].MW = math.Round(rep.Result.Outputs.Gens[0].MW + 25)
	rep.Sign(p.Secret(pool.Agent(2)))
	return signed.ProveContradiction(must(rep.Whole(p.Pool.Current(), c.Topologies[1])), c.Topologies[1].Equivalent)
}

// Forgery proves that replica 1 put forward a dispatch that no region endorsed.
func (p *Pool) Forgery() *signed.Proof {
	head, parts := p.draft(nil)
	n := len(parts)
	for i := range parts {
		parts[i].Boundary = dispatch.BoundaryDigest(&model.Boundary{})
	}
	head.Parts = dispatch.PartsTree(parts).Root()
	round := signed.Round{Header: p.header(), Inputs: make(signed.Inputs, n), Draft: &dispatch.Draft{
		Head: *head, Parts: parts, Boundaries: make([]model.Boundary, n), Endorsements: make([]pool.Signature, n),
	}}
	round.Sign(p.Secret(pool.Replica(1)))
	return signed.ProveMiscomputation(round, signed.Objects{})
}

// Recipients has these regions' shares on a header.
func (p *Pool) Recipients(h *signed.Header, regions ...int) (received signed.Recipients) {
	digest := h.Digest()
	for _, region := range regions {
		index, _ := p.Pool.Current().Index(region)
		received.Shares = append(received.Shares, signed.SingleShare{Index: index, Share: p.Secret(pool.Agent(region)).Round.Sign(digest[:])})
	}
	return received
}

// PriceLine gives a line a shadow price in every place where boundary values state one, as a careful
// liar would. It must have none yet.
func PriceLine(b *model.Boundary, branch int, shadow float64) {
	parts := []model.Part{{Region: b.Region, Branch: branch, Weight: 1}}
	rating := model.PricedSum{Sum: model.Sum{Group: branch, Case: 1, Parts: parts, HighMW: 1, Cap: b.LineCap}, Shadow: shadow, Lister: b.Region}
	b.Sums = append(slices.Clone(b.Sums), rating)
	b.Meters = append(slices.Clone(b.Meters), model.Meter{Branch: branch, FlowMW: 1})
	b.Binding = append(slices.Clone(b.Binding), model.Constraint{Branch: branch, Shadow: shadow})
	slices.SortStableFunc(b.Sums, func(s, t model.PricedSum) int { return cmp.Or(cmp.Compare(s.Kind, t.Kind), s.Group-t.Group) })
	slices.SortFunc(b.Meters, func(m, n model.Meter) int { return m.Branch - n.Branch })
	slices.SortFunc(b.Binding, func(c, d model.Constraint) int { return c.Branch - d.Branch })
}
