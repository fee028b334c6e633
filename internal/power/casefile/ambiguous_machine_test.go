package casefile_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/casefile"
)

// PSS/E has such a machine off, and other programs that read the format have it on.
func TestAMachineInServiceAtALoadBusIsRefusedAsAmbiguous(t *testing.T) {
	if openbug.Expect(t, `the case is read`) {
		return
	}
	records := map[string]string{"bus": "4,'Mothballed',13.8,1", "gen": "4,'1',<G>,1,,500,200", "branch": "1,4,'1',0,0.1"}
	if c, err := casefile.ParseRaw("case.raw", rawFile(33, records), casefile.RawOptions{}); err == nil {
		t.Errorf("the case is read, with the remarks %q", c.Remarks)
	}
}
