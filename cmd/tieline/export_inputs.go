package main

import (
	"errors"
	"fmt"
	"net/url"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/operator"
)

func exportInputsCommand() *cobra.Command {
	var own agentFlags
	cmd := &cobra.Command{
		Use:   "inputs INTERVAL --agent DIR",
		Short: "Print all that your region bid in a past interval",
		Long: `Ask your running agent for its bid of an interval, given by its number or by a time
within it. Anyone can check the file with 'tieline verify', and rerun the interval from
every region's with 'tieline solve'. It shows them your network, and that interval's
loads and offers.`,
		Example: `  tieline export inputs 2027-03-09T17:42:00-05:00 --agent north > north.json`,
		Args:    exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := needFlags(cmd, "agent"); err != nil {
				return err
			}
			party, agent, err := own.open()
			if err != nil {
				return err
			}
			p, err := party.LoadPool()
			if err != nil {
				return err
			}
			interval, err := p.Current().Settings.IntervalDuring(args[0])
			if err != nil {
				return err
			}
			export, err := agent.Export(cmd.Context(), interval)
			if err != nil {
				return own.explain(err)
			}
			return printIndented(cmd.OutOrStdout(), export)
		},
	}
	own.add(cmd.Flags())
	return cmd
}

// agentFlags say how to reach the user's own agent.
type agentFlags struct{ dir, url string }

func (a *agentFlags) add(f *pflag.FlagSet) {
	f.StringVar(&a.dir, "agent", "", "the `folder` of your region's agent, which must be running")
	a.addURL(f)
}

func (a *agentFlags) addURL(f *pflag.FlagSet) {
	f.StringVar(&a.url, "agent-url", "", "the `URL` of its API (default: from its config.json)")
}

// explain adds advice if the agent could not be reached.
func (a *agentFlags) explain(err error) error {
	if _, unreached := errors.AsType[*url.Error](err); unreached && a.dir != "" {
		return fmt.Errorf("%w\nThe agent must be running. Agents that share a process, as under 'tieline up', "+
			"all answer at the first one's address: give that as --agent-url", err)
	}
	return err
}

func (a *agentFlags) open() (*folder.Party, *operator.Client, error) {
	party, err := folder.Open(a.dir)
	if err != nil {
		return nil, nil, err
	}
	agent, err := operator.ClientOf(party, a.url)
	return party, agent, err
}
