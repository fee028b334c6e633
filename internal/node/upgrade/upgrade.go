// Package upgrade takes a pool from a past format to today's, in the steps of docs/procedures.md.
//
//  1. Each party makes its [Plan], which changes nothing. An agent's has its new [Plan.Enrolment].
//  2. Each replica gives a [Summary], and anyone drafts the switch from a majority of those, with [Draft].
//  3. Each operator checks it, and gives a [Consent].
//  4. Each party stops, and converts its [Folder].
//
// A pool of format 3 or 4 runs until the last step. One of format 1 or 2 stops before the second: see closing.go.
// Ledgers, proofs, bids and signed amendments keep their bytes, which package past reads.
package upgrade

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// CheckCurrent fails, and says what to run, unless a party may start with this pool.json and this store.
func CheckCurrent(party *folder.Party, filed *pool.Pool, stored map[string][]byte) error {
	if formatOf(filed, stored) >= pool.OldestLiveFormat || len(stored) == 0 && !filed.Newest().IsPast() {
		return nil
	}
	return fmt.Errorf("%s is from before format %d: %w", party.Dir, pool.OldestLiveFormat, ErrOld)
}

// ErrOld says what to do about a folder that has not been converted.
var ErrOld = errors.New(`once the operators have switched the pool, run 'tieline upgrade DIR --pool pool.json' on it. ` +
	`See "Upgrading to format 5" in docs/procedures.md`)

// formatOf is the format of a store. No program stores a switch to a format that it does not know, and Folder
// stores that last, in one write with its other changes. So it tells, even in a store that a backup has restored.
func formatOf(p *pool.Pool, stored map[string][]byte) int {
	format := p.Founding.Format
	var amendments message.Amendments
	if machine.Load(stored, amendmentsKey, &amendments) == nil {
		for _, a := range amendments.List {
			format = max(format, a.Format)
		}
	}
	return format
}

// Folder converts a stopped party's folder for a pool that has been switched, and returns what its operator
// should know. It is safe to repeat. If it is cut short, neither program starts on the folder until it has been.
func Folder(party *folder.Party, switched *pool.Pool) (notes []string, err error) {
	if switched.Newest().IsPast() {
		return nil, fmt.Errorf("that pool.json is still in format %d: give --pool the one to which 'tieline pool "+
			"amend' has added the switch",
			switched.Format)
	}
	data, err := party.OpenStopped()
	if err != nil {
		return nil, err
	}
	defer data.Close()
	return convert(party, switched, data)
}

func convert(party *folder.Party, switched *pool.Pool, data disk.FS) (notes []string, err error) {
	store, err := disk.OpenStore(data)
	if err != nil {
		return nil, err
	}
	plan, err := newPlan(party, switched, data, store.All())
	if err != nil {
		return nil, fmt.Errorf("nothing has been changed: %w", err)
	}
	shutOut := func() error { return disk.MarkFormat(data, pool.OldestLiveFormat) }
	savePool := func() error { return folder.SavePool(party.PoolPath(), switched) }
	for _, write := range slices.Concat([]func() error{shutOut, savePool}, plan.writes) {
		if err := write(); err != nil {
			return nil, err
		}
	}
	if len(plan.changes.Store) == 0 {
		return plan.Notes, nil
	}
	return plan.Notes, store.Write(disk.Changes(plan.changes.Store))
}
