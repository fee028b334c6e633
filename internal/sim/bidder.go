package sim

import (
	"math"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/musig"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// A bidder is a dishonest agent with an optimiser of its own. If an attacker only
// altered the core's reports, the core would not recognise the next update, and
// would fall silent. A bidder goes on answering, and signs and seals whatever it
// is sent. Its core still answers probes and confirms outcomes.
type bidder struct {
	traitor
	alter     func(b *bidder, rep *protocol.Report, e *protocol.Equivalent)
	optimiser *admm.Region
	last      protocol.Report // the newest, before it was altered
	network   protocol.Equivalent
	newest    []protocol.Message // the equivalent and the report, as they were sent

	sent    map[protocol.Hash]uint64             // the round of each report
	nonces  map[protocol.Hash]*musig.SecretNonce // by the round that they answer
	updates map[protocol.Hash]*protocol.Update   // by header
	finals  map[protocol.Hash]*protocol.Final
	shares  map[protocol.Hash]*protocol.Share
}

func bidding(name string, alter func(*bidder, *protocol.Report, *protocol.Equivalent)) Harm {
	return treachery(name, pool.AgentRole, func(t traitor) plot {
		return (&bidder{traitor: t, alter: alter, optimiser: admm.NewRegion()}).intercept
	})
}

func (b *bidder) intercept(p packet) []packet {
	if rep, ok := p.Message.(*protocol.Report); ok && (rep.Interval != b.last.Interval || rep.Roster != b.last.Roster) {
		return b.open(rep)
	}
	if h := headerOf(p.Message); b.newest == nil || h != nil && h.Interval != b.last.Interval {
		return []packet{p}
	}
	switch m := p.Message.(type) {
	case *protocol.Report:
		return carrying(p, b.newest...)
	case *protocol.Standing:
		s := *m
		s.Report, s.Acted = b.newest[1].(*protocol.Report).Digest(), b.last.Round
		return carrying(p, &s)
	case *protocol.Update:
		b.updates[m.Header.Digest()] = m
	case *protocol.Final:
		b.finals[m.Header.Digest()] = m
	case *protocol.Share:
		return carrying(p, b.share(&m.Header))
	case *protocol.Certificate:
		if u := b.updates[m.Header.Digest()]; u != nil && u.Header.Round > b.last.Round && p.To == b.party {
			values, err := b.optimiser.Step(u.Header.Round, b.sent[u.BasedOn], &u.Slice)
			if err != nil {
				values = &b.last.Values
			}
			b.later(b.w.Latency, b.report(u.Header.Round, u.Header.Digest(), values)...) // when the certificate arrives
		}
	}
	return []packet{p}
}

func (b *bidder) open(opening *protocol.Report) []packet {
	e, values, err := b.optimiser.Open(b.w.market.region(opening.Interval, opening.Region))
	check(err)
	b.last, b.network = *clone(opening), protocol.Equivalent{Network: *e}
	b.sent, b.nonces = map[protocol.Hash]uint64{}, map[protocol.Hash]*musig.SecretNonce{}
	b.updates, b.finals, b.shares = map[protocol.Hash]*protocol.Update{}, map[protocol.Hash]*protocol.Final{}, map[protocol.Hash]*protocol.Share{}
	return b.report(0, protocol.RandomHash(b.w.entropy), values)
}

func (b *bidder) report(round uint64, answers protocol.Hash, values *admm.Report) []packet {
	secret := b.secret(b.last.Roster)
	b.last.Round, b.last.Answers, b.last.Values, b.last.Result = round, answers, *values, nil
	if round > 0 {
		b.last.After = 0
	}
	if result, standIn, ok := b.optimiser.Result(round); ok {
		b.optimiser.Keep(round)
		b.nonces[answers] = must(musig.NewNonce(b.w.entropy, secret.Seal))
		b.last.Result = &protocol.Result{Result: *result, StandIn: *standIn, Nonce: b.nonces[answers].Public()}
	}
	rep, e := clone(&b.last), clone(&b.network)
	b.alter(b, rep, e)
	rep.Equivalent = e.Digest()
	rep.Sign(secret)
	b.sent[rep.Digest()], b.newest = round, []protocol.Message{e, rep}
	return b.to(b.w.replicas, b.newest...)
}

func (b *bidder) share(h *protocol.Header) *protocol.Share {
	digest, secret := h.Digest(), b.secret(h.Roster)
	if b.shares[digest] == nil {
		s := &protocol.Share{Header: *h, Signed: true, Share: secret.Round.Sign(digest[:])}
		if f := b.finals[digest]; f != nil && b.nonces[f.Head.Rounds] != nil {
			if group, err := b.roster(h.Roster).SealGroup(f.Head.Absent); err == nil {
				s.Seal, err = group.Sign(secret.Seal, b.nonces[f.Head.Rounds], h.Nonces, h.Update[:])
				s.Sealed = err == nil
			}
		}
		b.shares[digest] = s
	}
	return b.shares[digest]
}

// altering changes each result before it is signed.
func altering(name string, alter func(*protocol.Result)) Harm {
	return bidding(name, func(_ *bidder, rep *protocol.Report, _ *protocol.Equivalent) {
		if rep.Result != nil {
			alter(rep.Result)
		}
	})
}

// The bidders.
var (
	// Shy is honest in all but this: it never attaches its result.
	Shy = bidding("no result", func(_ *bidder, rep *protocol.Report, _ *protocol.Equivalent) { rep.Result = nil })

	// Absurd signs values that no grid has, or that are no numbers.
	Absurd = bidding("absurd values", func(b *bidder, rep *protocol.Report, _ *protocol.Equivalent) {
		values := []float64{1e15, math.NaN(), 1e30, 1e9, math.Inf(1), -1e300, math.MaxFloat64}
		if value := values[b.w.Seed/2%uint64(len(values))]; b.w.Seed%2 == 0 && len(rep.Values.Slopes) > 0 {
			rep.Values.Slopes[0][0] = value
		} else {
			rep.Values.BaseMW[0] = value
		}
	})

	// Churner offers a few megawatts more or less in each round, and never settles.
	Churner = bidding("never settles", func(b *bidder, rep *protocol.Report, _ *protocol.Equivalent) {
		rep.Values.BaseMW[0] += 10*b.w.rng.Float64() - 5
		if rep.Result = nil; rep.Values.Residuals != nil {
			rep.Values.Residuals.MismatchMW++
		}
	})

	// Restless begins a new life with each report, and asks for ever later rounds.
	Restless = bidding("starts over", func(b *bidder, rep *protocol.Report, _ *protocol.Equivalent) {
		if rep.Round > 0 {
			b.last.Life++
			rep.Life, rep.After = b.last.Life, rep.Round+[]uint64{0, protocol.RoundsReserved, protocol.MaxRoundJump, 1 << 40}[b.w.Seed%4]
			rep.Round, rep.Result, rep.Values.Residuals, rep.Values.Reach = 0, nil, nil, nil
		}
	})

	// Inflater publishes more than its true outputs, with a revenue to match.
	Inflater = altering("inflated outputs", func(res *protocol.Result) {
		for i := range res.Outputs.Gens {
			res.Outputs.Gens[i].MW *= 2
		}
		res.Outputs.GenRevenuePerH *= 2
	})

	// BorrowedNonce offers a nonce whose secret it does not have.
	BorrowedNonce = altering("a nonce that is not its own", func(res *protocol.Result) { copy(res.Nonce[:32], res.Nonce[32:]) })
)
