package proxy

import (
	"crypto/ed25519"

	"tieline.dev/tieline/internal/node/transport"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Keys are the parties' private link keys.
type Keys struct {
	replicas []ed25519.PrivateKey // those that the roster lists
	holders  map[transport.Key]holder
}

type holder struct {
	party pool.Party
	key   ed25519.PrivateKey
}

// NewKeys takes every generation of each party's keys. A party that dials with
// a retired one is passed on under that key, for the replica itself to refuse.
func NewKeys(r *pool.Roster, keyrings map[pool.Party]pool.Keyring) *Keys {
	k := &Keys{holders: map[transport.Key]holder{}}
	for _, m := range r.Replicas {
		k.replicas = append(k.replicas, keyrings[m.Party].For(r, m.Party).Link)
	}
	for party, ring := range keyrings {
		for _, secret := range ring {
			k.holders[transport.Key(secret.Link.Public().(ed25519.PublicKey))] = holder{party, secret.Link}
			if standby := pool.Standby(party.ID); !party.IsReplica() && r.HasStandby(party.ID) {
				k.holders[transport.KeyOf(secret.LinkOf(standby))] = holder{standby, secret.LinkOf(standby)}
			}
		}
	}
	return k
}

func (k *Keys) knows(key transport.Key) bool { return k.holders[key].key != nil }
