package admm

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/secure"
	"tieline.dev/tieline/internal/power/sparse"
)

// A witness that refuses a round for its pairs tries to prove that the leader lied: see secure.Evidence.

// maxSuspects bounds the pairs that it tries that with.
const maxSuspects = 8

// suspect notes a pair that a check has found wrong. Those that are further off come first.
type suspect struct {
	secure.Name
	regions [2]int // as the round states them; zero if it does not
	off     float64
}

// Suspicions returns the evidence on the pairs for which the last Check or CheckSecure failed.
func (s *Solver) Suspicions() (list []*secure.Evidence) {
	slices.SortStableFunc(s.suspects, func(a, b suspect) int { return cmp.Compare(b.off, a.off) })
	for _, x := range s.suspects[:min(len(s.suspects), maxSuspects)] {
		e := s.Evidence(x.Name)
		if x.regions != [2]int{} {
			e.Regions = x.regions
		}
		list = append(list, e)
	}
	s.suspects = nil
	return list
}

// Evidence prepares that of any pair, on the network of the last solve or check.
func (s *Solver) Evidence(n secure.Name) *secure.Evidence { return s.screener.Evidence(n) }

// newCase lays out some inputs for a proof about a pair. Those of the evidence's regions must have their
// sheets. It returns nil if the inputs would have kept an honest leader from screening.
func newCase(in []Input, contingencies grid.Contingencies, e *secure.Evidence) *secure.Case {
	n, err := newNetwork(in)
	if err != nil || !contingencies.On() {
		return nil
	}
	c, ratesMW := &secure.Case{Evidence: e, Equivalents: secureEquivalents(n.equivalents), Contingencies: contingencies}, n.tieRatesMW(in)
	for k, region := range e.Regions {
		i, ok := slices.BinarySearchFunc(in, region, func(x Input, id int) int { return x.Region - id })
		if ok {
			c.Views[k], ok = in[i].view()
		}
		if !ok {
			return nil
		}
		c.Views[k].TieRateMW = ratesMW
	}
	return c
}

func flawOf(what string) *Flaw {
	if what == "" {
		return nil
	}
	return &Flaw{What: what}
}

// DisprovePair returns what is wrong with one pair of an ordinary update, or nil if an honest leader could
// have issued that. It solves nothing.
func DisprovePair(in []Input, contingencies grid.Contingencies, u *Update, e *secure.Evidence) *Flaw {
	c := newCase(in, contingencies, e)
	if c == nil || len(u.Slices) == 0 || u.Slices[0].Disclose || secure.ValidatePairs(u.Pairs) != nil {
		return nil
	}
	return flawOf(c.Misstated(u.Pairs))
}

// DisproveSecure returns how a dispatch breaks one pair, or nil if an honest leader could have missed that. The
// inputs of the evidence's regions must be their stand-ins in that dispatch. It solves nothing.
func DisproveSecure(in []Input, contingencies grid.Contingencies, boundaries []Boundary, e *secure.Evidence) *Flaw {
	c := newCase(in, contingencies, e)
	if c == nil || len(boundaries) != len(in) {
		return nil
	}
	var all Pricing
	angles := make([]sparse.Vector, len(in))
	for i := range boundaries {
		angles[i], all.Sums = boundaries[i].angles(), append(all.Sums, boundaries[i].Sums...)
	}
	return flawOf(c.Broken(angles, all.give(boundaries[0].SlackMW)))
}
