package pool

import (
	"tieline.dev/tieline/internal/past/coding"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/wire"
)

// This file is the door for the stand-ins that members enrolled under format 4: see package past.

// EnrolledInPast reports whether a region's enrolled stand-in is from before the switch.
func (r *Roster) EnrolledInPast(region int) bool { return r.enrolledInPast[region] }

// decodeEnrolled goes by the format under which the region enrolled its stand-in.
func (r *Roster) decodeEnrolled(region int, text []byte, e *interior.Enrolled) error {
	if r.EnrolledInPast(region) {
		err := wire.Decode(text, Fields(func(c *wire.Coder) { coding.ReadEnrolled(c, e) }))
		if e.Frozen.Wiring != nil {
			e.Frozen.Wiring.Open = nil // which repeated the ends of e.Out
		}
		return err
	}
	return wire.Decode(text, e)
}
