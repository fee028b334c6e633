package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
	"tieline.dev/tieline/internal/protocol/pool"
)

func poolCutCommand() *cobra.Command {
	var load workload.Options
	var id int
	var poolFile string
	var asking matchFlags
	var out outFile
	cmd := &cobra.Command{
		Use:   "cut CASE... --region N --out FILE",
		Short: "Cut one region's own data out of a case",
		Long: `Write one region's buses, generators, lines and ties to a file for 'tieline pool
enrol'. CASE is a MATPOWER case, a PSS/E file (*.raw or *.rawx), a workload folder,
or the files, folders and zips of a CGMES model with its boundary set. Such a model
needs --neighbour for each member that it borders on.

The file holds the region's loads, offers and ramp rates as the case has them, so keep
it private; it holds nothing of any other region's.

A region that joins a running pool gives --pool, so that its numbers fit the members'.
A member cuts its later cases with 'tieline pool recut'.`,
		Example: `  tieline pool cut planning-case.m --region 7 --out region.json
  tieline pool cut north.zip boundary.zip --region 1 --neighbour 2=TSO-East --out region.json`,
		Args: atLeastArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := cmp.Or(needFlags(cmd, "region", "out"), out.check()); err != nil {
				return err
			}
			model, err := cutModel(cmd, args, load, id)
			if err != nil {
				return err
			}
			r, interfaces := model.Region, model.Case.InterfaceMap()
			if poolFile != "" {
				r, interfaces, err = joinPool(cmd, poolFile, model, &asking)
			}
			if err != nil {
				return err
			}
			warnOfMissingCosts(cmd, r.CheckPriced())
			if err := folder.WriteRegion(out.path, r); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s holds region %d, with its loads and offers. Keep it private.\n", out.path, id)
			if len(r.Interfaces) > 0 && len(interfaces) > 0 {
				made := map[bool]string{true: "founded", false: "amended"}[poolFile == ""]
				fmt.Fprintf(cmd.OutOrStdout(), "Its limits for interfaces count only if the pool is %s with: %s\n", made, admin.InterfaceFlags(interfaces))
			}
			if len(r.Reserves)+len(r.Obligations) > 0 {
				fmt.Fprintln(cmd.OutOrStdout(), "Its reserves count only if the pool is given their product and zones by --reserves.")
			}
			return nil
		},
	}
	cmd.Flags().IntVar(&id, "region", 0, "the `number` of the region")
	cmd.Flags().StringVar(&poolFile, "pool", "", "the pool.json `file` of the running pool that the region is to join")
	asking.add(cmd.Flags())
	out.addFlags(cmd.Flags())
	addRegionFlags(cmd, &load)
	addCaseFlags(cmd, &load)
	addNeighbourFlag(cmd, &load)
	return cmd
}

func cutModel(cmd *cobra.Command, paths []string, load workload.Options, id int) (admin.Model, error) {
	path := paths[0]
	load.MoreFiles, load.Member.Region = paths[1:], id
	w, err := loadWorkload(cmd, path, load)
	if err != nil {
		return admin.Model{}, err
	}
	regions := w.Base()
	i := slices.IndexFunc(regions, func(r *grid.Region) bool { return r.ID == id })
	if i < 0 {
		return admin.Model{}, fmt.Errorf("%s has no region %d: its regions run from %d to %d", path, id, regions[0].ID, regions[len(regions)-1].ID)
	}
	return admin.Model{Region: regions[i], Case: w.Case}, nil
}

// joinPool returns a newcomer's first file, and the interfaces that the pool must redraw for it.
func joinPool(cmd *cobra.Command, poolFile string, model admin.Model, asking *matchFlags) (*grid.Region, []grid.Interface, error) {
	p, err := folder.ReadPool(poolFileAt(poolFile), pool.Hash{})
	if err != nil {
		return nil, nil, err
	}
	newcomer, err := admin.OpenJoin(p, model, asking.with, time.Now())
	if err != nil {
		return nil, nil, err
	}
	if err := asking.interview(cmd).Run(model, newcomer.Match); err != nil {
		return nil, nil, err
	}
	_, redrawn := register.Redraw(p.Newest().Settings.Market.Interfaces, newcomer.Region)
	return newcomer.Region, redrawn, nil
}
