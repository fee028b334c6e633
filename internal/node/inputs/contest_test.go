package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
)

// A lost run has bid 11 MW, of which the vault knows nothing. The next is asked for 12, and bids that.
func TestAContestedRequestIsBidAtOnceAndConfirmedOnlyIfNoOtherBidIsSaved(t *testing.T) {
	for name, c := range map[string]struct {
		happens func(*inputstest.Agent)
		want    error
	}{
		"the lost run's bid is saved": {func(f *inputstest.Agent) { f.Passed(1, 1) }, inputs.ErrUnconfirmed},
		"this run's bid is saved": {func(f *inputstest.Agent) {
			f.Store.Passed(1, inputs.Saved{Covered: 1, Dated: 1, Commitment: f.Commitment(1)})
		}, nil},
		"neither is saved":   {func(f *inputstest.Agent) { f.Passed(1, 0) }, nil},
		"no round was begun": {func(f *inputstest.Agent) { f.Contest(0) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := inputstest.New(t)
			f.Clock.NoTimetable.Store(true)
			f.Expect(f.Put(1, 0, inputstest.Load(1, 11)), nil)
			f.ExpectLoads(1, true, 11, 20)
			f.LoseUnwritten()
			f.Restart()
			f.Expect(f.Put(2, 0, inputstest.LineOut), nil)
			tries := 0
			f.Expect(f.Confirmed(t.Context(), func() error {
				err := f.Put(1, 0, inputstest.Load(1, 12))
				if tries++; tries == 1 {
					f.Expect(err, inputs.ErrUnsure)
					f.Expect(f.Delete(1, ""), inputs.ErrUnsure)
					f.ExpectLoads(1, true, 12, 20)
					c.happens(f)
				}
				return err
			}), c.want)
		})
	}
}
