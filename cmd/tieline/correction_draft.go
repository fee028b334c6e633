package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/audit"
	"tieline.dev/tieline/internal/node/correcting"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/signed"
)

func correctionShowCommand() *cobra.Command {
	var flags readingFlags
	cmd := &cobra.Command{
		Use:   "show DRAFT",
		Short: "Verify a draft, and say what it moves in money and prices",
		Long: `Verify a draft against the pool's first dispatch, and print its digest and what each region
would gain. For every line, give the draft to 'tieline statement' or 'tieline export' as --draft.`,
		Example: `  tieline correction show --pool north spike.draft`,
		Args:    exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ledger, err := flags.amendedSource(cmd.Context())
			if err != nil {
				return err
			}
			_, moves, err := readMoves(cmd.Context(), ledger, args[0])
			if err != nil {
				return err
			}
			if flags.json {
				return printIndented(cmd.OutOrStdout(), moves)
			}
			printMoves(cmd.OutOrStdout(), moves)
			return nil
		},
	}
	flags.add(cmd.Flags())
	return cmd
}

func correctionConsentCommand() *cobra.Command {
	var flags readingFlags
	var out outFile
	var digest string
	cmd := &cobra.Command{
		Use:   "consent DIR DRAFT [--digest DIGEST] --out FILE",
		Short: "Sign a draft as one region's operator",
		Long: `Sign a draft's digest with the key in an agent's folder. This says what the draft moves,
and asks before it signs. Or read it first, with 'tieline correction show', and give the
digest that you saw there. A consent cannot be taken back.`,
		Example: `  tieline correction consent north spike.draft --out north.consent`,
		Args:    exactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			party, err := folder.Open(args[0])
			if err := cmp.Or(err, needFlags(cmd, "out"), out.check()); err != nil {
				return err
			}
			flags.pool = party.PoolPath()
			ledger, err := flags.amendedSource(cmd.Context())
			if err != nil {
				return err
			}
			draft, moves, err := readMoves(cmd.Context(), ledger, args[1])
			if err != nil {
				return err
			}
			if digest == "" {
				var shown strings.Builder
				printMoves(&shown, moves)
				err = admin.AskForConsent(shown.String(), "draft", cmd.InOrStdin(), cmd.ErrOrStderr())
			} else if draft.Digest().String() != digest {
				err = fmt.Errorf("%s is not the draft with that digest: read it again, with 'tieline correction show'", args[1])
			}
			if err != nil {
				return err
			}
			consent, err := correcting.Agree(party, ledger.Pool(), draft)
			if err != nil {
				return err
			}
			if err := folder.WritePaper(out.path, consent); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s has consented. Send %s to whoever collects the consents, for 'tieline correction save'.\n", party.Config.Party, out.path)
			return nil
		},
	}
	cmd.Flags().StringVar(&digest, "digest", "", "the `digest` that 'tieline correction show' printed for the draft when you read it")
	out.addFlags(cmd.Flags())
	flags.addRemote(cmd.Flags())
	return cmd
}

func correctionSaveCommand() *cobra.Command {
	var flags readingFlags
	cmd := &cobra.Command{
		Use:   "save DRAFT CONSENT...",
		Short: "Collect the consents, and save the revision",
		Long: `Check the consents, and submit the revision that they make of the draft. It succeeds once a
majority of the replicas have it on their disks. It is safe to repeat, and one replica
(--url) is enough if that one can reach the others.`,
		Example: `  tieline correction save --pool pool.json spike.draft *.consent`,
		Args:    atLeastArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			ledger, err := flags.amendedSource(cmd.Context())
			if err != nil {
				return err
			}
			v, err := correcting.ReadDraft(cmd.Context(), ledger, args[0])
			if err != nil {
				return err
			}
			if err := correcting.Save(cmd.Context(), ledger, v, args[1:]); err != nil {
				return err
			}
			if final, _ := correcting.FinalOf(cmd.Context(), ledger, v.Interval()); final != nil && final.Key(ledger.Pool()) != v.Key(ledger.Pool()) { // it is saved either way
				fmt.Fprintf(cmd.ErrOrStderr(), "Revision %s was solved later, and stays final.\n", final.Digest().Short())
			}
			if flags.json {
				return printIndented(cmd.OutOrStdout(), map[string]any{"interval": v.Interval(), "digest": v.Digest(), "key": v.Key(ledger.Pool())})
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The revision of interval %d is saved. Each replica serves it at\n/v1/revisions/%s\n", v.Interval(), v.Key(ledger.Pool()))
			return nil
		},
	}
	flags.add(cmd.Flags())
	return cmd
}

func readMoves(ctx context.Context, ledger *audit.Source, path string) (*signed.Revision, *correcting.Moves, error) {
	draft, err := correcting.ReadDraft(ctx, ledger, path)
	if err != nil {
		return nil, nil, err
	}
	moves, err := correcting.MovesOf(ctx, ledger, draft)
	return draft, moves, err
}

func printMoves(w io.Writer, m *correcting.Moves) {
	fmt.Fprintf(w, "Draft %s\n", m.Digest)
	printGainsOf(w, m)
	if m.Replaces != nil {
		fmt.Fprintf(w, "\nIt would REPLACE, and so undo, revision %s\n", m.Replaces.Digest)
		printGainsOf(w, m.Replaces)
	}
}

func printGainsOf(w io.Writer, m *correcting.Moves) {
	printProposal(w, m.Correction)
	if m.Settles > 1 {
		fmt.Fprintf(w, "  settles   also the %s after it\n", plural(int(m.Settles-1), "refused interval", "refused intervals"))
	}
	fmt.Fprintln(w, "\nWho gains over the first dispatch, in dollars, and the price that moves most, in $/MWh:")
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "region\tunits\tloads\trent\ttotal\tbus\tfirst\tfinal\t")
	for _, r := range m.Regions {
		fmt.Fprintf(table, "%d\t%.2f\t%.2f\t%.2f\t%.2f\t%d\t%.2f\t%.2f\t\n", r.Region, r.Units, r.Loads, r.Rent, r.Total, r.Bus, r.FirstPrice, r.FinalPrice)
	}
	table.Flush()
}

// revisedFlags ask for the first figures, the final ones and the difference.
type revisedFlags struct {
	revised bool
	draft   string
}

func (r *revisedFlags) add(cmd *cobra.Command) {
	// --revised is off so that what a program reads of a past interval never changes. See journal/decisions/revisions.md.
	cmd.Flags().BoolVar(&r.revised, "revised", false, "give the final figures after any revisions, the first ones, and the difference")
	cmd.Flags().StringVar(&r.draft, "draft", "", "as --revised, but with the draft in this `file` in place of all revisions")
	cmd.MarkFlagsMutuallyExclusive("revised", "draft")
}

// read returns nil if neither flag is given.
func (r *revisedFlags) read(cmd *cobra.Command, ledger *audit.Source) (audit.Revisions, error) {
	if r.revised {
		return ledger.Revisions(cmd.Context())
	}
	if !cmd.Flags().Changed("draft") {
		return nil, nil
	}
	draft, err := correcting.ReadDraft(cmd.Context(), ledger, r.draft)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "The final figures of interval %d are those of a DRAFT, which binds nobody.\n", draft.Interval())
	return correcting.Alone(draft), nil
}
