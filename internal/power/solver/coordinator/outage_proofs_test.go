package coordinator

import (
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// wantOutageFlaw takes no words for an update that must not be disproved.
func wantOutageFlaw(t *testing.T, p *testPool, in []model.Input, u *model.Update, words string) {
	t.Helper()
	flaw := examine.DisproveOutages(in, p.leader.rules(), u)
	if (flaw == nil) != (words == "") || flaw != nil && !strings.Contains(flaw.What, words) {
		t.Errorf("got %v, want a flaw with %q", flaw, words)
	}
	for hidden := 0; words == "" && hidden < 1<<min(len(in), 4); hidden++ {
		some := slices.Clone(in)
		for i := range some {
			if hidden&(1<<(i%4)) != 0 {
				some[i].Lines, some[i].Wiring = nil, nil
			}
		}
		if flaw := examine.DisproveFactors(some, p.leader.rules(), u); flaw != nil {
			t.Errorf("without the lines of regions %b, %s", hidden, flaw.What)
		}
	}
}

// withPairChanged clears the market on one false pair, so that nothing else is wrong with the update. It may return nil.
func withPairChanged(p *testPool, in []model.Input, u *model.Update, at int, change func(*contingency.Pair)) *model.Update {
	pairs := slices.Clone(u.Pairs)
	pairs[at].Shares = slices.Clone(pairs[at].Shares)
	change(&pairs[at])
	lie, err := SolverUnder(p.leader.rules()).SolveWith(in, pairs)
	if err != nil || lie.Slices[0].Disclose {
		return nil
	}
	return lie
}

func raiseFactors(by float64) func(*contingency.Pair) {
	return func(p *contingency.Pair) {
		p.Factor += by
		for i := range p.Shares {
			p.Shares[i].Factor += by
			p.Factor = contingency.LargestShare(p.Shares)
		}
	}
}

func TestDisprovingOutagesFindsEachLieAboutANamedContingency(t *testing.T) {
	t.Parallel()
	p := newTestPool()
	iv := p.solve(t, towers())
	in, u := iv.inputs[iv.final-1], iv.updates[iv.final-1]
	wantOutageFlaw(t, p, in, u, "")
	type pair = *contingency.Pair
	const misstated = "other factors, or another rating"
	at := slices.IndexFunc(u.Pairs, func(p contingency.Pair) bool { return len(p.Shares) > 1 })
	for _, c := range []struct {
		want   string
		at     int
		change func(pair)
	}{
		{"", at, raiseFactors(1e-12)},
		{misstated, at, raiseFactors(1e-8)},
		{misstated, at, func(p pair) { p.RateMW++ }},
		{misstated, at, func(p pair) { p.Shares[1].Factor /= 2; p.Factor = contingency.LargestShare(p.Shares) }},
		{"not one that its regions signed for", len(u.Pairs) - 1, func(p pair) { p.Line, p.Metered = 999, false }},
	} {
		wantOutageFlaw(t, p, in, withPairChanged(p, in, u, c.at, c.change), c.want)
	}
	for _, change := range []func(*model.Slice){
		func(s *model.Slice) { s.Named.Checked++ },
		func(s *model.Slice) { s.Held.Checked++ },
		func(s *model.Slice) { s.Elsewhere = !s.Elsewhere },
	} {
		lie := &model.Update{Slices: slices.Clone(u.Slices), Pairs: u.Pairs, FineMultipliers: u.FineMultipliers}
		change(&lie.Slices[0])
		wantOutageFlaw(t, p, in, lie, "told of other outages")
	}
}

func TestAFalseFactorOfABreakerOrOnABridgeIsProvedAndNoTrueOne(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	breakers, bridges := 0, 0
	for seed := range longtest.Choose(12, 96) {
		data, _ := withBreakers(seed, 0)
		named, stiff := gridtest.RandomNamed(data, uint64(seed)), map[int]bool{}
		for _, r := range priced(data) {
			secured([]*grid.Region{r}, uint64(seed), 0, 2000)
			r.Contingencies = grid.Contingencies{All: true, Named: named}
			for _, l := range r.Lines {
				stiff[l.ID] = sparse.Stiff(l.MWPerRad)
			}
		}
		p := newTestPool()
		p.unjudged, p.leader.Overdue, p.witness.Overdue = true, seed%4 == 3, seed%4 == 3
		iv := p.solve(t, data)
		for round, u := range iv.updates {
			wantOutageFlaw(t, p, iv.inputs[round], u, "")
		}
		in, u := iv.inputs[iv.final-1], iv.updates[iv.final-1]
		for at, pair := range u.Pairs {
			ofBreaker, onBridge := stiff[pair.Outage], pair.Factor == 0 && !grid.IsNamed(pair.Outage)
			if !ofBreaker && !onBridge {
				continue
			}
			if lie := withPairChanged(p, in, u, at, raiseFactors(1e-6)); lie != nil {
				wantOutageFlaw(t, p, in, lie, "other factors")
				if ofBreaker {
					breakers++
				} else {
					bridges++
				}
			}
		}
	}
	if breakers == 0 || bridges == 0 {
		t.Errorf("%d lies were about breakers, and %d about bridges", breakers, bridges)
	}
}

func TestDisprovingOutagesFindsACentralSolveThatIgnoresANamedContingency(t *testing.T) {
	t.Parallel()
	p := overduePool()
	iv := p.solve(t, towers())
	for round, u := range iv.updates {
		wantOutageFlaw(t, p, iv.inputs[round], u, "")
	}
	in, rules := iv.inputs[iv.final-1], p.leader.rules()
	rules.Contingencies.Named = slices.Clone(rules.Contingencies.Named)
	rules.Contingencies.Named[0].Branches = rules.Contingencies.Named[0].Branches[:1]
	lie, err := SolverUnder(rules).Solve(in)
	if err != nil {
		t.Fatal(err)
	}
	if flaw := examine.Disprove(in, rules.Penalties, lie); flaw != nil {
		t.Fatalf("more is wrong than its pairs: %v", flaw)
	}
	wantOutageFlaw(t, p, in, lie, "named contingency 1")
}
