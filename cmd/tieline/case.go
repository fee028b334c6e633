package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/cgmes"
)

// addCaseFlags belong to every command that reads a case.
func addCaseFlags(cmd *cobra.Command, load *workload.Options) {
	cmd.Flags().StringSliceVar(&load.IgnoreTables, "ignore-table", nil,
		"read the case as if it lacked these `tables`: "+strings.Join(casefile.UnmodelledTables, ", "))
	cmd.Flags().IntSliceVar(&load.Outside, "outside", nil, "these `regions` are not in the pool, but their networks carry its flows")
	cmd.Flags().Var(ratingFlag{&load.NormalRating}, "normal-rating", "which `rating` of a RAW file limits a branch: A, B, C or 1 to 12 (default A)")
	cmd.Flags().Var(ratingFlag{&load.EmergencyRating}, "emergency-rating", "which `rating` limits it after a contingency (default C)")
}

// addNeighbourFlag belongs to the commands that read one operator's own model.
func addNeighbourFlag(cmd *cobra.Command, load *workload.Options) {
	cmd.Flags().Var(neighbourFlag{&load.Member.Neighbours}, "neighbour",
		"for CGMES, `N=NAME` says that region N is the boundary set's party NAME, or shares the boundary point NAME; may be repeated")
}

type neighbourFlag struct{ list *[]cgmes.Neighbour }

func (neighbourFlag) String() string { return "" }
func (neighbourFlag) Type() string   { return "neighbour" }

func (f neighbourFlag) Set(text string) error {
	number, name, _ := strings.Cut(text, "=")
	region, err := strconv.Atoi(number)
	if err != nil || strings.TrimSpace(name) == "" {
		return errors.New("give a region's number and a name, as in 2=TSO-East")
	}
	*f.list = append(*f.list, cgmes.Neighbour{Region: region, Name: name})
	return nil
}

// A ratingFlag chooses one of a branch's ratings, which version 33 letters and later ones number.
type ratingFlag struct{ number *int }

func (ratingFlag) String() string { return "" }
func (ratingFlag) Type() string   { return "rating" }

func (f ratingFlag) Set(text string) error {
	n, _ := strconv.Atoi(text)
	if letter := slices.Index([]string{"A", "B", "C"}, strings.ToUpper(text)); letter >= 0 {
		n = letter + 1
	}
	if n < 1 {
		return errors.New("a rating is A, B, C or a number from 1")
	}
	*f.number = n
	return nil
}

// loadPricedWorkload is loadWorkload for a command that has no other source of offers.
func loadPricedWorkload(cmd *cobra.Command, path string, load workload.Options) (*workload.Workload, error) {
	w, err := loadWorkload(cmd, path, load)
	if err != nil {
		return nil, err
	}
	if err := w.CheckPriced(); err != nil {
		return nil, fmt.Errorf("%s: %w: give the case its mpc.gencost, which RAW and CGMES cannot have, or else put the case in a folder, "+
			"as case.m, case.raw or CGMES files, with an offers.csv or curves.csv for interval 1", path, err)
	}
	return w, nil
}

// warnOfMissingCosts is for commands that hand a case to a running pool, which can take offers later.
func warnOfMissingCosts(cmd *cobra.Command, missing error) {
	if missing != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "Note: %v. A region sits out until its agent has an offer for each unit in service.\n", missing)
	}
}

// loadWorkload reads a workload or a case. Its errors name the flag that would help.
func loadWorkload(cmd *cobra.Command, path string, load workload.Options) (*workload.Workload, error) {
	for _, table := range load.IgnoreTables {
		if !slices.Contains(casefile.UnmodelledTables, table) {
			return nil, fmt.Errorf("--ignore-table takes %s, but not %q", strings.Join(casefile.UnmodelledTables, ", "), table)
		}
	}
	w, err := workload.Load(path, load)
	if unmodelled := (*casefile.UnmodelledError)(nil); errors.As(err, &unmodelled) {
		return nil, fmt.Errorf("%w: restate it as docs/inputs.md says, or leave it out with --ignore-table %s", err, unmodelled.Table)
	}
	if err != nil {
		return nil, err
	}
	for _, warning := range w.Warnings() {
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %s.\n", warning)
	}
	return w, nil
}
