package casefile_test

import (
	"testing"

	"tieline.dev/tieline/internal/power/casefile"
)

// PSS/E runs a machine only if its status is 1 and its bus's type is 2 or 3. To make the bus a load bus,
// type 1, switches the plant off. Other programs that read the format keep it running.
func TestAMachineAtALoadBusIsNotDispatchedInSilence(t *testing.T) {
	file := rawFile(33, map[string]string{"bus": "4,'Mothballed',13.8,1", "gen": "4,'1',<G>,1,,500,200", "branch": "1,4,'1',0,0.1"})
	if c, err := casefile.ParseRaw("case.raw", file, casefile.RawOptions{}); err == nil && c.Gens[0].InService {
		t.Errorf("%s is in service, and must make at least %g MW", c.Names.Gens.Of(c.Gens[0].ID), c.Gens[0].MinMW)
	}
}
