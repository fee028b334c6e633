package casefile_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/casefile"
)

// PSS/E has such a machine off, and other programs that read the format have it on.
func TestAMachineInServiceAtALoadBusIsRefusedAsAmbiguous(t *testing.T) {
	records := map[string]string{"bus": "4,'Mothballed',13.8,1", "gen": "4,'1',<G>,1,,500,200", "branch": "1,4,'1',0,0.1"}
	if c, err := casefile.ParseRaw("case.raw", rawFile(33, records), casefile.RawOptions{}); err == nil {
		t.Errorf("the case is read, with the remarks %q", c.Remarks)
	} else if !strings.Contains(err.Error(), "machine 4-1 is in service at a bus of type 1") {
		t.Error(err)
	}
	records["gen"] = "4,'1',<G>,0,,500,200"
	if parseRaw(t, 33, records).Gens[0].InService {
		t.Error("a machine of status 0 runs")
	}
}
