package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/spool"
)

func standbyCommand() *cobra.Command {
	var hot bool
	cmd := &cobra.Command{
		Use:   "standby DIR COPY",
		Short: "Make a copy of an agent's folder for a backup control centre",
		Long: `Copy an agent's keys, tokens and settings to a new folder, which only 'tieline takeover'
can start. Keep it as safe as DIR. Make a new one after each rotation, consent and
amendment.

After the first, restart the agent in DIR. It then seals no bid that the standby would lack.`,
		Example: "  tieline standby north /media/safe/north",
		Args:    exactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if hot {
				return makeHotStandby(cmd, args[0], args[1])
			}
			party, err := folder.OpenConfig(args[0])
			if err == nil {
				err = party.MakeStandby(args[1])
			}
			if err == nil {
				err = spool.CopySeed(party.InputsDir(), (&folder.Party{Dir: args[1]}).InputsDir())
			}
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is a standby of %s. To move there, run: tieline takeover %[1]s\n", args[1], party.Config.Party)
			if err == nil && party.Site == (folder.Site{}) { // as it was before
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "If the agent in %s is running, restart it, so that it seals no bid which the standby would lack.\n", args[0])
			}
			return err
		},
	}
	// --hot gains a failover with nobody awake. It is off until a follower holds its feed. See journal/decisions/standbys.md.
	cmd.Flags().BoolVar(&hot, "hot", false, "make a copy that runs all the time, with half of the region's vote")
	return cmd
}

func takeoverCommand() *cobra.Command {
	var flags nodeFlags
	var move node.Move
	var exit bool
	cmd := &cobra.Command{
		Use:   "takeover DIR",
		Short: "Move an agent to its standby, and run it there",
		Long: `Make DIR the live copy of its region's agent, and run it as 'tieline agent' does. It reads
its inputs from the replicas. It declines while the old copy answers through any replica.
If that copy comes back later, it stops, and becomes the standby.

From then on 'tieline agent DIR' starts it. Never put this command where it runs by itself.`,
		Example: `  tieline takeover north
  tieline takeover north --exit && systemctl start tieline-agent`,
		Args: exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			hangups := catchHangups()
			log, err := flags.logger(cmd)
			if err != nil {
				return err
			}
			party, err := flags.open(args[0])
			if err != nil {
				return err
			}
			agents, err := node.TakeOver(cmd.Context(), party, move, agentConsole(cmd.Context()), log)
			if err != nil {
				return err
			}
			if !agents.AwaitReady() {
				return cmp.Or(agents.Wait(), errors.New("it was stopped before it was ready: run it again"))
			}
			log.Info("ready", "api", fmt.Sprint(agents.APIAddr()))
			if exit {
				agents.Stop()
			}
			return flags.await(agents, hangups, log)
		},
	}
	// --exit lets a service manager run the agent afterwards. It is off because the region is out until that does. See journal/decisions/standby.md.
	cmd.Flags().BoolVar(&exit, "exit", false, "stop once the move is made, so that a service can start the agent")
	// --old-copy-is-off gains a move while a replica and too many other agents are lost as well. It is off because
	// several such moves behind a partition could fork the pool. Give it once the old machine has no power. See journal/decisions/standby.md.
	cmd.Flags().BoolVar(&move.OldCopyIsOff, "old-copy-is-off", false, "you have cut the old machine's power, so count this agent towards the quorum that confirms the move")
	flags.register(cmd, "the operator API")
	return cmd
}
