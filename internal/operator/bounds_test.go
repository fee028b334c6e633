package operator

import (
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/pooltest"
)

func newBounded(t *testing.T) *fixture {
	f := newFixture(t)
	f.configured = grid.LoadBounds{MaxLoadMW: 100, MaxJumpMW: 5}
	f.restart()
	return f
}

func TestALoadBeyondItsBoundLeavesTheLastGoodInputsAsOld(t *testing.T) {
	f := newBounded(t)
	c := f.serve(State{})
	f.expect(c.PutInputs(t.Context(), 1, load(1, -101)), ErrBeyondBound)
	f.expect(c.PutInputs(t.Context(), 1, load(1, 50)), nil) // the base case is no measurement to jump from
	f.expectLoads(1, true, 50, 20)
	f.expect(c.PutInputs(t.Context(), 2, load(1, 58)), ErrBeyondBound)
	if data, dated := f.Open(2, false); data.Buses[0].LoadMW != 50 || dated != 1 {
		t.Errorf("interval 2 has %v, from interval %d", data.Buses, dated)
	}
	if r := f.Intake().TurnedAway; len(r) != 2 || !strings.Contains(r[1].Reason, "bus 1 goes from 50 to 58 MW, but max_jump_mw allows 5") {
		t.Errorf("the operator is shown %+v", r)
	}
	f.expect(c.PutInputs(t.Context(), 3, load(1, 58)), nil) // two intervals allow two jumps
	f.expect(c.PutInputs(t.Context(), 4, load(1, 52)), ErrBeyondBound)
	f.expect(c.PutInputs(t.Context(), 900, load(1, 101)), ErrBeyondBound)
	f.expect(c.PutInputs(t.Context(), 5, load(1, 68)), nil)
	f.expect(c.PutInputs(t.Context(), 4, load(1, 54)), nil) // the future does not keep out the present
}

func TestALoadThatIsTurnedAwayGoesByItsName(t *testing.T) {
	f := newBounded(t)
	f.expect(f.serve(State{}).PutInputs(t.Context(), 1, load(1, 101)), ErrBeyondBound)
	roster := pooltest.New(4, 3).Pool.Current()
	roster.Agents[0].Names.Buses = grid.NameList{{ID: 1, Name: "Harbour"}}
	for range 2 { // showing a reason must not change the one that is kept
		if r := detail(f.Inputs, &State{Roster: roster}, time.Now()).TurnedAway; !strings.Contains(r[0].Reason, "bus 1 “Harbour” is 101 MW") {
			t.Errorf("the operator is shown %+v", r)
		}
	}
}

func TestFilesAreHeldToTheBounds(t *testing.T) {
	f := newBounded(t)
	f.expect(f.writeLoads("1,1,50\n2,1,56\n"), ErrBeyondBound)
	f.expect(f.writeLoads("1,1,50\n2,1,55.0\n"), nil)
	f.expectLoads(2, true, 55, 20)
	f.expect(f.writeLoads("1,1,90\n"), ErrBeyondBound) // a rewritten past takes effect next
	f.expect(f.writeLoads("3,1,57\n40,2,1e6\n"), ErrBeyondBound)
	f.restart()
	f.Passed(2, 2)
	f.expect(f.writeLoads("2,1,90.00\n"), ErrBeyondBound)
	f.expectLoads(3, false, 55, 20)
}
