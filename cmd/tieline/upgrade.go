package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/upgrade"
)

func upgradeCommand() *cobra.Command {
	var poolFile string
	cmd := &cobra.Command{
		Use:   "upgrade DIR [--pool pool.json]",
		Short: "Convert a stopped party's folder from format 1 or 2",
		Long: `Convert a party's folder, once the operators have switched the pool to format 3:
see "Upgrading to format 3" in docs/procedures.md. Ledgers, proofs, keys and inputs are
all kept. It is safe to repeat, and must be repeated if it is cut short.

Given a whole pool's folder from 'tieline pool init', it makes the switch too.`,
		Example: `  tieline upgrade north --pool pool.json
  tieline upgrade westmark`,
		Args: exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			notes, err := upgrade.Dir(args[0], poolFile)
			if err != nil {
				return err
			}
			for _, note := range notes {
				fmt.Fprintln(cmd.OutOrStdout(), note)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is ready to be started with this program.\n", args[0])
			return nil
		},
	}
	cmd.Flags().StringVar(&poolFile, "pool", "", "the pool.json `file` that has the switch (default: DIR's own)")
	return cmd
}

func poolSummariseCommand() *cobra.Command {
	var out outFile
	cmd := &cobra.Command{
		Use:   "summarise DIR --out FILE",
		Short: "Summarise a stopped replica's ledger, for the switch to format 3",
		Long: `Write every outcome in a replica's ledger to a file, with its signatures and without
its figures. The switch to format 3 is drafted from such files, and checked against
them. The file holds nothing private.`,
		Example: `  tieline pool summarise site-1 --out site-1.ledger`,
		Args:    exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			party, err := folder.OpenConfig(args[0])
			if err := cmp.Or(err, needFlags(cmd, "out"), out.check()); err != nil {
				return err
			}
			summary, err := upgrade.Summarise(party)
			if err != nil {
				return err
			}
			if err := summary.Write(out.path); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The ledger ends at interval %d. Send %s to every operator.\n",
				summary.Last(), out.path)
			return nil
		},
	}
	out.addFlags(cmd.Flags())
	return cmd
}
