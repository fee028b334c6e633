package folder

import (
	"encoding/json"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// IsEditOf reports whether the version differs from a region in no more than an operator may edit: its figures.
func (v *RegionVersion) IsEditOf(r *grid.Region) bool {
	var m pool.Member
	m.Describe(r)
	return v.Fits(&m) && v.Region.Identity() == r.Identity()
}

// FirstFitting returns the first of some versions that has an enrolment's equipment, or nil. Any will do for no enrolment.
func FirstFitting(versions []*RegionVersion, m *pool.Member) *RegionVersion {
	for _, v := range versions {
		if m == nil || v.Fits(m) {
			return v
		}
	}
	return nil
}

// LastEnrolled is what the party's newest enrolment says, which may be in no roster yet. It is nil if there is none.
func (p *Party) LastEnrolled() *pool.Member {
	var last Enrolment
	if readJSON(p.Path(EnrolmentFile), &last) != nil {
		return nil
	}
	return last.Member
}

func versionOf(r *grid.Region) *RegionVersion {
	text, _ := json.MarshalIndent(regionFile{r, r.GatewayChecksum()}, "", "  ") // a valid region has an encoding
	return &RegionVersion{r, append(text, '\n')}
}
