package contingency

import (
	"slices"
	"testing"
)

// The loss of any of some lines in series gives one flow, and only their relaxations differ.
func TestATwinThatTheNextIntervalMayMakeTheTightestIsFound(t *testing.T) {
	const line, rateMW = 100, 50
	find := func(relaxationsMW ...float64) (outages []int) {
		w := newWorst(Give{
			OverMW:       func(int) float64 { return 0 },
			RelaxationMW: func(_, outage int, _ float64) float64 { return relaxationsMW[outage] },
		}, line, rateMW)
		for outage := range relaxationsMW {
			w.note(outage, 1, rateMW+1e-5)
		}
		for _, found := range w.findings(rateMW) {
			outages = append(outages, found.Outage)
		}
		return outages
	}
	if got := find(15e-6, 12e-6, 10e-6, 13e-6); !slices.Equal(got, []int{2, 1}) {
		t.Errorf("got outages %v, want the tightest and the one that is two watts from it", got)
	}
	if got := find(10.6e-6, 10.5e-6, 10.4e-6, 10.3e-6, 10.2e-6, 10.1e-6, 10e-6); !slices.Equal(got, []int{6, 5, 4, 3, 2}) {
		t.Errorf("got outages %v, want only the five tightest", got)
	}
}
