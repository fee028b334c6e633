package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/volumes"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

// ReadOffline returns the inputs that an agent's folder holds: those of the last write to its vault or, if it has
// never had one, those that an upgrade has left for it. It changes nothing, and the agent may be running.
func ReadOffline(party *folder.Party, p *pool.Pool) (*inputs.Holdings, error) {
	values, err := lastOfVault(party)
	if err == nil && len(values) == 0 {
		values, err = readSeed(party.InputsDir())
	}
	if err != nil {
		return nil, fmt.Errorf("the inputs in %s cannot be read: %w", party.Dir, err)
	}
	return HoldingsIn(party, p, values)
}

// HoldingsIn is ReadOffline for a vault's map that is at hand.
func HoldingsIn(party *folder.Party, p *pool.Pool, values map[string][]byte) (*inputs.Holdings, error) {
	text, err := os.ReadFile(party.Path(folder.RegionFile))
	if err != nil {
		return nil, err
	}
	filed, err := folder.ParseRegionVersion(text)
	if err != nil {
		return nil, err
	}
	others, _ := party.RegionVersions() // the agent too passes over any that cannot be read
	return inputs.HoldingsOf(values, func(interval uint64) *inputs.Outlook {
		return inputs.OutlookOf(p.At(interval), party.Config.Party, append([]*folder.RegionVersion{filed}, others...), filed)
	})
}

// CheckFiles says why the files in an agent's folder could not be read beside some holdings, if they could not.
func CheckFiles(party *folder.Party, h *inputs.Holdings) error {
	contents, err := readAll(party.InputsDir())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, Parse(contents, h.Outlook().Networks(), h.Outlook().Settings).Err)
}

func lastOfVault(party *folder.Party) (map[string][]byte, error) {
	data, err := disk.OpenReadOnly(party.DataDir())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer data.Close()
	files := volumes.Open(data)
	if listed, err := files.Volumes(); err != nil || len(listed) == 0 {
		return nil, err
	}
	key, err := party.VaultKey()
	if err != nil {
		return nil, err
	}
	archive := vault.Archive{Files: files, Key: key, Region: party.Config.Party.ID}
	return (&vault.Reader{Archive: archive, Volumes: files.Volumes}).Last()
}

// readSeed returns what an upgrade has left in an inputs folder for an empty vault to begin with, or nil.
func readSeed(dir string) (map[string][]byte, error) {
	kept, err := disk.OpenReadOnly(filepath.Join(dir, KeptDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer kept.Close()
	stored, _, err := disk.ReadStore(kept)
	return seedIn(stored), err
}
