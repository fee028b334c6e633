package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/correcting"
	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func correctionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "correction",
		Short: "Correct a saved interval whose inputs were wrong",
		Long: `One operator proposes its true inputs, and a quorum allow the interval to be solved
again. That gives a draft. Once over two thirds of the operators have seen what it moves
and consented, it is saved as a revision, for 'statement --revised' and 'export --revised'.
No dispatch changes, and no operator hands its bid to another. See docs/corrections.md.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(correctionProposeCommand(), correctionAllowCommand(), correctionSolveCommand(),
		correctionShowCommand(), correctionConsentCommand(), correctionSaveCommand())
	return cmd
}

func correctionProposeCommand() *cobra.Command {
	var flags readingFlags
	var own agentFlags
	var out outFile
	var asked correcting.Proposal
	cmd := &cobra.Command{
		Use:   "propose DIR INTERVAL CHANGES.json --reason TEXT --out FILE",
		Short: "Propose your region's true inputs for a saved interval",
		Long: `Lay CHANGES.json, a body for the agent's API, over what the running agent of DIR bid in
an interval, which is given by its number or by a time within it. The result stays in
DIR/corrections. FILE has only a commitment to it, with your reason and your signature.`,
		Example: `  tieline correction propose south 2027-03-09T17:42:00-05:00 true.json --reason "a frozen RTU" --out spike.correction`,
		Args:    exactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			own.dir = args[0]
			party, agent, err := own.open()
			if err := cmp.Or(err, needFlags(cmd, "reason", "out"), out.check()); err != nil {
				return err
			}
			asked.Changes, err = plaintext.ReadFile(args[2])
			if err != nil {
				return err
			}
			flags.pool = party.PoolPath()
			ledger, err := flags.amendedSource(cmd.Context())
			if err != nil {
				return err
			}
			interval, err := ledger.Pool().Current().Settings.IntervalDuring(args[1])
			if err != nil {
				return err
			}
			asked.Export, err = agent.Export(cmd.Context(), interval)
			if err != nil {
				return own.explain(err)
			}
			c, changes, err := correcting.Propose(cmd.Context(), party, ledger, asked, time.Now())
			if err != nil {
				return err
			}
			if err := folder.WritePaper(out.path, c); err != nil {
				return err
			}
			w := cmd.OutOrStdout()
			printCorrection(w, ledger.Pool(), c)
			printChanges(w, changes)
			fmt.Fprintf(w, "\nSend %s to the other operators, for 'tieline correction allow'.\nKeep %s: it is the only copy of the true inputs.\n",
				out.path, corrections.InputsFile(party.Dir, c.Commitment))
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&asked.Reason, "reason", "", "why the inputs were wrong, as `text` that everyone will see")
	f.IntSliceVar(&asked.Without, "without", nil, "hold these `regions` as if they had been absent, because they will not or cannot be solved again")
	own.addURL(f)
	out.addFlags(f)
	flags.addRemote(f)
	return cmd
}

func correctionAllowCommand() *cobra.Command {
	var out outFile
	cmd := &cobra.Command{
		Use:   "allow DIR CORRECTION --out FILE",
		Short: "Give your leave for an interval to be solved again",
		Long: `Write a copy of the correction with your leave, signed with the key in an agent's folder.
A leave agrees to no figure. But the draft will show everyone how the pool's prices and
set points answer the proposer's change.`,
		Example: `  tieline correction allow north spike.correction --out north.leave`,
		Args:    exactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			party, p, err := admin.OpenMember(args[0])
			if err := cmp.Or(err, needFlags(cmd, "out"), out.check()); err != nil {
				return err
			}
			c, err := correcting.ReadCorrection(p, args[1])
			if err != nil {
				return err
			}
			if err := correcting.Allow(party, p, c); err != nil {
				return err
			}
			if err := folder.WritePaper(out.path, c); err != nil {
				return err
			}
			printCorrection(cmd.OutOrStdout(), p, c)
			fmt.Fprintf(cmd.OutOrStdout(), "\nSend %s to whoever collects the leaves, for 'tieline correction solve'.\n", out.path)
			return nil
		},
	}
	out.addFlags(cmd.Flags())
	return cmd
}

func correctionSolveCommand() *cobra.Command {
	var flags readingFlags
	var out outFile
	cmd := &cobra.Command{
		Use:   "solve LEAVE... --out DRAFT",
		Short: "Have the pool solve the interval again, and fetch the draft",
		Long: `Put the leaves together, submit the correction, and wait for its draft. The pool solves it
after its next dispatch. Every region that bid in the interval must be up, unless the
correction was proposed --without it. It is safe to repeat, and one replica (--url) is enough.`,
		Example: `  tieline correction solve --pool pool.json *.leave --out spike.draft`,
		Args:    atLeastArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := cmp.Or(needFlags(cmd, "out"), out.check()); err != nil {
				return err
			}
			ledger, err := flags.amendedSource(cmd.Context())
			if err != nil {
				return err
			}
			c, err := correcting.ReadCorrection(ledger.Pool(), args...)
			if err != nil {
				return err
			}
			if err := c.Verify(ledger.Pool()); err != nil {
				return fmt.Errorf("the correction cannot be solved yet: %w", err)
			}
			if err := fetchDraft(cmd, ledger.Client(), c, out.path); err != nil {
				return err
			}
			_, moves, err := readMoves(cmd.Context(), ledger, out.path)
			if err != nil {
				return err
			}
			if flags.json {
				return printIndented(cmd.OutOrStdout(), moves)
			}
			printMoves(cmd.OutOrStdout(), moves)
			fmt.Fprintf(cmd.OutOrStdout(), "\nThis binds nobody yet. Send %s to the operators, for 'tieline correction consent'.\n", out.path)
			return nil
		},
	}
	flags.add(cmd.Flags())
	out.addFlags(cmd.Flags())
	return cmd
}

func fetchDraft(cmd *cobra.Command, replicas *client.Client, c *signed.Correction, path string) error {
	body, err := json.Marshal(c)
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Waiting for the pool to solve interval %d again, after its next dispatch.\n", c.First.Interval)
	draft, err := replicas.Correct(cmd.Context(), body, func(p client.Progress) {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s will try again, and says: %.300q\n", p.URL, p.Trouble)
		if len(p.Awaited) > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "  not heard  %s\n", listSome(p.Awaited))
		}
	})
	if err != nil {
		return fmt.Errorf("%w\nIf a region stays out of every try, propose the correction again with --without", err)
	}
	data, err := draft.Document()
	if err != nil {
		return err
	}
	return folder.WriteDocument(path, data)
}

func printCorrection(w io.Writer, p *pool.Pool, c *signed.Correction) {
	var leaves []int
	for _, leave := range c.Leaves {
		leaves = append(leaves, leave.Region)
	}
	fmt.Fprintf(w, "Correction %s\n", c.Digest())
	printProposal(w, c)
	fmt.Fprintf(w, "  leaves    %d of the %d that it needs: %s\n", len(leaves), p.Current().Quorum(), listSome(leaves))
}

func printProposal(w io.Writer, c *signed.Correction) {
	fmt.Fprintf(w, "  corrects  region %d's inputs of interval %d, whose dispatch is %s\n", c.Region, c.First.Interval, c.First.Dispatch.Short())
	if len(c.Without) > 0 {
		fmt.Fprintf(w, "  WITHOUT   regions %v, held as in the dispatch before; the agents that audit one see its load at each bus\n", c.Without)
	}
	fmt.Fprintf(w, "  reason    %q\n", c.Reason)
	fmt.Fprintf(w, "  proposed  %s\n", time.UnixMilli(c.ProposedMs).UTC().Format(time.RFC3339))
}

// printChanges leaves none out, since a proposer could hide one among many.
func printChanges(w io.Writer, changes []correcting.Change) {
	for _, c := range changes {
		fmt.Fprintf(w, "  changes   %s\n", c)
	}
}
