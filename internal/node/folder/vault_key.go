package folder

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

// VaultKeyFile holds the key under which the replicas keep an agent's inputs. Rotations leave it alone.
const VaultKeyFile = "vault.key"

// VaultKey reads an agent's vault key. It never makes one, since a new key could not read the region's inputs.
func (p *Party) VaultKey() (key vault.Key, err error) {
	path := p.Path(VaultKeyFile)
	if err := checkPrivate(path); err != nil {
		return key, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return key, err
	}
	secret, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(secret) != len(key) {
		return key, fmt.Errorf("%s must hold %d hexadecimal digits: restore it from your backup", path, 2*len(key))
	}
	return vault.Key(secret), nil
}

// MakeVaultKey gives an agent's folder a vault key, unless it has one. It is only for a vault that is empty.
func (p *Party) MakeVaultKey() error {
	var key vault.Key
	rand.Read(key[:])
	return p.offerVaultKey(key)
}

// DeriveVaultKey is MakeVaultKey for a folder from before there were vaults, which cannot know whether a copy of it
// has begun one. Every copy gets the same key, from the secret that the last roster of those days lists.
func (p *Party) DeriveVaultKey(switched *pool.Pool) error {
	for version := switched.Newest().Version; version >= 1; version-- {
		r, _ := switched.Version(version)
		if secret := p.Keys.For(r, p.Config.Party); r.IsFormat1or2() && secret != nil {
			key, err := hkdf.Key(sha256.New, secret.Seed[:], r.Hash[:], "tieline/4/first-vault-key", len(vault.Key{}))
			if err != nil {
				return err
			}
			return p.offerVaultKey(vault.Key(key))
		}
	}
	return p.MakeVaultKey() // no copy with these keys was ever a member
}

func (p *Party) offerVaultKey(key vault.Key) error {
	path := p.Path(VaultKeyFile)
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := p.SaveGeneration(0); err != nil { // so that even the first backup says how old it is
		return err
	}
	return writeFile(path, []byte(hex.EncodeToString(key[:])+"\n"), private)
}
