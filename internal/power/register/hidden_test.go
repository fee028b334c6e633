package register_test

import (
	"flag"
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/modeltest"
)

var (
	seeds     = flag.Int("seeds", 0, "how many years of weekly models to play in each style")
	firstSeed = flag.Int("first-seed", 1, "the first of those")
)

// Each operator sees only its own part of a shuffled export. Whatever it is not asked, it must get right by itself.
func TestEveryPieceKeepsItsNumberAndDirectionThroughAYearOfHiddenChanges(t *testing.T) {
	for _, style := range modeltest.Styles {
		t.Run(string(style), func(t *testing.T) {
			t.Parallel()
			asked, changed := 0, 0
			for seed := *firstSeed; seed < *firstSeed+max(*seeds, longtest.Choose(2, 25)); seed++ {
				p := modeltest.Found(modeltest.New(uint64(seed), style, 24, 3))
				for week := 1; week <= 52; week++ {
					made := p.Change(1 + week%8)
					changed += len(made)
					if err := p.Recut(uint64(100 * week)); err != nil {
						t.Errorf("seed %d, week %d, after %q: %v", seed, week, made, err)
						break
					}
				}
				asked += p.Asked
			}
			t.Logf("%d questions for %d changes", asked, changed)
		})
	}
}

func TestAShuffledExportOfTheSameGridAsksOnlyHowFeedsPointToIt(t *testing.T) {
	for _, style := range modeltest.Styles {
		p := modeltest.Found(modeltest.New(1, style, 600, 3))
		for week := range uint64(3) {
			if err := p.Recut(week + 1); err != nil {
				t.Fatal(style, err)
			}
		}
		if want := map[bool]int{false: 3}[style == modeltest.Raw]; p.Asked != want {
			t.Errorf("%s: %d questions, and not %d", style, p.Asked, want)
		}
	}
}

func BenchmarkMatch(b *testing.B) {
	for _, style := range modeltest.Styles {
		b.Run(fmt.Sprint(style, "-70000"), func(b *testing.B) {
			p := modeltest.Found(modeltest.New(1, style, 70_000, 1))
			old := p.Files[0]
			p.Change(100)
			p.Export = p.World.Export()
			o := p.Options(old, 1)
			if _, err := p.Match(old, p.Export.Regions[0], o); err != nil {
				b.Fatal(err)
			}
			asked := p.Asked
			for b.Loop() {
				if _, err := p.Match(old, p.Export.Regions[0], o); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(asked), "questions")
			if err := p.Recut(1); err != nil {
				b.Fatal(err)
			}
		})
	}
}
