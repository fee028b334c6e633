package admin

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/cgmes"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// ReadNamed reads the files of --named-contingencies, in order.
func ReadNamed(paths []string, names *grid.Directory) (list []grid.NamedContingency, err error) {
	if slices.Equal(paths, []string{"none"}) {
		return nil, nil
	}
	model := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !cgmes.IsModel(path) })
	for _, path := range paths {
		if slices.Contains(model, path) && path != model[0] {
			continue
		}
		if !strings.EqualFold(filepath.Ext(path), ".json") {
			c, err := readTransformers(path, model, names)
			if err != nil {
				return nil, err
			}
			if len(c.Transformers) == 0 {
				return nil, fmt.Errorf("%s has no three-winding transformer", path)
			}
			list = c.WithTransformers(list)
			continue
		}
		text, err := plaintext.ReadFile(path)
		if err != nil {
			return nil, err
		}
		more, err := grid.ParseNamed(text, names)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		list = append(list, more...)
	}
	return list, nil
}

// readTransformers reads a case for its three-winding transformers. All of CGMES's paths are one model, since a boundary set comes apart.
func readTransformers(path string, model []string, names *grid.Directory) (*grid.Case, error) {
	if !cgmes.IsModel(path) {
		text, err := plaintext.ReadFile(path)
		if err != nil {
			return nil, err
		}
		return casefile.Parse(path, text, casefile.RawOptions{Ignored: casefile.UnmodelledTables})
	}
	c, err := cgmes.Read(model, cgmes.Options{Ignored: casefile.UnmodelledTables})
	if err != nil {
		return nil, err
	}
	for _, t := range c.Transformers { // the model does not say which region it is, so its numbers are not the pool's
		for i, id := range t.Branches {
			t.Branches[i], err = names.Branch.Find(c.MRIDs.Branches.Of(id))
			if err != nil {
				return nil, fmt.Errorf("%s: %s: %w: if its windings were renamed, list them in a JSON file", path, t.Name, err)
			}
		}
		slices.Sort(t.Branches)
	}
	return c, nil
}

// describeNamed says what a list has at an index.
func describeNamed(list []grid.NamedContingency, i int) string {
	if i >= len(list) {
		return "nothing"
	}
	var lost []string
	if len(list[i].Branches) > 0 {
		lost = append(lost, "branches "+formatNumbers(list[i].Branches))
	}
	if len(list[i].Gens) > 0 {
		lost = append(lost, "generators "+formatNumbers(list[i].Gens))
	}
	return fmt.Sprintf("%q, the loss of %s", list[i].Name, strings.Join(lost, " and "))
}

// namedChanges has a line for each named contingency that differs. There may be thousands, so DescribeMarket only counts them.
func namedChanges(was, is []grid.NamedContingency) (changes []string) {
	for i := range max(len(was), len(is)) {
		if before, after := describeNamed(was, i), describeNamed(is, i); before != after {
			changes = append(changes, fmt.Sprintf("named contingency %d becomes %s (it was %s)", i+1, after, before))
		}
	}
	return changes
}

func (r *Report) namedContingencies(list []grid.NamedContingency) {
	for i := range list {
		r.Say("  named %-6d %s", i+1, describeNamed(list, i))
	}
}

// unknownGens is unknownBranches for the generators that may be lost, and those of the zones.
func (r *Report) unknownGens(roster *pool.Roster) {
	market := roster.Settings.Market
	unknown := append(slices.Concat(market.Zones...), market.Contingencies.LostGens()...)
	slices.Sort(unknown)
	for _, m := range roster.Agents {
		unknown = slices.DeleteFunc(unknown, func(gen int) bool { return slices.Contains(m.Territory.Gens, gen) })
	}
	if len(unknown) > 0 {
		r.Say("Warning: no member has these generators of the contingencies or zones, so they count for nothing: %s.",
			ListSome(slices.Compact(unknown)))
	}
}
