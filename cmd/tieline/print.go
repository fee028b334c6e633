package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/offline/workload"
)

// clearLine makes a terminal write over the line that it is on.
const clearLine = "\r\x1b[K"

func isTerminal(w io.Writer) bool {
	f, ok := w.(*os.File)
	if !ok {
		return false
	}
	info, err := f.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

func printIndented(out io.Writer, v any) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(v)
}

// describeGrid says how large a workload's grid is, and how it is divided.
func describeGrid(w *workload.Workload) string {
	regions := w.Base()
	smallest, largest, tieEnds := len(w.Case.Buses), 0, 0
	for _, r := range regions {
		smallest, largest, tieEnds = min(smallest, len(r.Buses)), max(largest, len(r.Buses)), tieEnds+len(r.Ties)
	}
	sizes := plural(largest, "bus", "buses")
	if smallest < largest {
		sizes = fmt.Sprintf("%d to %s", smallest, sizes)
	}
	return fmt.Sprintf("%s, %s, %s (%s), %s of %s",
		plural(len(w.Case.Buses), "bus", "buses"), plural(len(w.Case.Gens), "generator", "generators"),
		plural(len(w.Case.Branches), "branch", "branches"), plural(tieEnds/2, "tie", "ties"),
		plural(len(regions), "region", "regions"), sizes)
}

func describeWorkload(out io.Writer, name string, w *workload.Workload) {
	fmt.Fprintf(out, "%s: %s, %s\n", name, describeGrid(w), plural(w.Scenario.Intervals, "interval", "intervals"))
}

// Every command counts and lists as the pool commands do.
var plural, listSome = admin.Plural, admin.ListSome
