package contingency

import "testing"

// nearTheFirstSide is a sifter of the second region's list, for a branch with 10 MW of room that only the first of two sides moves.
func nearTheFirstSide() *sifter {
	p := &Patch{skeleton: &Skeleton{regions: make([]Equivalent, 2), sidings: []siding{{}, {count: 2}}}}
	var d dread
	d.addPeril(peril{fear: 0.1, upMW: 10, downMW: 10})
	s := p.sifter(d, 1, branchesOnly, signedMargin)
	s.levels, s.strays = []float64{0}, [][]float64{{1, 0}}
	return s
}

func TestSidesClearOnlyWhatComesOutElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		strengthMW float64
		sides      Sides
		clears     bool
	}{
		"far":                          {100, Sides{1, 254}, true},
		"near":                         {100, Sides{254, 1}, false},
		"near, but too weak to matter": {8, Sides{254, 1}, true},
		"with a side left out":         {100, Sides{1}, false},
		"with no sides":                {100, nil, false},
	} {
		if got := nearTheFirstSide().clears(gradeOf(c.strengthMW), c.sides); got != c.clears {
			t.Errorf("an entry that is %s is cleared: %t", name, got)
		}
	}
}

func TestFoldingExcusesNoListFromBeingShownFarEnough(t *testing.T) {
	s, strong, weak := nearTheFirstSide(), gradeOf(100), gradeOf(8)
	for name, c := range map[string]struct {
		starts []Start
		clears bool
	}{
		"with a weak entry that has no sides": {[]Start{{List: 1, Entries: []Entry{{Grade: weak}}, Rest: Tail{Grade: weak}}}, true},
		"with a strong rest":                  {[]Start{{List: 1, Rest: Tail{Grade: strong}}}, false},
		"missing before another":              {[]Start{{List: 3}}, false},
	} {
		n := &namedAudit{Audit: &Audit{Patch: s.patch}, docket: &Docket{Starts: c.starts}}
		if got := n.clearsUnknown(1, s.dread); got != c.clears {
			t.Errorf("a start that is %s is enough: %t", name, got)
		}
	}
}
