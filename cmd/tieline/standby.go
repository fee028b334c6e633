package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/spool"
)

func standbyCommand() *cobra.Command {
	var firstCopy bool
	cmd := &cobra.Command{
		Use:   "standby DIR COPY",
		Short: "Make a second copy of an agent, for a backup control centre",
		Long: `Copy an agent's keys, tokens and settings to a new folder, and write the enrolment that
gives that copy half of the region's vote. Keep it as safe as DIR, and keep it running.
It takes over by itself when the first copy fails.

To give a standby up, enrol again with 'tieline pool rotate DIR --no-standby'.`,
		Example: "  tieline standby north /media/safe/north-b",
		Args:    exactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			party, p, err := admin.OpenMember(args[0])
			if err != nil {
				return err
			}
			if firstCopy {
				if err := party.RemakeFirstCopy(p, args[1]); err != nil {
					return err
				}
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is the first copy of %s. See that the old one's machine is off, and "+
					"start it with 'tieline agent %[1]s'.\nIt may not know of a consent that the old one gave: ask the clerk before you give another.\n",
					args[1], party.Config.Party)
				return err
			}
			if _, err := party.MakeStandby(p, args[1]); err != nil {
				return err
			}
			if err := spool.CopySeed(party.InputsDir(), (&folder.Party{Dir: args[1]}).InputsDir()); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is a standby of %s. Start it with 'tieline agent %[1]s', and then have the pool adopt %[3]s.\n"+
				"From then on it has half of the region's vote, so keep it running: while it is down, it uses half an absence.\n",
				args[1], party.Config.Party, party.Path(folder.EnrolmentFile))
			return err
		},
	}
	cmd.Flags().BoolVar(&firstCopy, "first-copy", false, "DIR is a standby, and COPY replaces a first copy that is lost for good")
	return cmd
}
