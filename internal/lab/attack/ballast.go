package attack

import (
	"slices"
	"sort"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// Ballast makes the heaviest messages that one member can get past the limits on its frames.
// Where a receiver would keep such a message, it is within bounds, well signed and new each time.
// None but the Confession convicts its sender, who would otherwise soon be ignored.
type Ballast struct {
	Roster *pool.Roster
	From   pool.Party
	Secret *pool.Secret
	Region *grid.Region // an agent's own

	// The messages are for this interval, and a replica's for this turn, which must be its own.
	Interval, Turn uint64
	Previous       pool.Hash

	made    uint64
	opening *model.Report // an honest one
}

// For returns one of each heavy message that the member can send to a party.
func (b *Ballast) For(to pool.Party) []message.Message {
	b.made++
	switch {
	case !b.From.IsReplica():
		return b.ofAgent()
	case to.IsReplica():
		return b.forReplica()
	}
	return b.forAgent(to.ID)
}

// heaviest returns the largest of a series of messages that fits its frame, up to the nth.
func (b *Ballast) heaviest(n int, build func(n int) message.Message) message.Message {
	limit := message.LimitOf(b.Roster, message.Encode(build(0))[0], b.From)
	limit.Bytes -= limit.Bytes / 20 // a proof has a little less room than its frame
	limit.Memory -= limit.Memory / 20
	// Each step adds about as much as the first, so the search need build no large message twice.
	none, one := wire.Measure(build(0)), wire.Measure(build(1))
	return build(sort.Search(n, func(i int) bool {
		cost := wire.Cost{Bytes: none.Bytes + (i+1)*(one.Bytes-none.Bytes), Memory: none.Memory + (i+1)*(one.Memory-none.Memory)}
		return !cost.Within(limit)
	}))
}

// pricing is the one part of a slice or a boundary that a territory does not keep small.
func (b *Ballast) pricing(sums int) model.Pricing {
	// With numbers of two bytes, a part fills its frame and its memory alike.
	sum := model.PricedSum{Sum: model.Sum{Parts: slices.Repeat([]model.Part{{Region: 200, Branch: 200}}, min(b.Roster.Extents.Total.Lines, 1000))}}
	return model.Pricing{Sums: slices.Repeat([]model.PricedSum{sum}, sums)}
}

const mostSums = 1 << 17

// round is an unsigned round in which one region's slice is heavy. Nobody can check it, since
// the reports that it names do not exist.
func (b *Ballast) round(index, sums int) *signed.Round {
	agents := len(b.Roster.Agents)
	r := &signed.Round{Inputs: make(signed.Inputs, agents), Update: &model.Update{Slices: make([]model.Slice, agents)}}
	r.Header = signed.Header{
		Roster: b.Roster.Hash, Interval: b.Interval, Turn: b.Turn, Round: signed.LastRound(b.Turn) - b.made, Leader: b.From.ID, Previous: b.Previous,
	}
	r.Header.Parent = pool.Digest("no parent", new(r.Header.Ballot())) // two on one parent would convict it
	r.Update.Slices[index].Pricing = b.pricing(sums)
	return r
}

func (b *Ballast) parts(count int) []dispatch.Part {
	prices := make([]model.Price, b.Roster.Extents.Widest.Buses)
	for i := range prices {
		prices[i].Bus = i + 1
	}
	return slices.Repeat([]dispatch.Part{{Outputs: model.Outputs{Prices: prices}}}, count)
}

// widestPart is one such part that is within bounds.
func (b *Ballast) widestPart() []dispatch.Part {
	widest := slices.MaxFunc(b.Roster.Agents, func(x, y *pool.Member) int { return len(x.Territory.Buses) - len(y.Territory.Buses) })
	parts := b.parts(1)
	parts[0].Region = widest.Party.ID
	return parts
}

func (b *Ballast) amendments(members int) message.Message {
	member := &pool.Member{Party: pool.Agent(1), Territory: pool.Territory{Buses: make([]int, 1000)}}
	return &message.Amendments{List: []*pool.Amendment{{Version: 1000, Enrol: slices.Repeat([]*pool.Member{member}, members)}}}
}

func (b *Ballast) standIn(lines int) *model.Frozen {
	lines = min(lines, model.MaxEntries)
	return &model.Frozen{Wiring: &model.Wiring{Lines: make([]grid.Branch, lines)}, LineRatings: make([]model.Rating, lines)}
}

func (b *Ballast) forReplica() []message.Message {
	round := b.heaviest(mostSums, func(n int) message.Message { return b.round(0, n) }).(*signed.Round)
	round.Sign(b.Secret)
	forged := &signed.Outcome{Head: &dispatch.Head{Roster: b.Roster.Hash, Interval: b.Interval, Previous: b.Previous}, Voters: b.Roster.Hash}
	forged.Parts = slices.Repeat(b.widestPart(), len(b.Roster.Agents))
	batch := func(number uint64) message.Message {
		distinct := *forged
		distinct.Ballot.Round = 3*b.made + number
		return b.heaviest(limits.FetchRecords, func(n int) message.Message {
			return &message.Records{Outcomes: slices.Repeat([]*signed.Outcome{&distinct}, n)}
		})
	}
	return []message.Message{
		batch(0), batch(1), batch(2), // the first is checked, and the others would wait behind it
		round,
		b.accusation(func(*signed.Round) signed.Objects { return signed.Objects{} }),
		b.heaviest(mostSums, func(n int) message.Message { return &signed.Objects{StandIns: []*model.Frozen{b.standIn(n)}} }),
		b.heaviest(pool.MaxAgents, func(n int) message.Message { return &dispatch.Body{Parts: b.parts(n)} }),
		b.heaviest(pool.MaxAgents, func(n int) message.Message {
			return &message.Records{Outcomes: []*signed.Outcome{{Head: new(dispatch.Head), Parts: b.parts(n)}}}
		}),
		b.heaviest(pool.MaxAgents, b.amendments),
	}
}

// accusation is the heaviest proof that the replica can bring against itself.
func (b *Ballast) accusation(objects func(*signed.Round) signed.Objects) *signed.Proof {
	b.made++
	proof := b.heaviest(mostSums, func(n int) message.Message {
		round := b.round(0, n)
		m := objects(round)
		return signed.ProveMiscomputation(*round, m)
	}).(*signed.Proof)
	proof.Round.Sign(b.Secret)
	return proof
}

// Confession is such a proof that holds, and that every replica must therefore keep.
func (b *Ballast) Confession() *signed.Proof {
	return b.accusation(func(round *signed.Round) (m signed.Objects) {
		for i := range round.Inputs {
			s := &model.EmptyStandIn(b.Roster.Region(i)).Frozen
			round.Inputs[i] = signed.Input{Absent: true, Digest: dispatch.StandInDigest(s)}
			m.StandIns = append(m.StandIns, s)
		}
		return m
	})
}

func (b *Ballast) forAgent(region int) []message.Message {
	index, _ := b.Roster.Index(region)
	round := b.heaviest(mostSums, func(n int) message.Message { return b.round(index, n) }).(*signed.Round)
	round.Sign(b.Secret)
	return []message.Message{
		round.Updates()(index),
		b.heaviest(mostSums, func(n int) message.Message { return &dispatch.AuditReply{Held: &dispatch.Held{StandIn: *b.standIn(n)}} }),
		b.heaviest(pool.MaxAgents, func(n int) message.Message {
			return &message.Decision{Latest: &signed.Outcome{Head: new(dispatch.Head), Parts: b.parts(n)}}
		}),
		b.heaviest(pool.MaxAgents, b.amendments),
	}
}

// ofAgent has a new equivalent in which every bus is on the boundary, and three reports that name
// it: an opening, the answer to a round that never was, and one for a later interval.
func (b *Ballast) ofAgent() []message.Message {
	t := &b.Roster.Member(b.From).Territory
	var links []sparse.Edge
	linked := min(len(t.Buses), len(t.Ties)+16) // as many as the bounds allow
	for from := range linked {
		for to := from + 1; to < linked; to++ {
			links = append(links, sparse.Edge{From: from, To: to, Weight: float64(b.made)})
		}
	}
	e := b.heaviest(len(links), func(n int) message.Message {
		// The last links have the largest numbers, so the first step is not underestimated.
		return &signed.Equivalent{Network: model.Equivalent{Region: b.From.ID, Buses: t.Buses, Ties: b.Region.Ties, Links: links[len(links)-n:]}}
	}).(*signed.Equivalent)
	if b.opening == nil {
		_, b.opening, _ = region.New().Open(b.Region)
	}
	list := []message.Message{e}
	for _, place := range []struct{ interval, round uint64 }{{b.Interval, 0}, {b.Interval, 1000 + b.made}, {b.Interval + 1000, 0}} {
		rep := b.heaviest(len(t.Buses)+len(t.Lines), func(rows int) message.Message { return b.report(e, rows) }).(*signed.Report)
		if rep.Interval, rep.Round = place.interval, place.round; rep.Round > 0 {
			rep.Values.Residuals = new(model.Residuals)
		}
		rep.Sign(b.Secret)
		list = append(list, rep)
	}
	return append(list,
		b.heaviest(mostSums, func(n int) message.Message { return &message.Piece{StandIn: *b.standIn(n)} }),
		b.heaviest(pool.MaxAgents, b.amendments))
}

// report monitors every line, and has so many rows of slopes.
func (b *Ballast) report(e *signed.Equivalent, rows int) *signed.Report {
	t := &b.Roster.Member(b.From).Territory
	zeros := make([]float64, len(t.Buses)+len(t.Lines))
	rep := &signed.Report{Roster: b.Roster.Hash, Region: b.From.ID, Incarnation: b.made, Equivalent: e.Digest(), Values: model.Report{BaseMW: zeros, SlopeScale: b.opening.SlopeScale}}
	for _, line := range t.Lines {
		rep.Values.Monitored = append(rep.Values.Monitored, model.Limit{Branch: line, LowMW: -1, HighMW: 1})
	}
	for row := range rows {
		rep.Values.Slopes = append(rep.Values.Slopes, zeros[row:])
	}
	return rep
}
