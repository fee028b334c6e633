package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/upgrade"
)

func upgradeCommand() *cobra.Command {
	var o upgrade.Options
	var out outFile
	cmd := &cobra.Command{
		Use:   "upgrade DIR [--pool pool.json] [--dry-run [--out FILE]]",
		Short: "Convert a party's folder from an older format",
		Long: `Convert a stopped party's folder, once the operators have switched the pool to format 5:
see "Upgrading to format 5" in docs/procedures.md. Ledgers, proofs, keys and inputs are
all kept. It is safe to repeat, and must be repeated if it is cut short.

--dry-run says all that the conversion would, and changes nothing, so the old program may
be running. With --out it also writes an agent's new enrolment, for the clerk alone.

Given a whole pool's folder from 'tieline pool init', it makes the switch too.`,
		Example: `  tieline upgrade north --dry-run --out north.enrolment
  tieline upgrade north --pool pool.json
  tieline upgrade westmark`,
		Args: exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			o.Enrolment = out.path
			if out.path != "" {
				if !o.DryRun {
					return errors.New("the enrolment comes before the switch, so --out needs --dry-run")
				}
				if err := out.check(); err != nil {
					return err
				}
			}
			notes, err := upgrade.Dir(args[0], o)
			if err != nil {
				return err
			}
			switch {
			case !o.DryRun:
				notes = append(notes, args[0]+" is ready to be started with this program.")
			case out.path != "":
				notes = append(notes, fmt.Sprintf("%s can be converted, and has not been changed. Send %s to the clerk.", args[0], out.path))
			default:
				notes = append(notes, args[0]+" can be converted, and has not been changed.")
			}
			fmt.Fprintln(cmd.OutOrStdout(), strings.Join(notes, "\n"))
			return nil
		},
	}
	cmd.Flags().StringVar(&o.PoolFile, "pool", "", "the pool.json `file` that has the switch (default: DIR's own)")
	cmd.Flags().BoolVar(&o.DryRun, "dry-run", false, "change nothing")
	out.addFlags(cmd.Flags())
	return cmd
}

func poolSummariseCommand() *cobra.Command {
	var out outFile
	cmd := &cobra.Command{
		Use:   "summarise DIR --out FILE",
		Short: "Summarise a replica's ledger, for the switch to format 5",
		Long: `Write down what the switch to format 5 needs of a replica: whom it holds a proof against,
and who is undispatched. The switch is drafted from such files, and checked against them.
The file holds nothing private.

A replica of format 1 or 2 must be stopped. Its file also has every outcome in its ledger,
with the signatures and without the figures.`,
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
			if last := summary.Last(); last > 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "The ledger ends at interval %d. ", last)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Send %s to every operator.\n", out.path)
			return nil
		},
	}
	out.addFlags(cmd.Flags())
	return cmd
}
