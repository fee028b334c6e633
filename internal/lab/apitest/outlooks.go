package apitest

import (
	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/outlooks"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Outlooks is the replica's real shelf, on a disk in memory.
func (r *Replica) Outlooks() *outlooks.Shelf {
	r.shelved.Do(func() {
		r.outlooks = outlooks.New(r.Pool, func() (disk.FS, error) { return disktest.New(), nil }, outlooks.MaxBytes)
	})
	return r.outlooks
}

// Advise has the replica keep some advisory dispatches, genuine or not.
func (r *Replica) Advise(all ...*signed.Advice) {
	for _, a := range all {
		if err := r.Outlooks().Add(a); err != nil {
			panic(err)
		}
	}
}
