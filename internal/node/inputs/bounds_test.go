package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestATrueStepGetsInThoughAnotherDeskSpeaksInEveryInterval(t *testing.T) {
	f := newBounded(t)
	f.Expect(f.Put(1, 0, Load(1, 50)), nil)
	for n, want := range []error{inputs.ErrBeyondBound, inputs.ErrBeyondBound, nil} {
		f.Dispatch(uint64(n + 1))
		f.Expect(f.Put(uint64(n+2), 0, grid.Inputs{Telemetry: []grid.Telemetry{{Gen: 1, MW: 70}}}), nil)
		f.Expect(f.Put(uint64(n+2), 0, Load(1, 64)), want)
	}
	f.Dispatch(4)
	f.Expect(f.Put(5, 0, Load(1, 70)), inputs.ErrBeyondBound)
}

// The mistyped row was never checked, because the request for that interval overruled it.
func TestTakingARequestBackUncoversNoRowThatIsBeyondABound(t *testing.T) {
	f := newBounded(t)
	f.Expect(f.WriteLoads("1,1,50\n"), nil)
	f.Dispatch(1)
	f.Expect(f.Put(2, 0, Load(1, 51)), nil)
	f.Expect(f.WriteLoads("1,1,50\n2,1,95\n"), nil)
	f.Expect(f.Delete(2, ""), inputs.ErrBeyondBound)
	f.Expect(f.Delete(2, "loads"), inputs.ErrBeyondBound)
	f.Expect(f.Put(2, 0, grid.Inputs{Loads: []grid.Load{}}), inputs.ErrBeyondBound)
	f.Expect(f.WriteLoads("1,1,50\n2,1,52.0\n"), nil)
	f.Expect(f.Delete(2, ""), nil)
	f.ExpectLoads(2, true, 52, 20)
}
