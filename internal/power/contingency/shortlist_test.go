package contingency_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
)

// takeBack moves most lines by next to nothing, and a few by up to some MW. It returns the published local flows.
func (g *lattice) takeBack(s snapshot) (publishedMW [][]float64) {
	backMW := map[int]float64{}
	for _, b := range g.Branches {
		backMW[b.ID] = 1e-6 * g.NormFloat64()
		if g.IntN(6) == 0 {
			backMW[b.ID] = 3 * g.NormFloat64()
		}
	}
	for i := range s.views {
		v, mw := &s.views[i], slices.Clone(s.localMW[i])
		v.FixedBackMW = func(line int) float64 { return backMW[line] }
		for k, l := range v.Sheet {
			v.BackMW, mw[k] = append(v.BackMW, backMW[l.Branch]), mw[k]+backMW[l.Branch]
		}
		publishedMW = append(publishedMW, mw)
	}
	return publishedMW
}

// Every branch just holds at the scheduled flows. The replica has screened only those, or only flows that were quite different.
func TestNoShortlistHidesAPairThatTheTakeBackOverloads(t *testing.T) {
	for seed := range longtest.Choose[uint64](4, 16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g, c := newLattice(seed), new(contingency.Screener)
			s := g.snapshot(t)
			for line, worstMW := range g.rate(s, s.flowIn(t, c, g.under)) {
				g.ratesMW[line] = worstMW + math.Pow(10, 3*g.Float64()-2)
			}
			g.keepsRatings = true
			g.rate(s, s.flowIn(t, c, g.under))
			publishedMW := g.takeBack(s)
			f := s.flowIn(t, c, g.under)
			if seed%4 == 3 {
				c.Flow(s.angles, g.snapshot(t).localMW, noGive).Screen()
			} else {
				f.Screen()
			}
			f.TakeBack(s.angles)
			briefs, err := f.Briefs(f.Grades(), make([][]contingency.Priced, len(s.views)))
			if err != nil {
				t.Fatal(err)
			}
			truth := c.Flow(s.angles, publishedMW, noGive)
			truth.Published = true
			asAgent := func(i int) *contingency.Patch { return c.Skeleton().Patch(i, &s.views[i], g.under) }
			for _, patch := range []func(int) *contingency.Patch{c.Patch, asAgent} {
				seen, _, err := s.audit(c, patch, briefs)
				if err != nil {
					t.Fatal(err)
				}
				g.checkOverloadsSeen(t, truth, seen)
				for i, b := range briefs {
					briefs[i] = pooltest.Copy(b)
				}
			}
		})
	}
}

func (g *lattice) checkOverloadsSeen(t *testing.T, truth *contingency.Flow, seen []map[contingency.Name]float64) {
	over := 0
	truth.EachNamedPair(func(i int, pair contingency.Name, beforeMW, afterMW float64) {
		limitMW := g.ratesMW[pair.Line] + contingency.RoundedMW
		if math.Abs(afterMW) <= limitMW || afterMW == beforeMW { // of those that leave a line alone, any one stands for all
			return
		}
		over++
		if _, visited := seen[i][pair]; !visited {
			t.Errorf("region %d passes over %+v, which carries %g MW of %g", i+1, pair, afterMW, limitMW)
		}
	})
	if over < 20 {
		t.Errorf("only %d pairs are over", over)
	}
}

// No branch has a rating, so a bound could rule out every contingency. This is R31.
func TestOnlyItsNeighboursAreShownTheOpeningOfATieThatIsABreaker(t *testing.T) {
	if openbug.Expect(t, `the far corner is shown \d+ of \d+`) {
		return
	}
	g, c := newLattice(0), new(contingency.Screener)
	g.under.Named = nil
	for i, b := range g.Branches {
		from, to := g.regionOf[b.From], g.regionOf[b.To]
		if from != to && max(from, to) <= regionCount/2 && max(b.From, b.To) <= latticeSide*latticeSide {
			g.Branches[i].ReactancePU, g.under.Named = 0, append(g.under.Named, grid.NamedContingency{Branches: []int{b.ID}})
		}
	}
	s := g.snapshot(t)
	f := s.flowIn(t, c, g.under)
	briefs, err := f.Briefs(f.Grades(), make([][]contingency.Priced, len(s.views)))
	if err != nil {
		t.Fatal(err)
	}
	const far = regionCount - 1
	a, err := c.Skeleton().Patch(far, &s.views[far], g.under).Open(s.standing(c, far), briefs[far])
	if err != nil {
		t.Fatal(err)
	}
	if a.NamedShown() > contingency.NamedListsPerRegion { // it is shown one of each kind in any case
		t.Errorf("the far corner is shown %d of %d", a.NamedShown(), len(g.under.Named))
	}
}
