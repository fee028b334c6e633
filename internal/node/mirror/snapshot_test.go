package mirror

import (
	"encoding/json"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
)

// The mirror would keep those, and write them out for every page ten times a second.
func TestAStatusOfEmptyEntriesIsTurnedAway(t *testing.T) {
	status := `{"snapshot":{"progress":[` + strings.Repeat("{},", 800_000) + `{}]}}`
	if s, err := readSnapshot([]byte(status), pooltest.New(4, 2).Pool.Current()); err == nil {
		t.Errorf("it took %d rounds", len(s.Progress))
	}
}

// A page that gets no status calls the console stopped, and reads no more dispatches.
func TestNoAccountKeepsTheConsoleFromAnswering(t *testing.T) {
	for _, opened := range []string{"2027-01-05T00:00:00+24:00", "2027-01-05T00:00:00+23:60"} {
		s, err := readSnapshot([]byte(`{"snapshot":{"opened":"`+opened+`"}}`), pooltest.New(4, 2).Pool.Current())
		if _, unwritable := json.Marshal(s); err == nil && unwritable != nil {
			t.Error(unwritable)
		}
	}
}

func TestTheFormatInForceIsNoReplicasWord(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.until("a replica speaks", func() bool { return f.Findings().WordOf != "" }) // a staged one says 0
		if format := f.Snapshot().Format; format != pool.NewestFormat {
			t.Errorf("it shows format %d", format)
		}
	})
}
