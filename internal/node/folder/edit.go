package folder

import (
	"encoding/json"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// An Edit is what an operator has changed in region.json.
type Edit struct{ Was, Is *grid.Region }

// A Carried is a version of region.json in which the edit of another has been made. Its lists name figures.
type Carried struct {
	*RegionVersion
	// Own are those that the version states otherwise than the edited file did. No edit changes them, or one that is
	// made and then taken back would take the version's own figure with it.
	Own []string
	// Left are those that the edit changes, and that the version has otherwise.
	Left []string
}

// CarryTo makes the edit in a version with other equipment, as far as that then still fits its enrolment.
// own is from the last time that an edit was carried to the version.
func (e Edit) CarryTo(v *RegionVersion, own []string) Carried {
	c, isOwn := Carried{RegionVersion: v, Own: slices.Clone(own)}, map[string]bool{}
	for _, name := range own {
		isOwn[name] = true
	}
	var due []grid.Revision
	for _, r := range grid.Revisions(e.Was, e.Is, v.Region) {
		if r.Make != nil && !isOwn[r.Name] {
			due = append(due, r)
			continue
		}
		if !isOwn[r.Name] {
			c.Own = append(c.Own, r.Name)
		}
		if !r.Made {
			c.Left = append(c.Left, r.Name)
		}
	}
	region, unfit := reviseWithin(v.Region, due)
	region, unfit = reviseWithin(region, unfit) // a higher pmin may have come before its pmax
	for _, r := range unfit {
		c.Left = append(c.Left, r.Name)
	}
	if region != v.Region {
		c.RegionVersion = versionOf(region)
	}
	return c
}

// reviseWithin makes those of some revisions that leave a region valid and with the same enrolment, and returns the rest.
func reviseWithin(r *grid.Region, all []grid.Revision) (revised *grid.Region, unfit []grid.Revision) {
	if len(all) == 0 {
		return r, nil
	}
	revised = r.Clone()
	for _, revision := range all {
		revision.Make(revised)
	}
	if revised.Validate() == nil && enrolAlike(r, revised) {
		return revised, nil
	}
	if len(all) == 1 {
		return r, all
	}
	revised, first := reviseWithin(r, all[:len(all)/2])
	revised, second := reviseWithin(revised, all[len(all)/2:])
	return revised, slices.Concat(first, second)
}

func enrolAlike(a, b *grid.Region) bool {
	var ofA, ofB pool.Member
	ofA.Describe(a)
	ofB.Describe(b)
	sameOutside := ofA.OutsideModel == ofB.OutsideModel && ofA.Gateways.Equal(&ofB.Gateways)
	return ofA.Territory.Equal(&ofB.Territory) && sameOutside && a.GatewayChecksum() == b.GatewayChecksum()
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

// WithNames returns the version with other names for its equipment.
func (v *RegionVersion) WithNames(names grid.Names) *RegionVersion {
	r := v.Region.Clone()
	r.Names = names
	return versionOf(r)
}

// IsNamedAs reports whether the version has the equipment of an enrolment, under the same names.
func (v *RegionVersion) IsNamedAs(m *pool.Member) bool {
	return v.Fits(m) && m.Names.Equal(new(v.Region.PublicNames()))
}
