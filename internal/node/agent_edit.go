package node

import (
	"bytes"
	"os"
	"slices"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
)

// An operator may edit the figures in region.json, and restart. The agent makes that edit in no other file. So it
// refuses one that would change what a number stands for, or that a waiting file might undo unnoticed.
// It then goes by the file that it last ran on, and leaves the edit where it is.

// checkEdit is for a folder that has had the vault's setup. ranOn are the files of that.
func (n *agentNode) checkEdit(ranOn []pool.Hash) error {
	f, p := n.regions, n.machine.Pool()
	if len(ranOn) == 0 || f.refusedFor != nil || slices.Contains(ranOn, f.filed.Digest()) {
		return nil
	}
	if f.present != f.filed {
		if !slices.ContainsFunc(f.waiting(p), f.filed.Fits) {
			n.warnOfRegion("the edited region.json has other equipment, keys or ends than the pool has enrolled, so none of the " +
				"edit is bid; it is kept in " + folder.RegionsDir + "/: bring it in with 'tieline pool recut'")
		}
		return nil
	}
	unedited, err := n.uneditedVersion(ranOn)
	if unedited == nil {
		return err
	}
	if why := f.whyRefused(unedited, p); why != "" {
		n.warnOfRegion("none of the edit of region.json is bid, since " + why)
		f.present, f.refusedFor = unedited, unedited
		n.inputs.Follow(f.outlook(p))
	}
	return nil
}

// uneditedVersion returns the one of some files that has the equipment in force. It is nil if that came into force
// unknown to the agent, so that region.json is no edit, but the enrolled file.
func (n *agentNode) uneditedVersion(ranOn []pool.Hash) (*folder.RegionVersion, error) {
	var edited pool.Member
	edited.Describe(n.regions.filed.Region)
	for _, file := range ranOn {
		if v, err := n.versionOf(file, n.inputs.RegionFile); err != nil || v.Fits(&edited) {
			return v, err
		}
	}
	return nil, nil
}

func (f *regionFiles) whyRefused(unedited *folder.RegionVersion, p *pool.Pool) string {
	if !f.filed.IsEditOf(unedited.Region) { // the enrolment of a first file does not show these
		return "it changes names, ends or the register: bring it in with 'tieline pool recut'"
	}
	for _, m := range f.waiting(p) {
		if v := f.fitting(m); v != nil && v != f.filed && v.Region.Register.Follows != f.filed.Digest().String() {
			return "an enrolled file waits to take its place, and was not compared with it: give the change as an input, " +
				"or run 'tieline pool recut' on that file, and restart"
		}
	}
	return ""
}

// waiting lists the agent's enrolments in the rosters to come, and any that awaits its amendment.
func (f *regionFiles) waiting(p *pool.Pool) (all []*pool.Member) {
	for version := p.Current().Version + 1; version <= p.Newest().Version; version++ {
		if r, _ := p.Version(version); p.At(r.FirstInterval).Current() == r { // or a later one takes its place at once
			all = append(all, r.Member(f.party.Config.Party))
		}
	}
	return slices.DeleteFunc(append(all, f.pending(p)), func(m *pool.Member) bool { return m == nil })
}

// pending is the folder's last enrolment, if no roster has had its equipment. Otherwise it is nil.
func (f *regionFiles) pending(p *pool.Pool) *pool.Member {
	last := f.party.LastEnrolled()
	if last == nil {
		return nil
	}
	v := f.fitting(last)
	if v == nil || slices.ContainsFunc(p.Enrolments(f.party.Config.Party), v.Fits) {
		return nil
	}
	return last
}

// replaceRegionFile puts the present version in place of region.json, unless that is an edit of it which awaits a restart.
func (n *agentNode) replaceRegionFile() error {
	f, path := n.regions, n.party.Path(folder.RegionFile)
	text, err := os.ReadFile(path)
	wasBid := bytes.Equal(text, f.filed.Text) && f.refusedFor == nil
	if err != nil || wasBid || bytes.Equal(text, f.present.Text) {
		return n.party.PutRegionInPlace(f.present)
	}
	region, err := folder.ReadRegion(path)
	if err == nil && (&folder.RegionVersion{Region: region}).IsEditOf(f.present.Region) {
		n.warnOfRegion("region.json has an edit, which holds once the agent is restarted")
		return n.party.AddRegionText(f.present.Text)
	}
	n.warnOfRegion("another file has come into force, and region.json had an edit that was never bid; it is kept in " +
		folder.RegionsDir + "/: make it again if it still holds, and restart")
	return n.party.PutRegionInPlace(f.present)
}
