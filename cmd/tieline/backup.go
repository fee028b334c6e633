package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node"
	"tieline.dev/tieline/internal/node/folder"
)

func backupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup FOLDER BACKUP",
		Short: "Copy a replica's ledger and state, while it runs",
		Long: `Copy the data of the replica in FOLDER into the folder BACKUP, checking every
record. Run again with the same BACKUP, it copies only what is new, and mends what
has been damaged there since.

A backup holds no keys, config or pool.json: keep those apart.`,
		Example: "  tieline backup westmark/replica-1 /mnt/backup/replica-1",
		Args:    exactArgs(2),
		RunE:    copyReplicaData(node.Backup, "The backup holds the ledger up to interval %d.\n"),
	}
}

func restoreCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "restore FOLDER BACKUP",
		Short: "Fill a replica's empty data folder from its backup",
		Long: `Fill the empty data folder of the stopped replica in FOLDER from BACKUP.

Once started, the replica fetches what is newer from the others before it votes
or answers. It would do that from an empty folder too; a backup saves the time,
and is the only way back if every replica has lost its disk.`,
		Example: "  tieline restore westmark/replica-1 /mnt/backup/replica-1",
		Args:    exactArgs(2),
		RunE:    copyReplicaData(node.Restore, "Restored the ledger up to interval %d. Start the replica, and it fetches the rest.\n"),
	}
}

func copyReplicaData(copyData func(*folder.Party, string) (uint64, error), success string) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		party, err := folder.OpenConfig(args[0]) // a ledger is copied without the keys, which may be encrypted
		if err != nil {
			return err
		}
		last, err := copyData(party, args[1])
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), success, last)
		return err
	}
}
