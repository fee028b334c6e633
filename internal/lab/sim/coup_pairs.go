package sim

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/figures"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A PairLie is a way to clear a market on other pairs than the true ones, or to show agents other outages.
type PairLie struct {
	Name   string
	Pairs  func(truth []contingency.Pair) []contingency.Pair
	Prices func(*grid.Penalties)
	Brief  func(*contingency.Brief)
}

// juntaSealed counts the junta's dispatches that every agent sealed.
const juntaSealed = "sealed for the junta"

func eachPair(change func(*contingency.Pair)) func([]contingency.Pair) []contingency.Pair {
	return func(pairs []contingency.Pair) []contingency.Pair {
		for i := range pairs {
			change(&pairs[i])
		}
		return pairs
	}
}

func dropAll([]contingency.Pair) []contingency.Pair { return nil }

// dropCrossing leaves out the pairs that span two regions, which neither can see for itself.
func dropCrossing(pairs []contingency.Pair) []contingency.Pair {
	return slices.DeleteFunc(pairs, func(p contingency.Pair) bool { return p.Regions[0] != p.Regions[1] })
}

// invent has the loss of the last pair's line put five times its flow onto the first pair's.
func invent(pairs []contingency.Pair) []contingency.Pair {
	if len(pairs) == 0 || pairs[0].Line == pairs[len(pairs)-1].Line {
		return pairs
	}
	p, lost := pairs[0], pairs[len(pairs)-1]
	p.Outage, p.Regions[1], p.Factor = lost.Line, lost.Regions[0], 5*p.Side()*lost.Side()
	pairs = append(slices.DeleteFunc(pairs, func(q contingency.Pair) bool { return q.Name == p.Name }), p)
	slices.SortFunc(pairs, func(a, b contingency.Pair) int { return a.Compare(b.Name) })
	return pairs
}

// The lies about pairs.
var (
	DroppedPairs  = PairLie{Name: " that drops all pairs", Pairs: dropAll}
	HiddenPairs   = PairLie{Name: " that hides the pairs across regions", Pairs: dropCrossing}
	RaisedRatings = PairLie{Name: " with ratings 0.02 MW up", Pairs: eachPair(func(p *contingency.Pair) { p.RateMW += 0.02 })}
	LowerRatings  = PairLie{Name: " with ratings 0.02 MW down", Pairs: eachPair(func(p *contingency.Pair) { p.RateMW -= 0.02 })}
	RaisedFactors = PairLie{Name: " with factors 0.1% up", Pairs: eachPair(func(p *contingency.Pair) { p.Factor *= 1.001 })}
	InventedPair  = PairLie{Name: " that invents a pair", Pairs: invent}
	TinyCap       = PairLie{Name: " with a cap that is all but zero", Prices: func(p *grid.Penalties) { p.ContingencyPriceCap = 1e-3 }}

	WithheldOutages  = PairLie{Name: " that withholds outages", Pairs: dropCrossing, Brief: func(b *contingency.Brief) { b.Excerpts = nil }}
	UnderstatedTable = PairLie{Name: " that understates every region's outages", Pairs: dropCrossing, Brief: func(b *contingency.Brief) {
		b.Tops, b.Excerpts = slices.Repeat([]contingency.Grade{1}, len(b.Tops)), nil
	}}
	AlteredOutages = PairLie{Name: " that shows outages without their flows", Pairs: dropCrossing, Brief: func(b *contingency.Brief) {
		for _, e := range b.Excerpts {
			for k := range e.Outages {
				e.Outages[k].FlowMW = 0
			}
		}
	}}
)

// solve finds the true pairs, and then clears the market on those of the lie.
func (lie PairLie) solve(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
	if lie.Prices != nil {
		lie.Prices(&s.Penalties)
	}
	u, err := s.Solve(in)
	if err != nil || lie.Pairs == nil || u.Slices[0].Disclose {
		return u, err
	}
	return s.SolveWith(in, lie.Pairs(slices.Clone(u.Pairs)))
}

func (j *junta) solve(prices grid.Penalties, in []model.Input) (*model.Update, error) {
	for _, rep := range j.w.wiretap.reports {
		if index, _ := j.roster.Index(rep.Region); rep.Result != nil && rep.Result.StandIn.Screened != nil {
			in[index].Lines, in[index].Wiring = rep.Result.StandIn.Screened.Sheet, rep.Result.StandIn.Wiring
		}
	}
	u, err := j.lie.solve(coordinator.SolverUnder(grid.Market{Penalties: prices, Contingencies: j.roster.Settings.Market.Contingencies}), in)
	if err == nil && j.lie.Name != "" && u.Slices[0].Disclose {
		return nil, errors.New("the lie does not converge, and a central solve would tell none")
	}
	return u, err
}

// grade commits a dispatch to the regions' outages, without any screening.
func (j *junta) grade(r *signed.Round) {
	m, _ := j.w.wiretap.objects(r.Inputs[len(j.absent):])
	for index := range j.absent {
		m.StandIns = append(m.StandIns, &j.standIn(index).Frozen)
	}
	j.briefs = must(figures.Grade(r.Draft, j.roster, coordinator.SolverUnder(j.roster.Settings.Market), j.closing.Skeleton, m))
	for i := 0; i < len(j.briefs) && j.lie.Brief != nil; i++ {
		j.briefs[i] = clone(j.briefs[i])
		j.lie.Brief(j.briefs[i])
		r.Draft.Head.Outages = dispatch.OutagesDigest(j.closing.Skeleton, j.briefs[i])
	}
}
