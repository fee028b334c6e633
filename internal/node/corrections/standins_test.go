package corrections

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

func TestStandInsShareTheirNetworksAndOutlastARestartWithinTheirRoom(t *testing.T) {
	folder, networksWritten := disktest.New(), 0
	network := pool.Fields(func(c *wire.Coder) { networksWritten++; new(pool.Hash).Code(c) })
	start := func() *StandIns {
		return NewStandIns(func() (disk.FS, error) { return folder, nil }, (seriesFiles+5)*leastBytes)
	}
	const restart, last = 10, 10 + 2*seriesFiles // so the series begin at 1, restart, restart + seriesFiles and last
	s := start()
	for n := uint64(1); n <= last; n++ {
		if n == restart {
			s = start()
		}
		if err := s.Keep(n, map[string]wire.Value{"network": network, fmt.Sprint(n): new(pool.Hash)}); err != nil {
			t.Fatal(err)
		}
	}
	if networksWritten != 4 {
		t.Errorf("the network was written %d times in four series", networksWritten)
	}
	for n := uint64(1); n <= last; n++ {
		found := start().Find(n)
		if kept := n >= restart+seriesFiles; (found["network"] != nil) != kept || (found[fmt.Sprint(n)] != nil) != kept {
			t.Errorf("of interval %d it has %d entries", n, len(found))
		}
	}
}
