package spool_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAMisnamedFileIsReportedAndTheLastGoodOnesStay(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	f.Expect(os.WriteFile(filepath.Join(f.Folder, "Outages.csv"), []byte("interval,branch,status\n"), 0o600), nil)
	if err := f.Poll(); err == nil || !strings.Contains(err.Error(), "name it outages.csv") {
		t.Errorf("got %v", err)
	}
	f.ExpectLoads(1, true, 11, 20)
}
