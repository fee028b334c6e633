package launch

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyTheCrowdGivesWay(t *testing.T) {
	own, err := unix.SchedGetAttr(0, 0)
	if err != nil || own.Policy != unix.SCHED_NORMAL {
		t.Skip("this process is not scheduled in the usual way:", err)
	}
	for i, address := range reserve(t, 4) {
		spec := role("serve", address)
		crowded := i%2 == 0
		if crowded {
			spec.Crowd = 2
		}
		attr, err := unix.SchedGetAttr(start(t, spec).PID(), 0)
		if err != nil || (attr.Policy == unix.SCHED_BATCH) != crowded || !crowded && attr.Nice != own.Nice {
			t.Errorf("crowded is %v, and it is scheduled as %+v: %v", crowded, attr, err)
		}
	}
}
