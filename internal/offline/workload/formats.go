package workload

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/cgmes"
	"tieline.dev/tieline/internal/power/grid"
)

// readCase reads a case with the reader of its format.
func readCase(path string, opts Options) (*grid.Case, error) {
	if cgmes.IsModel(path) {
		return readCGMES(path, opts)
	}
	switch {
	case len(opts.MoreFiles) > 0:
		return nil, fmt.Errorf("%s is a whole case, so %s is one too many: only a CGMES model has several files", path, opts.MoreFiles[0])
	case len(opts.Member.Neighbours) > 0:
		return nil, fmt.Errorf("%s has its own ties: only a CGMES model takes --neighbour", path)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return casefile.Parse(path, data, casefile.RawOptions{Normal: opts.NormalRating, Emergency: opts.EmergencyRating, Ignored: opts.IgnoreTables})
}

func readCGMES(path string, opts Options) (*grid.Case, error) {
	if opts.NormalRating != 0 || opts.EmergencyRating != 0 {
		return nil, fmt.Errorf("%s is a CGMES model, whose limits say what they are for: only a RAW file's can be chosen", path)
	}
	o := opts.Member
	o.Ignored = opts.IgnoreTables
	if opts.Regions != 0 || opts.RegionsFile != "" { // the region that is wanted is then a part of the model, and all parts must agree on its numbers
		if len(o.Neighbours) > 0 {
			return nil, errors.New("a model that is divided into regions anew has no neighbours: give it all their files instead of --neighbour")
		}
		o.Region, o.Last = 0, nil
	}
	if slices.ContainsFunc(o.Neighbours, func(n cgmes.Neighbour) bool { return slices.Contains(opts.Outside, n.Region) }) {
		return nil, errors.New("a region cannot be both a --neighbour, which is a member, and --outside")
	}
	return cgmes.Read(append([]string{path}, opts.MoreFiles...), o)
}
