package spool_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/inputstest"
)

func TestBadFilesLeaveTheLastGoodOnes(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	if err := f.WriteLoads("1,1,12\n1,3,12\n"); err == nil || !strings.Contains(f.Status().Problem, "loads.csv:3: region 7 has no bus 3") {
		t.Fatalf("another region's bus: %v", err)
	}
	f.ExpectLoads(1, false, 11, 20)
	f.Restart()
	f.ExpectLoads(2, false, 11, 20)

	f.Flush()
	f.Kept, f.Vault = disktest.New(), new(inputstest.Vault)
	f.Restart()
	f.ExpectLoads(3, false) // not the base case
}
