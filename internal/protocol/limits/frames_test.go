package limits

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A distribution network has few ties and generators, and so small matrices. Its result is as long as any other's.
func TestAFrameHasRoomForTheResultOfAVeryLargeRegionWithOneTie(t *testing.T) {
	const floatBytes, floatsPerBus, floatsPerLine = 9, 6, 8
	widest := pool.Extent{Buses: 40_000, Gens: 1, Lines: 50_000, Ties: 1}
	result := floatBytes * (floatsPerBus*widest.Buses + floatsPerLine*widest.Lines)
	if room := ReportCeiling(&pool.Extents{Widest: widest}) / resultsPerCeiling; room < result {
		t.Errorf("a result of %d bytes is left %d", result, room)
	}
}
