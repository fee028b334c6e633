package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/release"
	"tieline.dev/tieline/internal/protocol/pool"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version, what it was built with, and the newest format that it knows",
		Args:  exactArgs(0),
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprint(cmd.OutOrStdout(), versionLine())
		},
	}
}

func versionLine() string {
	return fmt.Sprintf("tieline %s %s %s/%s, format %d\n", release.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH, pool.NewestFormat)
}
