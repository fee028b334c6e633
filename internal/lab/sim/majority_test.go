package sim

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestNextLeaderCarriesOnFromTheUpdateThatMostAgentsWereSent(t *testing.T) {
	t.Parallel()
	s, recoveries := inRing(3, Fault{At: Moment{Interval: 1}, Whom: Leader, What: Drill(workload.Equivocate, 2, 1, 1)}), ""
	s.Events = func(_ pool.Party, e machine.Event) {
		if e.Kind == machine.Recovered {
			recoveries += e.Detail
		}
	}
	play(t, s, allSaved, namesTheLiars)
	if !strings.HasPrefix(recoveries, "took up the update") {
		t.Errorf("the next leader %s", recoveries)
	}
}
