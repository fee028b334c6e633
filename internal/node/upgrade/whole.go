package upgrade

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Dir is [Folder] for a party's folder, and [WholePool] for a whole pool's. poolFile is by default the party's own.
func Dir(dir, poolFile string) (notes []string, err error) {
	if _, err := os.Stat(folder.Dir(dir, pool.Replica(1))); err == nil && poolFile == "" {
		return WholePool(dir)
	}
	party, err := folder.Open(dir)
	if err != nil {
		return nil, err
	}
	switched, err := folder.ReadPool(cmp.Or(poolFile, party.PoolPath()), pool.Hash{})
	if err != nil {
		return nil, err
	}
	return Folder(party, switched)
}

// WholePool takes every step for a folder from 'tieline pool init', which holds all the parties and their keys.
// It is safe to repeat.
func WholePool(dir string) (notes []string, err error) {
	p, err := folder.OpenPool(dir)
	if err != nil {
		return nil, err
	}
	var parties []*folder.Party
	for _, m := range p.Newest().Members() {
		party, err := folder.Open(folder.Dir(dir, m.Party))
		if err != nil {
			return nil, err
		}
		parties = append(parties, party)
	}
	if p.Newest().IsPast() {
		p, err = switchByAll(p, parties)
		if err != nil {
			return nil, err
		}
		if err := folder.SavePool(filepath.Join(dir, folder.PoolFile), p); err != nil {
			return nil, err
		}
	}
	for _, party := range parties {
		own, err := Folder(party, p)
		if err != nil {
			return nil, err
		}
		for _, note := range own {
			notes = append(notes, fmt.Sprintf("%s: %s", party.Config.Party, note))
		}
	}
	return notes, nil
}

func switchByAll(p *pool.Pool, parties []*folder.Party) (*pool.Pool, error) {
	var replicas []string
	var agents []*folder.Party
	for _, party := range parties {
		if party.Config.Party.IsReplica() {
			replicas = append(replicas, party.Dir)
		} else {
			agents = append(agents, party)
		}
	}
	ledgers, err := ReadSummaries(replicas...)
	if err != nil {
		return nil, err
	}
	now := p.Newest()
	a := &pool.Amendment{Version: now.Version + 1, Parent: now.Hash, Format: pool.OldestLiveFormat,
		Reason: "tieline upgrade"}
	if err := Draft(p, a, ledgers); err != nil {
		return nil, err
	}
	for _, party := range agents {
		c, err := Consent(party, p, a, ledgers, func() (*folder.Consent, error) { return party.Consent(p, a) })
		if err != nil {
			return nil, err
		}
		a.Add(c.Consent)
	}
	return p.Amend(a)
}
