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
	// Reads counts the writes that Back has yielded.
	Reads int

	claims []int // how many writes there were when each run began
}

// Write adds a write.
func (v *Vault) Write(changes ...vault.Change) { v.Writes = append(slices.Clip(v.Writes), changes) }

func (v *Vault) claim() { v.claims = append(slices.Clip(v.claims), len(v.Writes)) }

func (v *Vault) refOf(writes int) vault.Ref {
	if writes == 0 {
		return vault.Ref{}
	}
	run, _ := slices.BinarySearch(v.claims, writes)
	return vault.Ref{Stamp: vault.Stamp{Run: uint64(run), Seq: uint64(writes)}, Digest: pool.Hash{1}}
}

// Status is what the agent would say of the vault.
func (v *Vault) Status() vault.Status {
	return vault.Status{Head: v.refOf(len(v.Writes)), Run: uint64(len(v.claims)), Recalled: true}
}

// Map is what the writes leave.
func (v *Vault) Map() map[string][]byte {
	all, _ := v.At(v.Status().Head)
	return all
}

// At implements inputs.History.
func (v *Vault) At(write vault.Ref) (map[string][]byte, error) {
	all := map[string][]byte{}
	for _, c := range slices.Concat(v.Writes[:write.Seq]...) {
		all[c.Key] = c.Value
		if len(c.Value) == 0 {
			delete(all, c.Key)
		}
	}
	return all, nil
}

// Back implements inputs.History.
func (v *Vault) Back(head vault.Ref) iter.Seq2[vault.Write, error] {
	return func(yield func(vault.Write, error) bool) {
		for n := int(head.Seq); n > v.Lacks; n-- {
			v.Reads++
			if !yield(vault.Write{Ref: v.refOf(n), Changes: v.Writes[n-1]}, nil) {
				return
			}
		}
		if v.Lacks > 0 {
			yield(vault.Write{}, vault.ErrMissing)
		}
	}
}
