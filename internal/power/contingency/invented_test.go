package contingency_test

import (
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
)

// towerWithOneCircuitOut gives a lattice one named contingency, in its first region. It returns the circuit that is out of service.
func towerWithOneCircuitOut(t *testing.T) (g *lattice, s snapshot, out int) {
	g = newLattice(0)
	for range 2 {
		twin := g.Branches[0]
		twin.ID = len(g.Branches) + 1
		g.Branches = append(g.Branches, twin)
	}
	out = len(g.Branches)
	g.Branches[out-1].InService = false
	g.under.Named = []grid.NamedContingency{{Branches: []int{1, out}}}
	s, g.tight = g.snapshot(t), true
	g.rate(s, s.flowIn(t, new(contingency.Screener), g.under))
	return g, s, out
}

func (s snapshot) briefs(t *testing.T, f *contingency.Flow) []*contingency.Brief {
	briefs, err := f.Briefs(f.Grades(), make([][]contingency.Priced, len(s.views)))
	if err != nil {
		t.Fatal(err)
	}
	return briefs
}

// auditAsAgents returns the pairs that each region looks at.
func (s snapshot) auditAsAgents(g *lattice, c *contingency.Screener, briefs []*contingency.Brief) ([]map[contingency.Name]float64, error) {
	seen, _, err := s.audit(c, func(i int) *contingency.Patch { return c.Skeleton().Patch(i, &s.views[i], g.under) }, briefs)
	return seen, err
}

// The invented part would have the contingency skipped, though it overloads the tower's neighbour.
func TestReplicasThatAllLieCannotInventAPartForABranchThatIsOut(t *testing.T) {
	t.Parallel()
	const far = regionCount - 1
	g, s, out := towerWithOneCircuitOut(t)
	c := new(contingency.Screener)
	seen, err := s.auditAsAgents(g, c, s.briefs(t, s.flowIn(t, c, g.under)))
	if err != nil || len(seen[0]) == 0 {
		t.Fatalf("with true dockets the region sees %v: %v", seen, err)
	}
	for want, coverUp := range map[string]func(*contingency.Docket){
		"are miscounted": func(*contingency.Docket) {},
		"do not add up":  func(d *contingency.Docket) { d.Census.Held[far] = 0 },
		"other members than are in service": func(d *contingency.Docket) {
			d.Census.Held[far], d.Census.Gaps = 0, []contingency.Gap{{Number: 1, Members: 1}}
		},
	} {
		f := s.flowIn(t, c, g.under)
		c.InventPart(1, far, out)
		briefs := s.briefs(t, f)
		briefs[far].Docket.Unshare(1)
		for _, b := range briefs {
			coverUp(b.Docket)
		}
		if _, err := s.auditAsAgents(g, c, briefs); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error about %q, got %v", want, err)
		}
		c = new(contingency.Screener)
	}
}

// Its reader would take a price for a limit that does not exist.
func TestReplicasThatAllLieCannotHideAFalseAccountInAnEmptyList(t *testing.T) {
	t.Parallel()
	g, c := newLattice(0), new(contingency.Screener)
	g.under.Named = slices.DeleteFunc(g.under.Named, func(n grid.NamedContingency) bool { return len(n.Gens) > 0 })
	s := g.snapshot(t)
	f := s.flowIn(t, c, g.under)
	briefs := s.briefs(t, f)
	const far = regionCount - 1
	hidden := 0 // a guarded contingency of which the far region is shown nothing
	f.EachNamedPair(func(_ int, pair contingency.Name, _, _ float64) {
		_, number := grid.SplitOutage(pair.Outage)
		if region := g.regionOf[g.Branches[g.under.Named[number-1].Branches[0]-1].From]; region == regionCount/2 {
			hidden = number
		}
	})
	f.InventAccount(briefs, hidden, far)
	if _, err := s.auditAsAgents(g, c, briefs); err == nil || !strings.Contains(err.Error(), "not shown as the dispatch has it") {
		t.Errorf("the audits give %v", err)
	}
}
