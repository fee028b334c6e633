package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// contingenciesFlag is --contingencies: all, none, or branch numbers with commas between.
type contingenciesFlag struct{ grid.Contingencies }

func (c *contingenciesFlag) Type() string   { return "branches" }
func (c *contingenciesFlag) String() string { return "" }

func (c *contingenciesFlag) Set(text string) error {
	if text == "all" || text == "none" {
		c.Contingencies = grid.Contingencies{All: text == "all"}
		return nil
	}
	branches, err := parseNumbers(text)
	if err != nil || slices.Min(branches) < 1 {
		return errors.New("write all, none, or branch numbers such as 12,31")
	}
	slices.Sort(branches)
	c.Contingencies = grid.Contingencies{Branches: slices.Compact(branches)}
	return nil
}

// interfacesFlag is --interface, which may be given many times. An entry with no branch takes
// its interface off the map.
type interfacesFlag []grid.Interface

func (f *interfacesFlag) Type() string   { return "N=branches" }
func (f *interfacesFlag) String() string { return "" }

func (f *interfacesFlag) Set(text string) error {
	number, list, found := strings.Cut(text, "=")
	id, err := strconv.Atoi(number)
	var branches []int
	if err == nil && list != "none" {
		branches, err = parseNumbers(list)
	}
	if !found || err != nil || id < 1 || slices.Contains(branches, 0) {
		return errors.New("write the interface's number and its branches, such as 5=12,-14, or 5=none")
	}
	*f = append(*f, grid.Interface{ID: id, Branches: branches})
	return nil
}

// over returns a map with the flag's changes.
func (f interfacesFlag) over(base []grid.Interface) []grid.Interface {
	for _, change := range f {
		base = slices.DeleteFunc(slices.Clone(base), func(old grid.Interface) bool { return old.ID == change.ID })
		if len(change.Branches) > 0 {
			base = append(base, change)
		}
		slices.SortFunc(base, func(a, b grid.Interface) int { return a.ID - b.ID })
	}
	return append([]grid.Interface(nil), base...)
}

func parseNumbers(text string) (numbers []int, err error) {
	for field := range strings.SplitSeq(text, ",") {
		n, err := strconv.Atoi(strings.TrimSpace(field))
		if err != nil {
			return nil, err
		}
		numbers = append(numbers, n)
	}
	return numbers, nil
}

func formatNumbers(numbers []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(numbers), "[]"), " ", ",")
}

// interfaceFlags returns the flags that put some interfaces on a pool's map.
func interfaceFlags(all []grid.Interface) string {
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
