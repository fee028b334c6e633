package folder

import (
	"fmt"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/replica"
)

// found marks a replica's data folder as the start of the pool's history. A
// replica without that mark only ever learns history from the others.
func (p *Party) found() error {
	dir, err := disk.Open(p.DataDir())
	if err != nil {
		return err
	}
	defer dir.Close()
	if names, err := dir.List(); err != nil {
		return err
	} else if len(names) > 0 {
		return fmt.Errorf("%s is not empty, and a history can be founded only once: leave out --found", p.DataDir())
	}
	store, err := disk.OpenStore(dir)
	if err != nil {
		return err
	}
	return store.Write(disk.Changes(replica.Founded()))
}
