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
	"tieline.dev/tieline/internal/protocol/pool"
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
		return fmt.Errorf("%s is a cold standby, so neither it nor any folder named with it can run: leave it out, and make it again "+
			"with 'tieline standby' (see \"keep a standby\" under format 5 in CHANGELOG.md). If the live copy is lost and "+
			"its machine is off, remove %s, and this one takes its place", p.Dir, p.Path(coldFile))
	}
	return nil
}

// CheckFirstCopy keeps a standby from signing for its operator. Only one folder can remember what that has signed.
func (p *Party) CheckFirstCopy() error {
	if p.Config.Standby {
		return fmt.Errorf("%s is a standby: do this in the folder of the first copy. If that is lost for good, "+
			"make it again with 'tieline standby %[1]s NEW --first-copy'", p.Dir)
	}
	return p.CheckNotCold()
}

// makeCopy makes a folder for the region's other copy.
func (p *Party) makeCopy(joined *pool.Pool, dir string) error {
	config := p.Config
	config.Pool, config.Standby = PoolFile, !config.Standby
	other, err := p.copyTo(dir, config)
	if err != nil {
		return err
	}
	if err := SavePool(other.PoolPath(), joined); err != nil {
		return err
	}
	return other.SaveConfig()
}

// copyTo copies an agent's folder, but for its data and inputs, which the new copy reads from the replicas.
// The caller saves the config last, so that a copy which is cut short cannot be started.
func (p *Party) copyTo(dir string, config Config) (*Party, error) {
	files, err := p.lastingFiles()
	if err != nil {
		return nil, err
	}
	if err := makeNew(dir, privateDir); err != nil {
		return nil, err
	}
	other := &Party{Dir: dir, Config: config}
	for _, name := range files {
		if err := copyFile(p.Path(name), other.Path(name)); err != nil {
			return nil, err
		}
	}
	if grants, err := p.Grants(); err == nil { // the lists may be where only the agent can read them
		if _, err := other.RememberTokens(rights.Record{}.Edited(grants)); err != nil {
			return nil, err
		}
	}
	return other, nil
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
