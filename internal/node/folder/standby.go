package folder

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tieline.dev/tieline/internal/node/rights"
)

// coldFile marked a standby of formats 3 and 4, which had the first copy's whole vote and so must not run beside it.
const coldFile = "site.json"

// CheckNotCold keeps such a folder from starting unawares.
func (p *Party) CheckNotCold() error {
	text, err := os.ReadFile(p.Path(coldFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var site struct{ Standby bool }
	if err := cmp.Or(err, json.Unmarshal(text, &site)); err != nil {
		return fmt.Errorf("%s: %w", p.Path(coldFile), err)
	}
	if site.Standby {
		return fmt.Errorf("%s is a cold standby: make it again with 'tieline standby'. If the live copy is lost and "+
			"its machine is off, remove %s, and this one takes its place", p.Dir, p.Path(coldFile))
	}
	return nil
}

// CheckFirstCopy keeps a standby from signing for its operator. Only one folder can remember what that has signed.
func (p *Party) CheckFirstCopy() error {
	if p.Config.Standby {
		return fmt.Errorf("%s is a standby: do this in the folder of the first copy", p.Dir)
	}
	return p.CheckNotCold()
}

// copyTo copies an agent's folder, but for its data and inputs, which a standby reads from the replicas.
func (p *Party) copyTo(dir string) error {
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
	// The config comes last, so that a copy which is cut short cannot be started.
	standby := &Party{Dir: dir, Config: p.Config}
	standby.Config.Pool, standby.Config.Standby = PoolFile, true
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
		skipped := slices.Contains([]string{dataDir, inputsDir, coldFile, ConfigFile, PoolFile, handoverFile}, name)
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
