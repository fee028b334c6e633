package replica

import (
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/wire"
)

const findingKey = "finding"

// A finding is why an interval has no dispatch without some regions, as this replica found
// when it led. The pool then waits for those regions, and this is the true reason for its
// refusal. It is stored, because a replica that restarts near the deadline has no time to
// find it again.
type finding struct {
	interval uint64
	reason   string
}

func (f *finding) Code(c *wire.Coder) {
	wire.Uint(c, &f.interval)
	c.String(&f.reason, limits.MaxReasonBytes)
}

// note keeps a reason for an interval.
func (f *finding) note(interval uint64, reason string, out *machine.Output) {
	found := finding{interval, reason[:min(len(reason), limits.MaxReasonBytes)]}
	if *f != found {
		*f = found
		out.Put(findingKey, f)
	}
}

// about returns the reason for an interval, or nothing.
func (f *finding) about(interval uint64) string {
	if f.interval != interval {
		return ""
	}
	return f.reason
}
