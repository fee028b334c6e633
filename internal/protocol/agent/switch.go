package agent

import (
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A region that has signed nothing since the switch from a past format is held on a stand-in which no new file can change.
// Its part does not show that, nor do the rosters say when the switch was. So the agent keeps the last part that was old.

// oldCoverKey has the interval that had last covered the region, by the last dispatch of a past format that the agent saw.
const oldCoverKey = "covered before the switch"

func codeCover(interval *uint64) wire.Value {
	return pool.Fields(func(c *wire.Coder) { wire.Uint(c, interval) })
}

// noteOldCover is for a decision that is about to be replaced. It may be nil.
func noteOldCover(last *message.Decision, out *machine.Output) {
	if last != nil && last.Part != nil && last.Part.IsPast() {
		out.Put(oldCoverKey, codeCover(&last.Part.Covered))
	}
}

// IsAsBeforeTheSwitch reports whether an agent's store shows that it has run under a past format, and that no dispatch
// of a live one has covered its region.
func IsAsBeforeTheSwitch(stored map[string][]byte, p *pool.Pool) bool {
	var decision message.Decision
	if machine.Load(stored, decisionKey, &decision) != nil || decision.Latest == nil {
		return false
	}
	if roster, err := decision.Latest.Roster(p); err == nil && roster.IsPast() {
		return true
	}
	part := decision.Part
	if part == nil || part.Covered == 0 { // it is held at the stand-in that it has enrolled
		return false
	}
	var oldCover uint64
	return part.IsPast() || machine.Load(stored, oldCoverKey, codeCover(&oldCover)) == nil && oldCover == part.Covered
}
