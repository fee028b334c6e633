package admin

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Contingencies is --contingencies: all, none, or branches with commas between.
type Contingencies string

// Parse reads the flag, in which a branch may go by its name.
func (c Contingencies) Parse(names grid.Index) (grid.Contingencies, error) {
	if c == "all" || c == "none" {
		return grid.Contingencies{All: c == "all"}, nil
	}
	branches, err := parseBranches(string(c), names)
	if err == nil && slices.Min(branches) < 1 {
		err = errors.New("a contingency has no sign")
	}
	if err != nil {
		return grid.Contingencies{}, fmt.Errorf("--contingencies takes all, none, or branches such as 12,31: %w", err)
	}
	slices.Sort(branches)
	return grid.Contingencies{Branches: slices.Compact(branches)}, nil
}

// Interfaces is --interface, which may be given many times. An entry with no branch takes
// its interface off the map.
type Interfaces []string

// Over returns a map with the flag's changes.
func (f Interfaces) Over(base []grid.Interface, names grid.Index) ([]grid.Interface, error) {
	const usage = "--interface takes the interface's number and its branches, such as 5=12,-14, or 5=none"
	for _, text := range f {
		number, list, found := strings.Cut(text, "=")
		id, err := strconv.Atoi(number)
		if !found || err != nil || id < 1 {
			return nil, errors.New(usage)
		}
		base = slices.DeleteFunc(slices.Clone(base), func(old grid.Interface) bool { return old.ID == id })
		if list == "none" {
			continue
		}
		branches, err := parseBranches(list, names)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", usage, err)
		}
		base = append(base, grid.Interface{ID: id, Branches: branches})
		slices.SortFunc(base, func(a, b grid.Interface) int { return a.ID - b.ID })
	}
	return append([]grid.Interface(nil), base...), nil
}

// parseBranches reads numbers or names with commas between. A minus sign before one is kept.
func parseBranches(text string, names grid.Index) (branches []int, err error) {
	for field := range strings.SplitSeq(text, ",") {
		field, reversed := strings.CutPrefix(strings.TrimSpace(field), "-")
		id, err := strconv.Atoi(field)
		if err != nil {
			id, err = names.Find(field)
		} else if id < 1 {
			err = errors.New("branches are numbered from 1")
		}
		if err != nil {
			return nil, err
		}
		if reversed {
			id = -id
		}
		branches = append(branches, id)
	}
	return branches, nil
}

// EquipmentNames indexes the names in some enrolments. Of two for one party, the later counts.
func EquipmentNames(members ...*pool.Member) *grid.Directory {
	var all grid.Names
	seen := map[pool.Party]bool{}
	for _, m := range slices.Backward(members) {
		if !seen[m.Party] {
			all.Branches, all.Gens = append(all.Branches, m.Names.Branches...), append(all.Gens, m.Names.Gens...)
		}
		seen[m.Party] = true
	}
	return all.Directory()
}

func formatNumbers(numbers []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(numbers), "[]"), " ", ",")
}

// InterfaceFlags returns the flags that put some interfaces on a pool's map.
func InterfaceFlags(all []grid.Interface) string {
	var flags []string
	for _, f := range all {
		flags = append(flags, fmt.Sprintf("--interface %d=%s", f.ID, formatNumbers(f.Branches)))
	}
	return strings.Join(flags, " ")
}

// describeSecurity lists every contingency and every branch of an interface, since whoever
// consents to a change must be able to see it.
func describeSecurity(m grid.Market) (parts []string) {
	if c := m.Contingencies; c.On() {
		lost, price := "any branch", "as a hard limit"
		if !c.All {
			lost = "any of branches " + formatNumbers(c.Branches)
		}
		if named := fmt.Sprintf("any named contingency (it has %d)", len(c.Named)); c.IsZero() {
			lost = named
		} else if len(c.Named) > 0 {
			lost += " or " + named
		}
		if m.ContingencyPriceCap > 0 {
			price = fmt.Sprintf("up to $%.10g/MWh", m.ContingencyPriceCap)
		}
		parts = append(parts, fmt.Sprintf("secure against the loss of %s %s", lost, price))
	}
	for _, f := range m.Interfaces {
		parts = append(parts, fmt.Sprintf("interface %d over branches %s", f.ID, formatNumbers(f.Branches)))
	}
	return parts
}

// DescribeMarket puts all of a market's rules on one line.
func DescribeMarket(m grid.Market) string {
	return strings.Join(slices.Concat([]string{describePrices(m)}, describeSecurity(m), describeReserves(m.ReserveRules)), "; ")
}

func describePrices(m grid.Market) string {
	parts := []string{"no ramp limits"}
	if m.RampMinutes > 0 {
		parts[0] = fmt.Sprintf("ramps of %g min", m.RampMinutes)
	}
	if m.AllHard() {
		return parts[0] + ", hard limits"
	}
	for i, price := range []float64{m.ShortagePrice, m.SurplusPrice, m.LinePriceCap} {
		if what := []string{"shortage", "surplus", "overload"}[i]; price > 0 {
			parts = append(parts, fmt.Sprintf("%s at $%.10g/MWh", what, price))
		} else {
			parts = append(parts, "no "+what+" allowed")
		}
	}
	if m.LossPriceCap > 0 {
		parts = append(parts, fmt.Sprintf("losses up to $%.10g/MWh", m.LossPriceCap))
	}
	return strings.Join(parts, ", ")
}
