package message

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/protocol/bounds"
)

// To mend a failure, give the field its bound in bounds.go.
func TestEveryFieldOfEveryMessageHasABound(t *testing.T) {
	var gaps []string
	for _, k := range kinds {
		for _, gap := range bounds.Gaps(k.of) {
			gaps = append(gaps, gap.Error())
		}
	}
	slices.Sort(gaps)
	for _, gap := range slices.Compact(gaps) {
		t.Error("bounds.go:", gap)
	}
}
