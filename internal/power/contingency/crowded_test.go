package contingency_test

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model/interior"
)

// eachSmallRegion cuts nasty grids into twelve regions. It shows each with its skeleton, and with the same crowded.
func eachSmallRegion(t *testing.T, do func(seed uint64, in *contingency.Inside, usual, crowded *contingency.Skeleton)) {
	for seed := range nastySeeds() {
		c, _ := nastyGrid(seed, 300)
		regionOf := map[int]int{}
		for _, b := range c.Buses {
			regionOf[b.ID] = 1 + (b.ID-1)/25
		}
		var equivalents []contingency.Equivalent
		var insides []*contingency.Inside
		for _, r := range c.Split(regionOf) {
			n := sure(interior.New(r))(t)
			equivalents = append(equivalents, n.Equivalent.ForScreening())
			insides = append(insides, contingency.NewInside(n.Equivalent.ForScreening(), n.Lines, grid.Contingencies{All: true}, n))
		}
		usual, crowded := sure(contingency.NewSkeleton(equivalents))(t), sure(contingency.NewSkeleton(equivalents))(t)
		crowded.Crowd()
		for _, in := range insides {
			do(seed, in, usual, crowded)
		}
	}
}

func sure[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func TestEveryReachIsThatOfAPlainSolve(t *testing.T) {
	eachSmallRegion(t, func(seed uint64, in *contingency.Inside, usual, _ *contingency.Skeleton) {
		kept, solved := sure(in.Survey(usual))(t).Reaches()
		if !slices.EqualFunc(kept, solved, func(a, b float32) bool { return math.Abs(float64(a-b)) <= 1e-9+1e-6*float64(b) }) {
			t.Fatalf("seed %d: %v, and not %v", seed, kept, solved)
		}
	})
}

func TestASurveyAmongThousandsOfRegionsFindsTheSameFactors(t *testing.T) {
	eachSmallRegion(t, func(seed uint64, in *contingency.Inside, usual, crowded *contingency.Skeleton) {
		v, want := sure(in.Survey(crowded))(t), sure(in.Survey(usual))(t)
		near := func(a, b float64) bool { return math.Abs(a-b) <= 1e-8*(1+math.Abs(b)) }
		if v.Count(nil) != want.Count(nil) || !slices.EqualFunc(slices.Concat(v.EveryFactor()...), slices.Concat(want.EveryFactor()...), near) {
			t.Errorf("seed %d: they differ, and count %v and %v", seed, v.Count(nil), want.Count(nil))
		}
	})
}

// A central solve surveys every region, so work on the whole skeleton would grow with the square of the pool.
func TestACopysSurveyHasItsAgentsBitsWithoutWorkOnTheWholeSkeleton(t *testing.T) {
	eachSmallRegion(t, func(seed uint64, in *contingency.Inside, usual, crowded *contingency.Skeleton) {
		for _, s := range []*contingency.Skeleton{usual, crowded} {
			own, want := sure(in.SurveyOwn(s))(t), sure(in.Survey(s))(t)
			if own.Count(nil) != want.Count(nil) || !reflect.DeepEqual(own.EveryFactor(), want.EveryFactor()) {
				t.Errorf("seed %d: they differ, and count %v and %v", seed, own.Count(nil), want.Count(nil))
			}
			if plainLines := seed&7 == 0; plainLines && own.SolvesOnWhole() > 0 {
				t.Errorf("seed %d: it has solved for %d branches", seed, own.SolvesOnWhole())
			}
		}
	})
}

func TestPassingOverFaintReachesHidesNoHarm(t *testing.T) {
	eachSmallRegion(t, func(seed uint64, in *contingency.Inside, usual, _ *contingency.Skeleton) {
		v := sure(in.Survey(usual))(t)
		for g := contingency.Grade(1); g < 200; g += 3 {
			if got, want := v.Harmful(1, g, g), v.Harmful(1, g, math.MaxUint8); !slices.Equal(got, want) {
				t.Fatalf("seed %d, grade %d: it fears %v, and not %v", seed, g, got, want)
			}
		}
	})
	for i, b := range []contingency.Brief{
		{Tops: []byte{1, 9}},
		{Tops: []byte{1}, Excerpts: []contingency.Excerpt{{Rest: contingency.Tail{Grade: 9}}}},
		{Tops: []byte{1}, Docket: &contingency.Docket{Tops: []byte{9, math.MaxUint8}}},
		{Tops: []byte{1}, Docket: &contingency.Docket{Starts: []contingency.Start{{Rest: contingency.Tail{Grade: 9}}}}},
		{Tops: []byte{1}, Docket: &contingency.Docket{Starts: []contingency.Start{{Entries: []contingency.Entry{{Grade: 9}}}}}},
	} {
		if b.Top() != 9 {
			t.Errorf("brief %d has the top grade %d", i, b.Top())
		}
	}
}
