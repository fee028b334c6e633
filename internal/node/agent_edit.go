package node

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/protocol/pool"
)

// An agent has a version of region.json for each set of equipment that it has enrolled, and its operator edits only one.
// So the agent makes that edit in each version that is to take the edited one's place.

// enrolmentsAhead lists the agent's enrolment in force, those of later rosters, and any that awaits its amendment.
func (n *agentNode) enrolmentsAhead() (all []*pool.Member) {
	p := n.machine.Pool()
	for version := p.Current().Version; version <= p.Newest().Version; version++ {
		r, _ := p.Version(version)
		all = append(all, r.Member(n.self))
	}
	return slices.DeleteFunc(append(all, n.party.LastEnrolled()), func(m *pool.Member) bool { return m == nil })
}

// enrolmentsAside describes each other equipment that a file in the folder has, unless that is known to have been in force.
// The file may await its amendment though a later one was enrolled, or its amendment may have been undone.
func (n *agentNode) enrolmentsAside() (all []*pool.Member) {
	p, known := n.machine.Pool(), n.enrolmentsAhead()
	for _, earlier := range inputs.EarlierRosters(p, n.self) {
		if r, _ := p.Version(earlier.Version); !earlier.MayBeUndone {
			known = append(known, r.Member(n.self))
		}
	}
	for _, v := range n.regions.others {
		if !slices.ContainsFunc(slices.Concat(known, all), v.Fits) {
			m := new(pool.Member)
			m.Describe(v.Region)
			all = append(all, m)
		}
	}
	return all
}

// carryEdit is for a folder that has had the vault's setup. ranOn are the files of that.
func (n *agentNode) carryEdit(ranOn []pool.Hash) error {
	f, ahead := n.regions, n.enrolmentsAhead()
	aside := n.enrolmentsAside()
	n.uncarry(ranOn, slices.Concat(ahead, aside))
	if err := n.keepEditedNames(ranOn); err != nil {
		return err
	}
	if len(ranOn) == 0 || slices.Contains(ranOn, f.filed.Digest()) {
		return nil
	}
	unedited, err := n.uneditedVersion(ranOn, slices.Concat(ahead, n.machine.Pool().Enrolments(n.self)))
	if err != nil {
		return err
	}
	itsTurn := slices.IndexFunc(ahead, f.filed.Fits)
	if f.present != f.filed && itsTurn != 0 {
		bid := "only those of its changes that fit are bid"
		if unedited == nil || itsTurn >= 0 {
			bid = "none of the edit is bid"
		}
		n.warnOfRegion("the edited region.json has other equipment than the pool has enrolled, so " + bid +
			"; it is kept in " + folder.RegionsDir + "/: enrol it with 'tieline pool rotate --region'")
	}
	if unedited == nil {
		return nil
	}
	if !unedited.Region.Names.Equal(&f.filed.Region.Names) { // past rows may have the old ones
		if err := n.party.AddRegionText(unedited.Text); err != nil {
			n.warnOfRegion("the former names cannot be kept: " + err.Error())
		}
	}
	edit, wasOwn, own := folder.Edit{Was: unedited.Region, Is: f.filed.Region}, n.inputs.OwnFigures(), inputs.OwnFigures{}
	for _, m := range slices.Concat(ahead[itsTurn+1:], aside) {
		v := f.fittingMember(m)
		if v == nil || v == f.filed {
			continue
		}
		if _, done := own[v.Digest()]; !done {
			carried := n.carry(edit, v, wasOwn[v.Digest()])
			own[carried.Digest()] = carried.Own
		}
	}
	n.inputs.NoteOwnFigures(own)
	n.inputs.Follow(f.outlook(n.machine.Pool()))
	return nil
}

// keepEditedNames is for an edit that goes back to an earlier enrolment's name, once the agent has run on the new one.
func (n *agentNode) keepEditedNames(ranOn []pool.Hash) error {
	f, m := n.regions, n.machine.Pool().Current().Member(n.self)
	if len(ranOn) == 0 || m == nil || !f.filed.Fits(m) || f.withNamesOf(m, f.filed) == f.filed {
		return nil
	}
	last, err := n.versionOf(ranOn[0])
	if err == nil && last.Fits(m) && f.withNamesOf(m, last) == last {
		n.settleNames(slices.Index(f.enrolments, m))
	}
	return err
}

// settleNames has the agent, and its vault, leave alone the names of at least so many of its first enrolments.
func (n *agentNode) settleNames(enrolments int) {
	f := n.regions
	f.namesSettled = max(f.namesSettled, enrolments)
	if f.namesSettled > 0 {
		n.inputs.NoteNamesSettled(f.namesSettled)
		n.inputs.Follow(f.outlook(n.machine.Pool()))
	}
}

// uncarry goes back on the versions that an earlier start made of an edit that never reached the vault.
// If region.json still has that edit, it is carried anew.
func (n *agentNode) uncarry(ranOn []pool.Hash, ahead []*pool.Member) {
	f := n.regions
	origins, err := n.party.Origins()
	if err != nil {
		n.warnOfRegion(err.Error())
	}
	for _, m := range ahead {
		v := f.fittingMember(m)
		if v == nil || v == f.filed || slices.Contains(ranOn, v.Digest()) {
			continue
		}
		o := origins[v.Digest()]
		at := slices.IndexFunc(f.others, func(v *folder.RegionVersion) bool { return v.Digest() == o.From })
		if at >= 0 && !o.Awaits.IsZero() && !slices.Contains(ranOn, o.Awaits) {
			f.ofVault = slices.Insert(f.ofVault, 0, f.others[at])
			n.inputs.Follow(f.outlook(n.machine.Pool()))
		}
	}
}

// uneditedVersion returns the one of some files of which region.json is an edit.
// It is nil if region.json is no edit, but the file of another of some enrolments.
func (n *agentNode) uneditedVersion(ranOn []pool.Hash, enrolments []*pool.Member) (*folder.RegionVersion, error) {
	var edited pool.Member
	edited.Describe(n.regions.filed.Region)
	for _, file := range ranOn {
		if v, err := n.versionOf(file); err != nil || v.Fits(&edited) {
			return v, err
		}
	}
	if slices.ContainsFunc(enrolments, n.regions.filed.Fits) {
		return nil, nil
	}
	return n.versionOf(ranOn[0])
}

// carryMissedEdit is for an old copy that has been given the vault's files. Those lack any that awaits its amendment.
func (n *agentNode) carryMissedEdit() {
	f := n.regions
	var inForce pool.Member
	inForce.Describe(f.ofVault[0].Region)
	own := slices.Insert(slices.Clone(f.others), 0, f.filed) // one of the others may have come into force since the copy was made
	unedited := slices.IndexFunc(own, func(v *folder.RegionVersion) bool { return v.Fits(&inForce) })
	if unedited < 0 {
		return
	}
	figures := n.inputs.OwnFigures() // the live folder's version of that file may have had another digest
	for _, v := range f.ofVault {
		delete(figures, v.Digest())
	}
	namedAs := n.machine.Pool().Current().Member(n.self) // a rename that is enrolled is no edit
	if i := slices.IndexFunc(f.enrolments, f.ofVault[0].IsNamedAs); i >= 0 {
		namedAs = f.enrolments[i]
	}
	edit := folder.Edit{Was: f.withNamesOf(namedAs, own[unedited]).Region, Is: f.ofVault[0].Region}
	for _, m := range slices.Concat(n.enrolmentsAhead(), n.enrolmentsAside()) {
		if v := f.fittingMember(m); v != nil && v != f.filed && !slices.Contains(f.ofVault, v) {
			n.carry(edit, v, slices.Concat(slices.Collect(maps.Values(figures))...))
		}
	}
}

// fileInForce is the digest by which the vault's next setup will name the present version.
func (n *agentNode) fileInForce() pool.Hash {
	return cmp.Or(n.regions.fitting(n.machine.Pool().Current()), n.regions.filed).Digest()
}

// carry has the agent go by a version with an edit made in it, in place of that version.
func (n *agentNode) carry(edit folder.Edit, v *folder.RegionVersion, own []string) folder.Carried {
	f, carried := n.regions, edit.CarryTo(v, own)
	if carried.RegionVersion != v {
		f.ofVault = slices.Insert(f.ofVault, 0, carried.RegionVersion)
		f.origins[carried.Digest()] = folder.Origin{From: v.Digest(), Awaits: n.fileInForce()}
		n.log.Info("the edit of region.json holds in an enrolled file too", "sha256", carried.Digest())
	}
	n.warnOfLeft(carried)
	return carried
}

func (n *agentNode) warnOfLeft(carried folder.Carried) {
	if len(carried.Left) > 0 {
		n.warnOfRegion(fmt.Sprintf("an enrolled file takes the place of the edited region.json, and has other figures or "+
			"equipment for %s: if the edit is to last there, give it as an input, or make it in that file too and restart",
			strings.Join(inputs.Some(carried.Left), ", ")))
	}
}

// replaceRegionFile puts the present version in place of region.json. An edit of that which awaits a restart is made in
// the new file, where it goes on waiting.
func (n *agentNode) replaceRegionFile() error {
	f, path := n.regions, n.party.Path(folder.RegionFile)
	text, err := os.ReadFile(path)
	if err != nil || bytes.Equal(text, f.filed.Text) || bytes.Equal(text, f.present.Text) {
		return n.party.PutRegionInPlace(f.present)
	}
	var was, is pool.Member
	was.Describe(f.filed.Region)
	is.Describe(f.present.Region)
	region, err := folder.ReadRegion(path)
	edited := &folder.RegionVersion{Region: region, Text: text}
	if err != nil || !edited.Fits(&was) && !edited.Fits(&is) {
		n.warnOfRegion("another file has come into force, and region.json was not valid or had other equipment; it is kept in " +
			folder.RegionsDir + "/")
		return n.party.PutRegionInPlace(f.present)
	}
	if !edited.Fits(&is) {
		carried := folder.Edit{Was: f.filed.Region, Is: region}.CarryTo(f.present, n.inputs.OwnFigures()[f.present.Digest()])
		n.warnOfLeft(carried)
		edited = carried.RegionVersion
	}
	n.warnOfRegion("region.json has an edit, which holds once the agent is restarted")
	if err := n.party.AddRegionText(f.present.Text); err != nil {
		return err
	}
	return n.party.PutRegionInPlace(edited)
}
