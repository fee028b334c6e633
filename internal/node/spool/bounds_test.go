package spool_test

import (
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
)

func TestFilesAreHeldToTheBounds(t *testing.T) {
	f := newBounded(t)
	f.Expect(f.WriteLoads("1,1,50\n2,1,56\n"), inputs.ErrBeyondBound)
	f.Expect(f.WriteLoads("1,1,50\n2,1,55.0\n"), nil)
	f.ExpectLoads(2, true, 55, 20)
	f.Expect(f.WriteLoads("1,1,90\n"), inputs.ErrBeyondBound) // a rewritten past takes effect next
	f.Expect(f.WriteLoads("3,1,57\n40,2,1e6\n"), inputs.ErrBeyondBound)
	f.Restart()
	f.Passed(2, 2)
	f.Expect(f.WriteLoads("2,1,90.00\n"), inputs.ErrBeyondBound)
	f.ExpectLoads(3, false, 55, 20)
}
