package inputs_test

import (
	"os"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestTelemetryIsNotUsedForAnIntervalThatHasNoInputs(t *testing.T) {
	f := newFixture(t)
	f.Expect(os.WriteFile(filepath.Join(f.Folder, "telemetry.csv"), []byte("interval,gen,mw\n1,1,40\nend\n"), 0o600), nil)
	f.Expect(f.Put(3, 0, grid.Inputs{Telemetry: []grid.Telemetry{{Gen: 1, MW: 50}}}), nil)
	f.Restart()
	for n := uint64(1); n <= 4; n++ {
		if data, _ := f.Open(n, false); (data.Gens[0].TelemetryMW != nil) != (n%2 == 1) {
			t.Errorf("interval %d has %+v", n, data.Gens[0])
		}
	}
}
