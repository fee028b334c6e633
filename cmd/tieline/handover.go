package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/spool"
	"tieline.dev/tieline/internal/sleep"
)

func handoverCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "handover DIR",
		Short: "Have one of a region's two copies speak for it",
		Long: `Have the copy that runs in DIR take the region's inputs and bid them, as it would if the other
were lost. It first waits for the outcome of any open interval. The other copy then follows.`,
		Example: "  tieline handover north-b",
		Args:    exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			party, p, err := admin.OpenMember(args[0])
			if err != nil {
				return err
			}
			if !p.Newest().HasStandby(party.Config.Party.ID) {
				return fmt.Errorf("the pool lists no standby for %s", party.Config.Party)
			}
			if err := party.AskToSpeak(); err != nil {
				return err
			}
			const grace = 10 * time.Second
			ctx, cancel := context.WithTimeout(cmd.Context(), p.Newest().Settings.Deadline()+grace)
			defer cancel()
			for party.IsAskedToSpeak() {
				if !sleep.For(ctx, spool.PollEvery) {
					return errors.Join(fmt.Errorf("%s has not taken over: see that it runs, and is ready", args[0]), party.NoteSpeaking())
				}
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s speaks for %s.\n", args[0], party.Config.Party)
			return err
		},
	}
}
