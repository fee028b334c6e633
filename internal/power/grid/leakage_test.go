package grid

import "testing"

func TestALeakageFollowsAStatusThatWasEditedInTheFile(t *testing.T) {
	edited := &Region{
		ID: 1, Buses: []Bus{{ID: 1, ShuntMW: 2}, {ID: 2}},
		Lines:    []Branch{{ID: 7, From: 1, To: 2, MWPerRad: 100}},
		Leakages: []Leakage{{Branch: 7, Bus: 1, MW: 2, InShunt: true}},
	}
	if mw := edited.Under(Market{}, nil).Buses[0].ShuntMW; mw != 0 {
		t.Errorf("the open line draws %g MW", mw)
	}
	closed, err := edited.With(Inputs{Outages: []Outage{{Branch: 7, InService: true}}})
	if err != nil || closed.Under(Market{}, nil).Buses[0].ShuntMW != 2 {
		t.Errorf("closed by an input, it gives %+v and %v", closed, err)
	}
}
