package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/waits"
)

// A replica keeps its accounts in one file of its data folder, with a slot for each of the last intervals.
// A slot has an account as JSON, padded with spaces, and a checksum. It is never synced, since no
// interval should wait for that. So a loss of power may take the newest, and a backup has none.
const (
	accountsFile     = "waits"
	accountsKept     = 7 * 288 // a week, at five minutes
	accountSlotBytes = 4096
)

func accountOffset(interval uint64) int64 { return int64(interval%accountsKept) * accountSlotBytes }

// keepAccounts runs on the loop. It comes before an outcome is announced, so that its first reader finds the account.
func (r *Replica) keepAccounts(accounts []replica.Account) {
	for _, a := range accounts {
		if err := writeAccount(r.data, a); err != nil {
			r.log.complain("an interval's waits are not kept", r.self, err)
		}
	}
}

func writeAccount(data disk.FS, a replica.Account) error {
	const checksumBytes = 4
	text, err := json.Marshal(a)
	if err != nil {
		return err
	}
	room := accountSlotBytes - checksumBytes - len(text)
	if room < 0 {
		return fmt.Errorf("the account has %d bytes", len(text))
	}
	file, err := data.Open(accountsFile)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = data.Create(accountsFile)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(disk.AppendChecksum(append(text, bytes.Repeat([]byte(" "), room)...)), accountOffset(a.Interval))
	return errors.Join(err, file.Close())
}

// readAccount returns nil if the slot is empty, damaged or another interval's.
func readAccount(data disk.FS, interval uint64) *waits.Account {
	file, err := data.Open(accountsFile)
	if err != nil {
		return nil
	}
	defer file.Close()
	slot := make([]byte, accountSlotBytes)
	_, _ = file.ReadAt(slot, accountOffset(interval)) // the checksum shows whether all was read
	var a replica.Account
	if !disk.ChecksumHolds(slot) || json.NewDecoder(bytes.NewReader(slot)).Decode(&a) != nil || a.Interval != interval {
		return nil
	}
	return a.Account
}

// Waits is the replica's own word on a committed interval.
func (r *Replica) Waits(_ context.Context, interval uint64) []waits.Word {
	word := waits.Word{Replica: r.self.ID, Account: readAccount(r.data, interval)}
	switch latest, _ := r.Committed(); {
	case word.Account != nil:
	case interval+accountsKept <= latest:
		word.Missing = fmt.Sprintf("it keeps the accounts of only the last %d intervals", accountsKept)
	default:
		word.Missing = "it did not see that interval open, or has lost its account"
	}
	return []waits.Word{word}
}
