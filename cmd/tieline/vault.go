package main

import (
	"errors"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node"
	"tieline.dev/tieline/internal/node/folder"
)

func vaultCommand() *cobra.Command {
	var region, last int
	cmd := &cobra.Command{
		Use:   "vault FOLDER",
		Short: "List the newest writes in a region's vault",
		Long: `List the writes of a region's inputs that an agent or a replica has on its disk, newest
first. It needs no key, and shows nothing of what they hold. COUNTS says whether the vault
now goes on from a write. One that does not was never confirmed, or has been set aside.

Give an ENTRY to 'tieline pool rotate --vault-from', to set aside all that came after it.`,
		Example: "  tieline vault north\n  tieline vault site-1 --region 4 --last 500",
		Args:    exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			party, err := folder.OpenConfig(args[0])
			if err != nil {
				return err
			}
			if self := party.Config.Party; !self.IsReplica() && region == 0 {
				region = self.ID
			}
			if region < 1 || last < 1 {
				return errors.New("--region, which a replica's folder needs, and --last must each be at least 1")
			}
			writes, err := node.ListVault(party, region, last)
			if err != nil {
				return err
			}
			if len(writes) == 0 {
				return fmt.Errorf("%s has no entry of region %d's vault; try a replica's folder", args[0], region)
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "BY THE AGENT'S CLOCK\tENTRY\tCOUNTS")
			for _, w := range writes {
				counts := "no"
				if w.Counts {
					counts = "yes"
				}
				fmt.Fprintf(table, "%s\t%s\t%s\n", w.Time.UTC().Format(time.RFC3339), w.Ref, counts)
			}
			return table.Flush()
		},
	}
	cmd.Flags().IntVar(&region, "region", 0, "the region's `number`, for a replica's folder")
	cmd.Flags().IntVar(&last, "last", 20, "how many writes to list")
	return cmd
}
