package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/tables"
	"tieline.dev/tieline/internal/wire"
)

// advisoryFlags ask for the outlook in place of the ledger.
type advisoryFlags struct {
	count int
	after string
}

func (a *advisoryFlags) add(cmd *cobra.Command) {
	cmd.Flags().IntVar(&a.count, "advisory", 0, "print the outlook for up to so many `intervals` to come, which binds nobody")
	cmd.Flags().StringVar(&a.after, "after", "", "with --advisory, the outlook that followed this `interval` or time of the last day (default: the newest advice)")
	for _, other := range []string{"from", "to", "folder"} {
		cmd.MarkFlagsMutuallyExclusive("advisory", other)
	}
}

func (a *advisoryFlags) given(cmd *cobra.Command) bool {
	return cmd.Flags().Changed("advisory") || cmd.Flags().Changed("after")
}

func (a *advisoryFlags) export(cmd *cobra.Command, flags *readingFlags, table *tables.Table, format tables.Format) error {
	if a.count < 1 || a.count > pool.MaxOutlook {
		return fmt.Errorf("--advisory must say how many intervals to print, from 1 to %d", pool.MaxOutlook)
	}
	p, c, err := flags.connect()
	if err != nil {
		return err
	}
	list, err := a.fetch(cmd.Context(), c, p, cmd.Flags().Changed("after"))
	if err != nil {
		return err
	}
	if len(list) < a.count {
		fmt.Fprintf(cmd.ErrOrStderr(), "The outlook has only %s. A replica's /v1/outlook lists any that it has refused.\n", plural(len(list), "interval", "intervals"))
	}
	p, err = pool.ParseConfirmed(c.Pool(), p.Fingerprint()) // with the amendments that the client has met
	if err != nil {
		return err
	}
	return writeAdvice(cmd.OutOrStdout(), p, list[:min(len(list), a.count)], table.Advisory(), format)
}

func (a *advisoryFlags) fetch(ctx context.Context, c *client.Client, p *pool.Pool, past bool) (list []*client.Advice, err error) {
	if !past {
		list, err = c.Outlook(ctx)
		if err == nil && len(list) == 0 {
			err = errors.New("no interval to come has an advisory dispatch yet; an outlook follows each saved dispatch")
		}
		return list, err
	}
	after, err := p.Current().Settings.IntervalDuring(a.after)
	if err != nil {
		return nil, fmt.Errorf("--after %w", err)
	}
	list, err = c.OutlookAfter(ctx, after)
	if err == nil && len(list) == 0 {
		err = fmt.Errorf("no outlook after interval %d is kept: one follows only a saved dispatch, and goes after a day", after)
	}
	return list, err
}

func writeAdvice(w io.Writer, p *pool.Pool, list []*client.Advice, table tables.AdvisoryTable, format tables.Format) error {
	out := format(w, table)
	for _, verified := range list {
		a := new(signed.Advice)
		if err := wire.Decode(verified.Encoding(), a); err != nil {
			return err
		}
		if err := table.Rows(p, a, out.Row); err != nil {
			return err
		}
	}
	return out.Flush()
}
