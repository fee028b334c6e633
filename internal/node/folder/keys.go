package folder

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/protocol/pool"
)

// credentialsVariable names the folder in which systemd puts a service's
// credentials, decrypted and in memory that is never swapped.
const credentialsVariable = "CREDENTIALS_DIRECTORY"

// keysFile is keys.json. A generation's seed stays only until an amendment has retired it: see [Party.RetireKeys].
type keysFile struct {
	Seeds []pool.Hash `json:"secret_seeds"`
	// RetiredLinks are the TLS keys of retired generations, which can sign nothing of the pool's. A replica
	// that has missed the amendment knows the party by no other, and could not otherwise be told of it.
	RetiredLinks []pool.Hash `json:"retired_link_keys,omitempty"`
}

// ReadKeys returns a party's keys, oldest first: those in its credentials, and
// then those in keys.json, which may be missing if there are credentials.
func ReadKeys(dir string, self pool.Party) (pool.Keyring, error) {
	lent, own, err := readKeys(dir, self)
	return Extend(lent, own), err
}

// Extend returns a ring with those of the other keys that it lacks at its end.
func Extend(ring, others pool.Keyring) pool.Keyring {
	ring = slices.Clone(ring)
	for _, other := range others {
		if !slices.ContainsFunc(ring, func(s *pool.Secret) bool { return s.Seed == other.Seed }) {
			ring = append(ring, other)
		}
	}
	return ring
}

func readKeys(dir string, self pool.Party) (lent, own pool.Keyring, err error) {
	lent, err = readCredentials(self)
	if err != nil {
		return nil, nil, err
	}
	path := filepath.Join(dir, KeysFile)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		if len(lent) == 0 {
			return nil, nil, fmt.Errorf("%s is missing: restore it from your backup, or have systemd pass the credential %s1", path, credentialPrefix(self))
		}
		return lent, nil, nil
	}
	if err := checkPrivate(path); err != nil {
		return nil, nil, err
	}
	own, err = readKeysFile(path)
	return lent, own, err
}

// credentialPrefix has the party's name, since one process may run several agents.
func credentialPrefix(self pool.Party) string { return self.String() + ".keys." }

// readCredentials reads agent-7.keys.1, agent-7.keys.2 and so on, each of which
// was once a keys.json. Their modes are not checked: systemd shares them with
// the service by an access list, which looks like a right of the group.
func readCredentials(self pool.Party) (ring pool.Keyring, err error) {
	dir := os.Getenv(credentialsVariable)
	if dir == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, fmt.Errorf("$%s must name a folder of credentials: %w", credentialsVariable, err)
	}
	paths := map[int]string{}
	for _, entry := range entries {
		suffix, ours := strings.CutPrefix(entry.Name(), credentialPrefix(self))
		if !ours {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		number, _ := strconv.Atoi(suffix)
		if strconv.Itoa(number) != suffix {
			return nil, fmt.Errorf("the name of the credential %s must end in a plain number, as in %s1", path, credentialPrefix(self))
		}
		paths[number] = path
	}
	for _, number := range slices.Sorted(maps.Keys(paths)) {
		keys, err := readKeysFile(paths[number])
		if err != nil {
			return nil, err
		}
		ring = Extend(ring, keys)
	}
	return ring, nil
}

func readKeysFile(path string) (ring pool.Keyring, err error) {
	var file keysFile
	// The decoder's own error would quote a part of the secret.
	if err := readJSON(path, &file); err != nil || len(file.Seeds) == 0 {
		return nil, fmt.Errorf("%s cannot be read as a key file: check who owns it, or restore it from your backup", path)
	}
	for _, seed := range file.Seeds {
		ring = append(ring, pool.SecretFromSeed(seed))
	}
	return ring, nil
}

func (p *Party) loadKeys() (err error) {
	p.Keys, err = ReadKeys(p.Dir, p.Config.Party)
	return err
}

// RetiredLinks returns the TLS keys that keys.json has kept of retired generations, oldest first.
func (p *Party) RetiredLinks() (keys []ed25519.PrivateKey) {
	var file keysFile
	_ = readJSON(p.Path(KeysFile), &file) // ReadKeys says what is wrong with it, and it may be missing
	for _, seed := range file.RetiredLinks {
		keys = append(keys, ed25519.NewKeyFromSeed(seed[:]))
	}
	return keys
}

// saveKeys rewrites keys.json with a ring, and keeps the TLS keys of retired generations.
func (p *Party) saveKeys(ring pool.Keyring, retired ...*pool.Secret) error {
	var file keysFile
	for _, key := range p.RetiredLinks() {
		file.RetiredLinks = append(file.RetiredLinks, pool.Hash(key.Seed()))
	}
	for _, s := range retired {
		file.RetiredLinks = append(file.RetiredLinks, pool.Hash(s.Link.Seed()))
	}
	for _, s := range ring {
		file.Seeds = append(file.Seeds, s.Seed)
	}
	return writeJSON(p.Path(KeysFile), &file, private)
}

// RetireKeys takes out of keys.json the seeds that pl has retired. Keys that were stolen at different times could otherwise
// add up to a whole roster's. It waits until the party's pool.json has retired them too, since no old disk can then take the party
// back to a roster that lists them. It does nothing unless keys.json also holds the key in force.
func (p *Party) RetireKeys(pl *pool.Pool) error {
	self := p.Config.Party
	split := func(pl *pool.Pool) (kept, retired pool.Keyring) {
		_, own, _ := readKeys(p.Dir, self)
		if own.For(pl.Current(), self) == nil {
			return own, nil
		}
		for _, s := range own {
			if pl.HasRetired(s.Key()) {
				retired = append(retired, s)
			} else {
				kept = append(kept, s)
			}
		}
		return kept, retired
	}
	if _, retired := split(pl); len(retired) == 0 {
		return nil
	}
	filed, err := p.LoadPool()
	if err != nil {
		return err
	}
	return locked(p.Dir, func() error {
		if kept, retired := split(filed); len(retired) > 0 {
			return p.saveKeys(kept, retired...)
		}
		return nil
	})
}

// NewKeys adds a generation of keys, which is on disk before anyone sees it.
// It goes to keys.json, where a running party finds it. Keys that came from
// credentials are never written there.
func (p *Party) NewKeys() (*pool.Secret, error) {
	secret, err := pool.NewSecret(rand.Reader)
	if err != nil {
		return nil, err
	}
	return secret, locked(p.Dir, func() error {
		lent, own, err := readKeys(p.Dir, p.Config.Party)
		if err != nil {
			return err
		}
		own = append(own, secret)
		p.Keys = Extend(lent, own)
		return p.saveKeys(own)
	})
}
