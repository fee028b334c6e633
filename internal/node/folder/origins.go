package folder

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Origins say which of the versions in RegionsDir the agent has made itself, by carrying an edit.
type Origins map[pool.Hash]Origin

// An Origin is that of one such version.
type Origin struct {
	From pool.Hash `json:"from"` // the version without the edit
	// Awaits is the edited region.json, until the vault is known to have that.
	Awaits pool.Hash `json:"awaits,omitzero"`
}

func (p *Party) originsPath() string { return filepath.Join(p.Path(RegionsDir), "origins") }

// Origins reads the folder's.
func (p *Party) Origins() (Origins, error) {
	all := Origins{}
	if err := readJSON(p.originsPath(), &all); !errors.Is(err, fs.ErrNotExist) {
		return all, err
	}
	return all, nil
}

// NoteOrigins adds some, or replaces them. It must come before their versions are added.
func (p *Party) NoteOrigins(more Origins) error {
	if len(more) == 0 {
		return nil
	}
	all, _ := p.Origins() // a damaged note starts anew
	maps.Copy(all, more)
	if err := makeOwnDir(p.Dir, RegionsDir); err != nil {
		return err
	}
	return writeJSON(p.originsPath(), all, private)
}

// SettleOrigins is for a folder that is level with its vault.
func (p *Party) SettleOrigins() error {
	all, _ := p.Origins() // a damaged note awaits nothing
	settled := Origins{}
	for version, o := range all {
		if !o.Awaits.IsZero() {
			settled[version] = Origin{From: o.From}
		}
	}
	return p.NoteOrigins(settled)
}

// descends reports whether a version was made from another. Edits that are taken back make rings.
func (all Origins) descends(version, from pool.Hash) bool {
	for range len(all) {
		version = all[version].From
		if version == from {
			return true
		}
	}
	return false
}

// KeepEdits is for a file that has just been added to RegionsDir. If it was there before, and edits were carried to it,
// it gets those again that region.json still has.
func (p *Party) KeepEdits() error {
	versions, _ := p.RegionVersions() // the agent too passes over what cannot be read
	origins, _ := p.Origins()
	at := slices.IndexFunc(versions, func(v *RegionVersion) bool {
		return !bytes.Equal(v.Text, versions[0].Text) && origins.descends(v.Digest(), versions[0].Digest())
	})
	if at < 0 {
		return nil
	}
	present, err := ReadRegion(p.Path(RegionFile))
	if err != nil {
		return err
	}
	given, edit := versions[0], Edit{versions[0].Region, versions[at].Region}
	var undone []string
	for _, r := range grid.Revisions(edit.Was, edit.Is, present) {
		if !r.Made {
			undone = append(undone, r.Name)
		}
	}
	carried := edit.CarryTo(given, undone)
	if carried.RegionVersion == given {
		return nil
	}
	if err := p.NoteOrigins(Origins{carried.Digest(): {From: given.Digest()}}); err != nil {
		return err
	}
	return p.AddRegionText(carried.Text)
}
