package contingency_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/wire"
)

// newStrip has one long region, the first, between two rows of small ones.
func newStrip(seed uint64) *lattice {
	const rows, columns, width = 10, 72, 6
	return newLatticeOf(seed, rows, columns, func(row, column int) int {
		switch {
		case row < 2:
			return 2 + column/width
		case row >= rows-2:
			return 2 + (columns+column)/width
		}
		return 1
	})
}

// briefed guards against every single outage too. It rates the branches, each with so much more room, and returns the briefs.
func (g *lattice) briefed(t *testing.T, c *contingency.Screener, roomMW float64) (snapshot, *contingency.Flow, []*contingency.Brief) {
	g.under.All = true
	s := g.snapshot(t)
	g.rate(s, s.flowIn(t, new(contingency.Screener), g.under))
	for id := range g.ratesMW {
		g.ratesMW[id] += roomMW
	}
	for _, v := range s.views {
		for i := range v.RatesMW {
			v.RatesMW[i] += roomMW
		}
	}
	f := s.flowIn(t, c, g.under)
	if g.sided {
		c.Skeleton().GiveSides()
	}
	briefs, err := f.Briefs(f.Grades(), make([][]contingency.Priced, len(s.views)))
	if err != nil {
		t.Fatal(err)
	}
	return s, f, briefs
}

func TestAWideRegionsNeighboursAreSentTheTermsOfOnlyItsNearOutages(t *testing.T) {
	t.Parallel()
	g, c := newStrip(0), new(contingency.Screener)
	s, _, briefs := g.briefed(t, c, 5)
	arrived, err := g.deliver(briefs)
	if err != nil {
		t.Fatal(err)
	}
	bytes, wholeBytes := 0, 0
	for i, b := range arrived[1:] {
		if _, err := c.Skeleton().Patch(i+1, &s.views[i+1], g.under).Open(s.standing(c, i+1), b); err != nil {
			t.Fatal(err)
		}
		bytes += wire.Measure(b).Bytes
		for _, e := range b.Excerpts {
			sheet := s.views[e.Index].Sheet
			wholeBytes += len(e.Outages) * wire.Measure(&sheet[len(sheet)/2]).Bytes
		}
	}
	if 2*bytes > wholeBytes {
		t.Errorf("the briefs take %d bytes, and the lines of the outages that they list only %d", bytes, wholeBytes)
	}
}

func TestNoSidesHideANamedPairWhateverAReplicaHasKept(t *testing.T) {
	for seed := range longtest.Choose[uint64](2, 12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g, kept := newLattice(3*seed), new(contingency.Screener)
			g.sided = true
			for step := range longtest.Choose(2, 20) {
				g.switchSome(step % 4)
				if _, _, err := g.play(t, kept); err != nil {
					t.Fatalf("step %d: %v", step, err)
				}
			}
		})
	}
}

// The replicas fold one entry more, which leaves the brief true to the dispatch.
func TestAReaderTakesNoFoldedEntryThatOverloadsIt(t *testing.T) {
	for seed := range longtest.Choose[uint64](1, 8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g, c := newLattice(3+seed), new(contingency.Screener)
			g.sided = true
			s, f, briefs := g.briefed(t, c, 0.1)
			caught := map[bool]int{} // by whether the entry is a single outage
			for i := 0; i < len(briefs); i += longtest.Choose(6, 1) {
				patch := c.Skeleton().Patch(i, &s.views[i], g.under)
				f.EachFolding(i, briefs[i], func(told *contingency.Brief, overMW float64) {
					const signedMW = 4e-4
					if overMW <= signedMW {
						return
					}
					_, err := patch.Open(s.standing(c, i), pooltest.Copy(told))
					if err == nil || !strings.Contains(err.Error(), "that matter here are") {
						t.Fatalf("region %d, which would be %g MW over: %v", i+1, overMW, err)
					}
					caught[strings.HasSuffix(err.Error(), "folded")]++
				})
			}
			if caught[true] < 5 || caught[false] < 5 {
				t.Errorf("too few entries overload anything: %v", caught)
			}
		})
	}
}

func TestASecureDispatchPassesAnAuditOfFoldedOutages(t *testing.T) {
	t.Parallel()
	g, c := newLattice(0), new(contingency.Screener)
	g.sided = true
	s, _, briefs := g.briefed(t, c, 100) // enough for every outage
	folded := 0
	for i, b := range briefs {
		standing := s.standing(c, i)
		standing.Elsewhere = true
		a, err := c.Skeleton().Patch(i, &s.views[i], g.under).Open(standing, pooltest.Copy(b))
		if err == nil {
			err = a.Check(1)
		}
		if err != nil {
			t.Errorf("region %d: %v", i+1, err)
		}
		for _, e := range b.Excerpts {
			if slices.ContainsFunc(e.Outages, func(o contingency.Outage) bool { return o.Folded }) {
				folded++
			}
		}
	}
	if folded == 0 {
		t.Error("no outage is folded")
	}
}

func TestAFoldedEntryIsWhatItsRegionHasListed(t *testing.T) {
	t.Parallel()
	g, c := newLattice(0), new(contingency.Screener)
	g.sided = true
	s, _, briefs := g.briefed(t, c, 5)
	lies := map[string]int{}
	for i, b := range briefs {
		patch := c.Skeleton().Patch(i, &s.views[i], g.under)
		tell := func(lie string, spoil func(*contingency.Brief) bool) {
			if told := pooltest.Copy(b); spoil(told) {
				lies[lie]++
				if _, err := patch.Open(s.standing(c, i), told); err == nil || !strings.Contains(err.Error(), "the dispatch") {
					t.Errorf("region %d is told of %s: %v", i+1, lie, err)
				}
			}
		}
		ofOutage := func(spoil func(*contingency.Outage)) func(*contingency.Brief) bool {
			return func(told *contingency.Brief) bool {
				for _, e := range told.Excerpts {
					if at := slices.IndexFunc(e.Outages, func(o contingency.Outage) bool { return o.Folded }); at >= 0 {
						spoil(&e.Outages[at])
						return true
					}
				}
				return false
			}
		}
		tell("smaller sides", ofOutage(func(o *contingency.Outage) { clear(o.Sides) }))
		tell("a lower grade", ofOutage(func(o *contingency.Outage) { o.Grade-- }))
		tell("a named contingency's smaller sides", func(told *contingency.Brief) bool {
			for _, start := range told.Docket.Starts {
				if len(start.Entries) > 0 && len(start.Entries[0].Sides) > 0 {
					clear(start.Entries[0].Sides)
					return true
				}
			}
			return false
		})
	}
	if len(lies) < 3 {
		t.Errorf("only some lies could be told: %v", lies)
	}
}
