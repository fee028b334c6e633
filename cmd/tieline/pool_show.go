package main

import (
	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
)

func poolShowCommand() *cobra.Command {
	var report poolReport
	var onlyFingerprint bool
	cmd := &cobra.Command{
		Use:   "show POOL.json [AMENDMENT]",
		Short: "Check a pool.json and list its members, or say what an amendment would do",
		Example: `  tieline pool show pool.json
  tieline pool show north/pool.json amendment.json`,
		Args: rangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := folder.ReadPool(poolFileAt(args[0]), pool.Hash{})
			if err != nil {
				return err
			}
			switch {
			case onlyFingerprint:
				report.Say("%s", p.Fingerprint())
			case len(args) == 2:
				a, next, err := admin.ReadProposal(p, args[0], args[1])
				if err != nil {
					return err
				}
				return report.print(cmd, report.Amendment(p, a, next))
			default:
				report.Pool(p)
				report.Members(p)
			}
			return report.print(cmd, admin.FactsOf(p))
		},
	}
	cmd.Flags().BoolVar(&onlyFingerprint, "fingerprint", false, "print only the pool's fingerprint")
	report.addFlag(cmd.Flags())
	return cmd
}
