// Package upgrade takes a stopped pool from format 1 or 2 to format 3, in the steps of docs/procedures.md.
//
//  1. Each replica gives a [Summary] of its ledger.
//  2. Anyone drafts the switch from a majority of those, with [Draft].
//  3. Each operator checks it, and gives a [Consent] that shuts the old program out.
//  4. Each party converts its [Folder].
//
// Ledgers, proofs and signed amendments keep their bytes, which package past reads.
package upgrade

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

// CheckCurrent fails, and says what to run, unless a party may start with this pool.json and this store.
func CheckCurrent(party *folder.Party, filed *pool.Pool, stored map[string][]byte) error {
	if isConverted(filed, stored) || len(stored) == 0 && !filed.Newest().IsPast() {
		return nil
	}
	return fmt.Errorf("%s is from before format %d: %w", party.Dir, pool.OldestLiveFormat, ErrOld)
}

// ErrOld says what to do about a folder that has not been converted.
var ErrOld = errors.New(`once the operators have switched the pool, run 'tieline upgrade DIR --pool pool.json' on it. ` +
	`See "Upgrading to format 3" in docs/procedures.md`)

// isConverted reports whether a store is of a live format. No older program can have stored the switch, and
// Folder stores it last, in one write with its other changes. So it tells, even in a store that a backup has restored.
func isConverted(p *pool.Pool, stored map[string][]byte) bool {
	if p.Founding.Format >= pool.OldestLiveFormat {
		return true
	}
	var amendments message.Amendments
	err := machine.Load(stored, amendmentsKey, &amendments)
	return err == nil && slices.ContainsFunc(amendments.List, (*pool.Amendment).ClosesLedger)
}

// Folder converts a stopped party's folder for a pool that has been switched, and returns what its operator
// should know. It is safe to repeat. If it is cut short, neither program starts on the folder until it has been.
func Folder(party *folder.Party, switched *pool.Pool) (notes []string, err error) {
	if switched.Fingerprint() != party.Config.Fingerprint {
		return nil, fmt.Errorf("%s belongs to another pool than that pool.json", party.Dir)
	}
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
	notes, err = convert(party, switched, data)
	if err != nil {
		return notes, err
	}
	more, err := stepRatings(party, switched)
	return append(notes, more...), err
}

func convert(party *folder.Party, switched *pool.Pool, data disk.FS) (notes []string, err error) {
	store, err := disk.OpenStore(data)
	if err != nil {
		return nil, err
	}
	var changes machine.Output
	if !isConverted(switched, store.All()) {
		if err := checkHeld(party, switched, data, store.All()); err != nil {
			return nil, fmt.Errorf("nothing has been changed: %w", err)
		}
		changes = changesTo(store.All(), switched)
		if party.Config.Party.IsReplica() && endsAtTheSwitch(switched, data, store.All()) {
			at := slices.IndexFunc(switched.Amendments, (*pool.Amendment).ClosesLedger)
			vault.MarkBegun(changes.Store, switched.Amendments[at].Version)
		}
		if party.Config.Party.IsReplica() {
			keepLegacies(&changes, store.All(), lastParts(data))
		} else {
			keepShared(&changes, store.All(), switched, party.Config.Party.ID)
		}
	}
	if err := disk.MarkFormat(data, pool.OldestLiveFormat); err != nil {
		return nil, err
	}
	if err := folder.SavePool(party.PoolPath(), switched); err != nil {
		return nil, err
	}
	if !party.Config.Party.IsReplica() { // an old copy of the inputs may have been restored into a converted folder
		notes, err = stepInputs(party, decided(store.All()).Last())
	}
	if err != nil || len(changes.Store) == 0 {
		return notes, err
	}
	if !party.Config.Party.IsReplica() {
		if err := party.DeriveVaultKey(switched); err != nil {
			return nil, err
		}
		notes = append(notes, fmt.Sprintf("Back up %s now: without it the region's inputs cannot be read. "+
			"If you already keep one that differs, put that here instead.",
			party.Path(folder.VaultKeyFile)))
	}
	return notes, store.Write(disk.Changes(changes.Store))
}

// checkHeld sees that the switch follows the party's own amendments, and has room for its newest outcome.
func checkHeld(party *folder.Party, switched *pool.Pool, data disk.FS, stored map[string][]byte) error {
	if _, err := machine.StoredPool(switched, stored); err != nil {
		return err
	}
	latest := decided(stored)
	if party.Config.Party.IsReplica() {
		l, err := ledger.OpenReadOnly(data)
		if err != nil {
			return err
		}
		if record, err := history.Get(l, l.Last()); err == nil { // a replica mends a damaged record by itself
			latest = &record.Outcome
		}
	}
	switch {
	case latest == nil || latest.Committed(switched) == nil:
		return nil
	case latest.Confirmed != nil:
		return fmt.Errorf("%s holds an outcome of interval %d that the agents confirmed, and the switch would void "+
			"it: "+
			"start no party, and tell the other operators", party.Dir, latest.Last())
	case party.Config.Party.IsReplica():
		return fmt.Errorf("the replicas alone refused interval %d, and the switch does not list that: "+
			"move %s aside and run this again, and the replica will fetch the history", latest.Last(), party.DataDir())
	}
	return nil // see changesTo
}

// endsAtTheSwitch reports whether a replica's disk is the one on which it stopped for the switch. The vaults begin there,
// so it has none to fetch. Any other may be a backup of a replica that has stored some since.
func endsAtTheSwitch(switched *pool.Pool, data disk.FS, stored map[string][]byte) bool {
	l, err := ledger.OpenReadOnly(data)
	return err == nil && stored["founded"] != nil && l.Last() >= switched.Closing().Closes
}
