package mirror

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
)

// The mirror would keep those, and write them out for every page ten times a second.
func TestAStatusOfEmptyEntriesIsTurnedAway(t *testing.T) {
	status := `{"snapshot":{"progress":[` + strings.Repeat("{},", 800_000) + `{}]}}`
	if s, err := readSnapshot([]byte(status), pooltest.New(4, 2).Pool.Current()); err == nil {
		t.Errorf("it took %d rounds", len(s.Progress))
	}
}
