package casefile_test

import (
	"strings"
	"testing"
)

// PSS/E runs a machine only if its status is 1 and its bus's type is 2 or 3. To make the bus a load bus,
// type 1, switches the plant off. Other programs that read the format keep it running.
func TestAMachineAtALoadBusIsNotDispatchedInSilence(t *testing.T) {
	records := map[string]string{"bus": "4,'Mothballed',13.8,1", "gen": "4,'1',<G>,1,,500,200", "branch": "1,4,'1',0,0.1"}
	if c := parseRaw(t, 33, records); c.Gens[0].InService || len(c.Remarks) != 1 || !strings.HasSuffix(c.Remarks[0], "4-1") {
		t.Errorf("the machine is %+v, with the remarks %q", c.Gens[0], c.Remarks)
	}
}
