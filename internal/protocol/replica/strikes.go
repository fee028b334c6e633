package replica

import (
	"tieline.dev/tieline/internal/protocol/attendance"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/timer"
)

const strikesKey = "strikes"

// A strikeKeeper has the agents' strikes on the disk, so that colluders gain nothing by a replica's restart.
type strikeKeeper struct {
	loaded attendance.Strikes // until the first step, which tells the time
}

func (k *strikeKeeper) step(register *attendance.Register, clock *timer.Clock, out *machine.Output) {
	register.RestoreStrikes(k.loaded, clock)
	k.loaded = nil
	if strikes := register.NewStrikes(clock); strikes != nil {
		out.Put(strikesKey, &strikes)
	}
}
