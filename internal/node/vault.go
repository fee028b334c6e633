package node

import (
	"fmt"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/volumes"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/vault"
)

// ListVault returns the newest writes of a region's vault that a party has. The party may be running.
func ListVault(party *folder.Party, region, most int) ([]vault.Listed, error) {
	p, err := party.LoadPool()
	if err != nil {
		return nil, err
	}
	data, err := disk.OpenReadOnly(party.DataDir())
	if err != nil {
		return nil, err
	}
	defer data.Close()
	state, damaged, err := disk.ReadStore(data)
	if err != nil {
		return nil, err
	} else if damaged {
		return nil, fmt.Errorf("the state in %s is damaged; ask another party", party.DataDir())
	}
	p, err = machine.StoredPool(p, state)
	if err != nil {
		return nil, err
	}
	return vault.List(volumes.Open(data), region, vault.StoredHead(p, region, state), most)
}
