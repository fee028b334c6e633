package folder

import (
	"crypto/rand"
	"fmt"

	"tieline.dev/tieline/internal/protocol/pool"
)

// keysFile is keys.json. Old generations stay, because a party that comes back
// with an old disk needs the key of the old roster until it has caught up.
type keysFile struct {
	Seeds []pool.Hash `json:"secret_seeds"`
}

func (p *Party) loadKeys() error {
	path := p.Path(KeysFile)
	if err := checkPrivate(path); err != nil {
		return err
	}
	var file keysFile
	// The decoder's own error would quote a part of the secret.
	if err := readJSON(path, &file); err != nil || len(file.Seeds) == 0 {
		return fmt.Errorf("%s cannot be read as a key file: check who owns it, or restore it from your backup", path)
	}
	p.Keys = nil
	for _, seed := range file.Seeds {
		p.Keys = append(p.Keys, pool.SecretFromSeed(seed))
	}
	return nil
}

// SaveKeys rewrites keys.json.
func (p *Party) SaveKeys() error {
	var file keysFile
	for _, s := range p.Keys {
		file.Seeds = append(file.Seeds, s.Seed)
	}
	return writeJSON(p.Path(KeysFile), &file, private)
}

// NewKeys adds a generation of keys, which is on disk before anyone sees it.
func (p *Party) NewKeys() (*pool.Secret, error) {
	secret, err := pool.NewSecret(rand.Reader)
	if err != nil {
		return nil, err
	}
	return secret, locked(p.Dir, func() error {
		if err := p.loadKeys(); err != nil {
			return err
		}
		p.Keys = append(p.Keys, secret)
		return p.SaveKeys()
	})
}
