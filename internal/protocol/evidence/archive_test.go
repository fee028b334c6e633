package evidence_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Headers of other intervals must not use up the few that an agent shows.
func TestHeadersBeyondARoundAreOfItsIntervalAlone(t *testing.T) {
	type slot struct{ interval, round uint64 }
	r := pooltest.New(4, 2).Pool.Current()
	var archive evidence.Archive
	for _, s := range []slot{{1, 5}, {1, 6}, {1, 7}, {1, 8}, {1, 9}, {2, 1}, {2, 2}, {2, 3}, {3, 1}, {3, 4}} {
		archive.Add(r, &signed.Header{Leader: 1, Interval: s.interval, Round: s.round})
	}
	for after, want := range map[slot][]slot{
		{1, 5}: {{1, 6}, {1, 7}, {1, 8}},
		{2, 0}: {{2, 1}, {2, 2}, {2, 3}},
		{2, 1}: {{2, 2}, {2, 3}},
		{2, 3}: nil,
		{4, 0}: nil,
	} {
		var got []slot
		for _, h := range archive.Beyond(r, 1, after.interval, after.round, 3) {
			got = append(got, slot{h.Interval, h.Round})
		}
		if !slices.Equal(got, want) {
			t.Errorf("beyond %v come %v, not %v", after, got, want)
		}
	}
}
