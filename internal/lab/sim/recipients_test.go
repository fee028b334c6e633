package sim

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/offline/workload"
)

func TestAnIncidentShowsWhoWasToldWhichHeader(t *testing.T) {
	t.Parallel()
	s := Calm(1)
	s.Regions, s.Intervals, s.Jitter = 6, 1, 0
	s.Faults = []Fault{{Whom: Leader, What: Drill(workload.Equivocate, 1, 1, 1, 4)}} // those are regions 3 and 9
	w := newWorld(traced(s))
	judged(t, s, w.run(), allSaved, namesTheLiars)
	for _, n := range w.replicas[1:] { // the first led
		in := n.replica.Incidents()[0]
		var told [][]int
		for i, h := range in.Proof.Told() {
			told = append(told, in.Recipients[i].Regions(w.pool, &h))
		}
		if slices.SortFunc(told, slices.Compare); !slices.Equal(told[0], []int{1, 5, 7, 11}) || !slices.Equal(told[1], []int{3, 9}) {
			t.Errorf("%s has it that the two headers went to %v", n.party, told)
		}
	}
}
