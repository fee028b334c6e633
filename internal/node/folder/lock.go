package folder

import (
	"errors"
	"fmt"
	"os"

	"tieline.dev/tieline/internal/node/disk"
)

// LockDir is an empty folder that the party keeps locked while it runs. The lock on its data folder
// is not enough, since an operator may move that aside.
func (p *Party) LockDir() string { return p.Path("lock") }

// StoppedData is a party's data folder. The party cannot start until it is closed.
type StoppedData struct {
	*disk.Dir
	lock *disk.Dir
}

// Close lets the party start.
func (d *StoppedData) Close() error { return errors.Join(d.Dir.Close(), d.lock.Close()) }

// OpenStopped opens the data folder for a command that must not share it with the party.
func (p *Party) OpenStopped() (_ *StoppedData, err error) {
	if info, err := os.Stat(p.Dir); err == nil && int(ownerOf(info).Uid) != os.Geteuid() {
		return nil, fmt.Errorf("run this as the user who owns %s, or the party could not use the files that it makes", p.Dir)
	}
	defer func() {
		if errors.Is(err, disk.ErrLocked) {
			err = fmt.Errorf("%s is running: stop it first", p.Config.Party)
		}
	}()
	data := new(StoppedData)
	data.lock, err = disk.Open(p.LockDir())
	if err != nil {
		return nil, err
	}
	data.Dir, err = disk.Open(p.DataDir())
	if err != nil {
		return nil, errors.Join(err, data.lock.Close())
	}
	if _, err := disk.FormatOf(data); err != nil {
		return nil, errors.Join(err, data.Close())
	}
	return data, nil
}
