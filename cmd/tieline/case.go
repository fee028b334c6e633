package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/workload"
)

// addIgnoreFlag belongs to every command that reads a case.
func addIgnoreFlag(cmd *cobra.Command, load *workload.Options) {
	cmd.Flags().StringSliceVar(&load.IgnoreTables, "ignore-table", nil,
		"read the case as if it lacked these `tables`: "+strings.Join(grid.UnmodelledTables, ", "))
}

// loadWorkload reads a workload or a case. Its errors name the flag that would help.
func loadWorkload(path string, load workload.Options) (*workload.Workload, error) {
	for _, table := range load.IgnoreTables {
		if !slices.Contains(grid.UnmodelledTables, table) {
			return nil, fmt.Errorf("--ignore-table takes %s, but not %q", strings.Join(grid.UnmodelledTables, ", "), table)
		}
	}
	w, err := workload.Load(path, load)
	if unmodelled := (*grid.UnmodelledError)(nil); errors.As(err, &unmodelled) {
		return nil, fmt.Errorf("%w: restate it as docs/model.md says, or leave it out with --ignore-table %s", err, unmodelled.Table)
	}
	return w, err
}

// warnOfBrokenAngles tells of the case's angle limits that a result breaks.
func warnOfBrokenAngles(cmd *cobra.Command, w *workload.Workload, resultDir string) error {
	breaches, err := w.AngleBreaches(resultDir)
	if len(breaches) == 0 {
		return err
	}
	intervals, branches := map[int]bool{}, map[int]bool{}
	for _, b := range breaches {
		intervals[b.Interval], branches[b.Branch] = true, true
	}
	worst := slices.MaxFunc(breaches, func(a, b workload.AngleBreach) int { return cmp.Compare(a.ExcessDeg(), b.ExcessDeg()) })
	fmt.Fprintf(cmd.ErrOrStderr(), "Warning: angle limits are not modelled, and the dispatch breaks those of %s in %s.\n"+
		"The worst is branch %d in interval %d, at %.2f degrees against a limit of %.2f.\n",
		plural(len(branches), "branch", "branches"), plural(len(intervals), "interval", "intervals"),
		worst.Branch, worst.Interval, worst.AngleDeg, worst.LimitDeg)
	return nil
}

// warnOfDroppedAngles is for commands that hand a case to a running pool, whose
// parties never learn of its angle limits.
func warnOfDroppedAngles(cmd *cobra.Command, w *workload.Workload) {
	if w.Case.HasAngleLimits() {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: the case has angle limits, which a pool neither keeps nor checks. 'tieline solve' tells whether they are broken.")
	}
}
