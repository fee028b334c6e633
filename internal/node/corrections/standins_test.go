package corrections

import (
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestStandInsOutlastARestartWithinTheirRoomAndAreCheckedWhenRead(t *testing.T) {
	folder, head := disktest.New(), new(dispatch.Head)
	start := func() *StandIns { return NewStandIns(func() (disk.FS, error) { return folder, nil }, 2) }
	var parts []dispatch.Part
	for region := 1; region <= 3; region++ {
		part := dispatch.Undispatched(region)
		parts, head.Absent = append(parts, part), append(head.Absent, region)
		held := map[pool.Hash]*model.Frozen{part.StandIn: &model.EmptyStandIn(region).Frozen}
		for interval := range uint64(2) { // an absence of two intervals takes one file
			if err := start().Keep(10*uint64(region)+interval, held); err != nil {
				t.Fatal(err)
			}
		}
	}
	if found := start().Find(head, parts); len(found) != 2 || found[parts[0].StandIn] != nil {
		t.Errorf("it has %d, and should have the newest two", len(found))
	}
	folder.FlipBit(rand.New(rand.NewPCG(1, 2)))
	if found := start().Find(head, parts); len(found) != 1 {
		t.Errorf("it has %d, one of two being damaged", len(found))
	}
}
