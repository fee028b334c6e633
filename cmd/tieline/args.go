package main

import (
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/offline/workload"
)

// rangeArgs is cobra.RangeArgs with an error that shows how to call the command.
func rangeArgs(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("the usage is: %s", cmd.UseLine())
		}
		return nil
	}
}

func exactArgs(n int) cobra.PositionalArgs   { return rangeArgs(n, n) }
func atLeastArgs(n int) cobra.PositionalArgs { return rangeArgs(n, math.MaxInt) }

// needFlags names the first of these flags that was not given.
func needFlags(cmd *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := cmd.Flags().Lookup(name); flag.Value.String() == flag.DefValue {
			_, usage := pflag.UnquoteUsage(flag)
			return fmt.Errorf("add --%s: %s", name, usage)
		}
	}
	return nil
}

// addRegionFlags adds the flags that divide a grid anew. A scenario's faults
// would no longer fit its regions, so they are dropped.
func addRegionFlags(cmd *cobra.Command, load *workload.Options) {
	load.IgnoreFaults = true
	cmd.Flags().IntVar(&load.Regions, "regions", 0, "partition the grid into this many regions")
	cmd.Flags().StringVar(&load.RegionsFile, "regions-file", "", "read bus,region lines from this `file`; it needs no header")
}

// poolFileAt lets a folder stand for the pool.json in it.
func poolFileAt(path string) string {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return filepath.Join(path, folder.PoolFile)
	}
	return path
}
