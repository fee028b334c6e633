package inputs_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestAFeedOfChangesGoesOnFromItsLateRetry(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Dispatch(1)
	f.Restart()
	f.Passed(1, 1)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Expect(f.Put(2, 1, Load(2, 22)), nil)
	f.Expect(f.Put(3, 2, Load(2, 23)), nil)
	f.ExpectLoads(3, true, 11, 23)
}
