package inputstest

import (
	"iter"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

// A Vault is the writes that the replicas have, oldest first. A copy of one is a backup.
type Vault struct {
	Writes [][]vault.Change
	// Lacks is how many of the oldest the agent's disk lacks.
	Lacks int
	// Reads counts the writes that Since has yielded.
	Reads int
	// Earlier is a chain that only the agent's disk has, or nil.
	Earlier *Vault

	claims []int // how many writes there were when each run began
}

// Write adds a write.
func (v *Vault) Write(changes ...vault.Change) { v.Writes = append(slices.Clip(v.Writes), changes) }

func (v *Vault) claim() { v.claims = append(slices.Clip(v.claims), len(v.Writes)) }

// chains lists those on the agent's disk, oldest first.
func (v *Vault) chains() []*Vault {
	if v == nil {
		return nil
	}
	return append(v.Earlier.chains(), v)
}

// refOf has the number of the chain for a digest.
func (v *Vault) refOf(writes int) vault.Ref {
	if writes == 0 {
		return vault.Ref{}
	}
	run, _ := slices.BinarySearch(v.claims, writes)
	return vault.Ref{Stamp: vault.Stamp{Run: uint64(run), Seq: uint64(writes)}, Digest: pool.Hash{byte(len(v.chains()))}}
}

// Status is what the agent would say of the vault.
func (v *Vault) Status() vault.Status {
	return vault.Status{Head: v.refOf(len(v.Writes)), Run: uint64(len(v.claims)), Recalled: true}
}

// Map is what the writes leave.
func (v *Vault) Map() map[string][]byte { return v.mapAfter(len(v.Writes)) }

func (v *Vault) mapAfter(writes int) map[string][]byte {
	all := map[string][]byte{}
	for _, c := range slices.Concat(v.Writes[:writes]...) {
		all[c.Key] = c.Value
		if len(c.Value) == 0 {
			delete(all, c.Key)
		}
	}
	return all
}

// At implements inputs.History.
func (v *Vault) At(write vault.Ref) (map[string][]byte, error) {
	return v.chains()[write.Digest[0]-1].mapAfter(int(write.Seq)), nil
}

// Relist implements inputs.History.
func (v *Vault) Relist() error { return nil }

// Since implements inputs.History.
func (v *Vault) Since(isLate func(vault.Write) (late, known bool)) iter.Seq2[vault.Write, error] {
	var writes []vault.Write
	for _, chain := range v.chains() {
		for n := chain.Lacks + 1; n <= len(chain.Writes); n++ {
			w := vault.Write{Ref: chain.refOf(n), Before: chain.refOf(n - 1), Changes: chain.Writes[n-1]}
			if late, known := isLate(w); late && known || len(writes) > 0 {
				writes = append(writes, w)
			}
		}
	}
	return func(yield func(vault.Write, error) bool) {
		for _, w := range writes {
			if v.Lacks > 0 && w.Before == v.refOf(v.Lacks) && !yield(vault.Write{}, vault.Gap{Entry: w.Before}) {
				return
			}
			v.Reads++
			if !yield(w, nil) {
				return
			}
		}
	}
}
