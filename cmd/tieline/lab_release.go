//go:build release

package main

import "github.com/spf13/cobra"

// The build tag release gains a program that links no attacker, which was not measured. It is off so that a plain
// build has the demo and the drill. Use it for any program that a real pool runs, as scripts/release does. It has
// no journal entry of its own; journal/decisions/drill.md explains the attackers.
func labCommands() []*cobra.Command { return nil }
