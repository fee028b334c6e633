package inputs_test

import (
	"errors"
	"sync"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// The agent bids and seals interval 2, and is killed before it hears the outcome. The pool saves that
// dispatch without it, and calls the region fresh. No disk has lost anything.
func TestInputsThatWereBidCannotChangeAfterARestart(t *testing.T) {
	for name, change := range map[string]func(*fixture) error{
		"put":    func(f *fixture) error { return f.Put(2, 0, Load(1, 60)) },
		"delete": func(f *fixture) error { return f.Delete(2, "") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Expect(f.Put(1, 0, Load(1, 11)), nil)
			f.Dispatch(1)
			f.Expect(f.Put(2, 0, Load(1, 12)), nil)
			f.ExpectLoads(2, false, 12, 20)
			f.Restart()
			f.Passed(1, 1) // all that its data folder knows
			if opened := f.Status().Opened; opened != 2 {
				t.Errorf("inputs can no longer change up to interval %d, and that was 2", opened)
			}
			if err := change(f); !errors.Is(err, inputs.ErrOpened) {
				t.Errorf("the change got %v", err)
			}
			f.Passed(2, 2)
			if used := f.Used(2); used != nil && used.Buses[0].LoadMW != 12 {
				t.Errorf("the operator is shown that it was dispatched on %g MW, but that was 12", used.Buses[0].LoadMW)
			}
			if data, _ := f.Open(3, false); data == nil {
				t.Errorf("the region sits out: %s", f.Status().Problem)
			}
		})
	}
}

// A feed sends only changes, and restates everything whenever it gets 412, as the API tells it to.
func TestAFeedOfChangesIsToldWhileItsRegionSitsOut(t *testing.T) {
	f := newFixture(t)
	feed := func(n uint64) {
		if err := f.Put(n, n-1, Load(1, float64(n))); errors.Is(err, inputs.ErrGap) {
			f.Expect(f.Put(n, 0, grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: float64(n)}, {Bus: 2, MW: 20}}}), nil)
		} else {
			f.Expect(err, nil)
		}
	}
	feed(1)
	f.Dispatch(1)
	f.Flush()
	f.Vault, f.Rules.Feeds = new(Vault), []string{"loads"}
	f.Restart()
	f.Passed(1, 1)
	feed(2)
	f.Restart() // once more, before interval 2 opens
	for n := uint64(2); n <= 100; n++ {
		f.Passed(n-1, 1)
		if data, _ := f.Open(n, false); data != nil {
			return
		}
		feed(n + 1)
	}
	t.Errorf("every request got 204, and the region has sat out 99 intervals: %s", f.Status().Problem)
}

// The request comes while the agent starts, and the agent reads its vault just before the change is made.
func TestAChangeThatCrossesWithTheReadingOfTheVaultIsConfirmed(t *testing.T) {
	f := newFixture(t)
	f.Flush()
	read := sync.OnceFunc(func() {
		f.Restore(f.Vault.Map())
		f.CaughtUp()
		f.Expect(f.Poll(), nil)
	})
	f.Restore(nil)
	f.Expect(f.Confirmed(t.Context(), func() error {
		read()
		return f.Put(1, 0, grid.Inputs{})
	}), nil)
}
