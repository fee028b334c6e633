package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/waits"
)

func explainCommand() *cobra.Command {
	var flags readingFlags
	cmd := &cobra.Command{
		Use:   "explain INTERVAL --pool pool.json",
		Short: "Show who was awaited in an interval, for how long and for what",
		Long: `Show who was awaited in a committed interval, for how long and for what. INTERVAL is
its number, a time within it, or 'latest'. Each replica gives its own account, which
nothing signs and which proves nothing. The exit status is 1 if none gives one.`,
		Example: "  tieline explain 1042 --pool westmark\n  tieline explain 2027-03-01T14:02:00-05:00 --pool westmark",
		Args:    exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, c, err := flags.connect()
			if err != nil {
				return err
			}
			if len(c.Sources()) == 0 {
				return errors.New("the pool's file lists no replica's API: give --url")
			}
			n, err := intervalToExplain(cmd.Context(), c, p, args[0])
			if err != nil {
				return err
			}
			words := waits.Words{Interval: n, Words: c.Waits(cmd.Context(), n)}
			if !slices.ContainsFunc(words.Words, func(w waits.Word) bool { return w.Account != nil }) {
				return noAccount(words)
			}
			if flags.json {
				return printIndented(cmd.OutOrStdout(), words)
			}
			printWords(cmd.OutOrStdout(), words, p.Current())
			return nil
		},
	}
	flags.add(cmd.Flags())
	return cmd
}

func intervalToExplain(ctx context.Context, c *client.Client, p *pool.Pool, text string) (uint64, error) {
	if text == "latest" {
		ctx, cancel := context.WithTimeout(ctx, statusPatience)
		defer cancel()
		now, err := c.InForce(ctx)
		if err != nil {
			return 0, fmt.Errorf("cannot tell which interval is the latest, so give its number: %w", err)
		}
		if now.Committed() == 0 {
			return 0, errors.New("the pool has committed no interval yet")
		}
		return now.Committed(), nil
	}
	n, err := p.Current().Settings.IntervalDuring(text)
	if err != nil {
		return 0, fmt.Errorf("the interval %w", err)
	}
	if n == 0 {
		return 0, fmt.Errorf("the interval is %q, but intervals are numbered from 1", text)
	}
	return n, nil
}

func speaker(w waits.Word) string {
	if w.Replica == 0 {
		return w.URL
	}
	return pool.Replica(w.Replica).String()
}

func noAccount(words waits.Words) error {
	text := fmt.Sprintf("no replica has an account of interval %d:", words.Interval)
	for _, w := range words.Words {
		text += fmt.Sprintf("\n  %s: %s", speaker(w), w.Missing)
	}
	return errors.New(text)
}

func printWords(out io.Writer, words waits.Words, roster *pool.Roster) {
	fmt.Fprintf(out, "Interval %d, by each replica's own word. Nothing signs it, and a slow link looks like a slow party.\n", words.Interval)
	for _, w := range words.Words {
		if w.Account == nil {
			fmt.Fprintf(out, "\n%s has no account: %s\n", speaker(w), w.Missing)
			continue
		}
		role := "was a witness"
		if w.Account.Led {
			role = "led"
		}
		fmt.Fprintf(out, "\n%s says that it %s, and that the interval took %s s\n", speaker(w), role, inSeconds(w.Account.ElapsedMs))
		printAccount(out, w.Account, roster)
	}
}

func inSeconds(ms int64) string { return fmt.Sprintf("%.2f", float64(ms)/1000) }

// printAccount leaves out the steps that took under a fiftieth of the interval, and the parties that took under a tenth.
func printAccount(out io.Writer, a *waits.Account, roster *pool.Roster) {
	const leastMs = 5 // any less would be shown as nothing
	var steps []string
	for _, s := range a.Steps {
		if s.Ms >= max(a.ElapsedMs/50, leastMs) {
			steps = append(steps, fmt.Sprint(s.Step, " ", inSeconds(s.Ms)))
		}
	}
	fmt.Fprintf(out, "  waiting on: %s\n", cmp.Or(strings.Join(steps, ", "), "nothing for long"))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	head := "  awaited\tseconds\tafter a quorum\tmostly for\n"
	for _, w := range a.Awaited {
		if w.Ms < max(a.ElapsedMs/10, leastMs) {
			continue
		}
		name, late, reason := w.Party.String(), "-", string(w.For)
		if m := roster.Member(w.Party); m != nil && m.Name != "" {
			name += fmt.Sprintf(" %q", m.Name)
		}
		if !w.Party.IsReplica() {
			late = inSeconds(w.LateMs)
		}
		if w.LeftOut {
			reason += ", and left out"
		}
		fmt.Fprintf(table, "%s  %s\t%s\t%s\t%s\n", head, name, inSeconds(w.Ms), late, reason)
		head = ""
	}
	table.Flush()
	if a.MoreLate > 0 {
		fmt.Fprintf(out, "  further agents that were late: %d\n", a.MoreLate)
	}
}
