//go:build !release

package main

import "github.com/spf13/cobra"

// labCommands stage attacks, and so link the attackers. A released program has none of them.
func labCommands() []*cobra.Command {
	return []*cobra.Command{demoCommand(), drillCommand(), relayCommand()}
}
