package spool

import (
	"path/filepath"
	"reflect"
	"testing"

	"tieline.dev/tieline/internal/node/disk"
)

func TestAStandbyGetsThePlansThatAreInNoVaultYet(t *testing.T) {
	open := func(dir string) *disk.Store {
		folder, err := disk.Open(filepath.Join(dir, KeptDir))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { folder.Close() })
		kept, err := disk.OpenStore(folder)
		if err != nil {
			t.Fatal(err)
		}
		return kept
	}
	live, standby := t.TempDir(), t.TempDir()
	plans := map[string][]byte{seedPrefix + "api/5000/outages": {1}}
	if err := open(live).Write(append(disk.Changes(plans), disk.Change{Key: versionPrefix + "loads.csv", Value: []byte("{}")})); err != nil {
		t.Fatal(err)
	}
	if err := CopySeed(live, standby); err != nil {
		t.Fatal(err)
	}
	if got := open(standby).All(); !reflect.DeepEqual(got, plans) {
		t.Errorf("the standby has %v", got)
	}
}
