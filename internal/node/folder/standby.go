package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tieline.dev/tieline/internal/node/rights"
)

// SiteFile says whether an agent's folder is the live one. A folder that has never had a standby has none.
const SiteFile = "site.json"

// A Site is that file.
type Site struct {
	Standby bool   `json:"standby,omitempty"`
	Term    uint64 `json:"term,omitempty"`   // see vault.Copy
	Copied  bool   `json:"copied,omitempty"` // likewise
	Second  bool   `json:"second,omitempty"` // it is the standby that the roster lists, and runs beside the first copy
}

func (p *Party) loadSite() error {
	if err := readJSON(p.Path(SiteFile), &p.Site); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// SaveSite rewrites the file.
func (p *Party) SaveSite(s Site) error { return writeJSON(p.Path(SiteFile), s, public) }

// CheckLive keeps a standby from running or signing anything.
func (p *Party) CheckLive() error {
	if p.Site.Standby {
		return fmt.Errorf("%s is a standby: to move %s there, run 'tieline takeover %[1]s'", p.Dir, p.Config.Party)
	}
	return nil
}

// MakeStandby copies an agent's folder, but for its data and inputs, which a standby reads from the replicas.
// It notes in the folder that this has a standby.
func (p *Party) MakeStandby(dir string) error {
	if err := p.loadSite(); err != nil {
		return err
	}
	if err := p.copyTo(dir, Site{Standby: true}); err != nil || p.Site != (Site{}) {
		return err
	}
	return p.SaveSite(Site{Copied: true})
}

func (p *Party) copyTo(dir string, site Site) error {
	if p.Config.Party.IsReplica() {
		return errors.New("only an agent has a standby: the other replicas stand in for one that is lost")
	}
	joined, err := p.LoadPool()
	if err != nil {
		return err
	}
	files, err := p.lastingFiles()
	if err != nil {
		return err
	}
	if err := makeNew(dir, privateDir); err != nil {
		return err
	}
	// The mark comes first and the config last, so that a copy which is cut short cannot be started.
	standby := &Party{Dir: dir, Config: p.Config}
	standby.Config.Pool = PoolFile
	if err := standby.SaveSite(site); err != nil {
		return err
	}
	for _, name := range files {
		if err := copyFile(p.Path(name), standby.Path(name)); err != nil {
			return err
		}
	}
	if grants, err := p.Grants(); err == nil { // the lists may be where only the agent can read them
		if _, err := standby.RememberTokens(rights.Record{}.Edited(grants)); err != nil {
			return err
		}
	}
	if err := SavePool(standby.PoolPath(), joined); err != nil {
		return err
	}
	return standby.SaveConfig()
}

// lastingFiles lists what a standby takes as it is.
func (p *Party) lastingFiles() (names []string, err error) {
	err = fs.WalkDir(os.DirFS(p.Dir), ".", func(name string, entry fs.DirEntry, err error) error {
		skipped := slices.Contains([]string{dataDir, inputsDir, SiteFile, ConfigFile, PoolFile, handoverFile}, name)
		switch {
		case err != nil:
			return err
		case skipped && entry.IsDir():
			return fs.SkipDir
		case !skipped && !entry.IsDir() && !isTemporaryName(entry.Name()):
			names = append(names, name)
		}
		return nil
	})
	return names, err
}

func copyFile(from, to string) error {
	info, err := os.Stat(from)
	if err != nil {
		return err
	}
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(to), privateDir); err != nil {
		return err
	}
	return writeFile(to, data, info.Mode().Perm())
}
