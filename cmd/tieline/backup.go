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
		Short: "Copy a replica's or an agent's data, while it runs",
		Long: `Copy the data of the party in FOLDER into the folder BACKUP, checking every record.
That is a replica's ledger and every region's vault, or an agent's own vault. Run again
with the same BACKUP, it copies only what is new, and mends what has been damaged there.
Test a backup with 'tieline audit --pool FOLDER BACKUP'.

A backup holds no keys, config or pool.json: keep those apart. An agent's inputs cannot
be read without its vault.key.`,
		Example: "  tieline backup westmark/replica-1 /mnt/backup/replica-1",
		Args:    exactArgs(2),
		RunE:    copyPartyData(node.Backup, "The backup holds %s.\n"),
	}
}

func restoreCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "restore FOLDER BACKUP",
		Short: "Fill a party's empty data folder from its backup",
		Long: `Fill the empty data folder of the stopped replica or agent in FOLDER from BACKUP.
Run it as the owner of FOLDER.

Once started, the party fetches what is newer from the others before it votes
or answers. It would do that from an empty folder too; a backup saves the time,
and keeps the history up to its date if every replica has lost its disk. An agent also
gets back its inputs from before the period for which the replicas keep them.`,
		Example: "  tieline restore westmark/replica-1 /mnt/backup/replica-1",
		Args:    exactArgs(2),
		RunE:    copyPartyData(node.Restore, "Restored %s. Start the party, and it fetches the rest.\n"),
	}
}

func copyPartyData(copyData func(*folder.Party, string) (uint64, error), success string) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		party, err := folder.OpenConfig(args[0]) // data is copied without the keys, which may be encrypted
		if err != nil {
			return err
		}
		last, err := copyData(party, args[1])
		if err != nil {
			return err
		}
		copied := "the region's vault"
		if party.Config.Party.IsReplica() {
			copied = fmt.Sprint("the vaults, and the ledger up to interval ", last)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), success, copied)
		return err
	}
}
