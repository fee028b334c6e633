package admin

import (
	"fmt"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// pledge returns that of a new enrolment. The region is nil for a replica.
func (d *Details) pledge(region *grid.Region) *pool.Pledge {
	if region == nil || d.NoPledge {
		return nil
	}
	return pool.PledgeOf(region)
}

// checkCompensation sees that a roster adds no capacitor that is under no pledge, unless the members allow it. now is nil for a new pool.
func (c *Checks) checkCompensation(now, next *pool.Roster) error {
	added := next.Unbounded()
	if now != nil {
		allowed := now.Unbounded()
		added = slices.DeleteFunc(added, func(name string) bool { return slices.Contains(allowed, name) })
	}
	if c.AllowCompensation || len(added) == 0 {
		return nil
	}
	return fmt.Errorf("%s: if the members accept that, add --allow-compensation", describeUnbounded(added))
}

func describeUnbounded(names []string) string {
	return fmt.Sprintf("no pledge bounds the series capacitors of %s, so a region on their loops could tune one and have every interval refused",
		strings.Join(names, ", "))
}

// unbounded warns of what the members have allowed.
func (r *Report) unbounded(roster *pool.Roster) {
	if names := roster.Unbounded(); len(names) > 0 && !roster.IsPast() {
		r.Say("Warning: %s.", describeUnbounded(names))
	}
}

func describePledge(m *pool.Member) string {
	if m.Pledge == nil {
		return "does not pledge to bound its series compensation"
	}
	if len(m.Pledge.Ties) == 0 {
		return "pledges to bound its series compensation"
	}
	return fmt.Sprintf("pledges to bound its series compensation, and that of ties %v", m.Pledge.Ties)
}
