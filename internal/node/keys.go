package node

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
)

// keys is a party's keyring, which its operator may add to while it runs.
type keys struct {
	dir  string
	self pool.Party // for an agent, the copy

	retired []ed25519.PrivateKey // the TLS keys of generations that had left the key file at the start

	mu     sync.Mutex
	ring   pool.Keyring // oldest first
	loaded time.Time
}

func (k *keys) all() pool.Keyring {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.ring
}

// reload reads the key file again, at most once in rebuildPause. The keys in
// memory always stay: an operator who has encrypted the file removes it.
func (k *keys) reload() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if time.Since(k.loaded) < rebuildPause {
		return
	}
	k.loaded = time.Now()
	if ring, err := folder.ReadKeys(k.dir, k.self.Member()); err == nil {
		k.ring = folder.Extend(k.ring, ring)
	}
}

// expire has the next reload read the file, however recent the last one was.
func (k *keys) expire() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.loaded = time.Time{}
}

// anyLink returns each of the party's TLS keys in turn, from the newest back.
func (k *keys) anyLink(turn int) ed25519.PrivateKey {
	links := slices.Clone(k.retired)
	for _, s := range k.all() {
		links = append(links, s.LinkOf(k.self))
	}
	return links[len(links)-1-turn%len(links)]
}

// link returns, at turn 0, the TLS key that the roster lists, and at later turns
// each newer one. A party that was away when its key was rotated can learn of
// that only over a link, and can get a link only with the new key.
func (k *keys) link(p *pool.Pool, turn uint32) ed25519.PrivateKey {
	ring := k.all()
	ring = ring[max(slices.Index(ring, ring.For(p.Current(), k.self.Member())), 0):]
	return ring[turn%uint32(len(ring))].LinkOf(k.self)
}
