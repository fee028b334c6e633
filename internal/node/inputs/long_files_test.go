package inputs_test

import (
	"fmt"
	"runtime"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
)

// A year of rows takes a start longer than the patience. Memory stands in for that time.
func TestAStartDoesNotUnpackEveryFarRowOfTheFiles(t *testing.T) {
	if openbug.Expect(t, "bytes for each far row") {
		return
	}
	const intervals = 3000
	f := newFixture(t)
	var rows []byte
	for n := range intervals {
		rows = fmt.Appendf(rows, "%d,1,5\n", 10_000+n)
	}
	f.Expect(f.WriteLoads(string(rows)+"end\n"), nil)
	f.Flush()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.Restart()
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / intervals; each > 1000 {
		t.Errorf("a start allocates %d bytes for each far row", each)
	}
}
