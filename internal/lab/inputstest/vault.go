package inputstest

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/vault"
)

// A Vault is the writes that the replicas have, oldest first. A copy of one is a backup.
type Vault struct{ Writes [][]vault.Change }

// Write adds a write.
func (v *Vault) Write(changes ...vault.Change) { v.Writes = append(slices.Clip(v.Writes), changes) }

// Map is what the writes leave.
func (v *Vault) Map() map[string][]byte {
	all := map[string][]byte{}
	for _, c := range slices.Concat(v.Writes...) {
		all[c.Key] = c.Value
		if len(c.Value) == 0 {
			delete(all, c.Key)
		}
	}
	return all
}
