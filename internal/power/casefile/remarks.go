package casefile

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Remarks tell a case's owner of what was read in a way that they may not expect. Each has the things that it is about.
type Remarks map[string][]string

// mostNamed is how many things a remark names.
const mostNamed = 5

// Add notes how one more thing was read.
func (r Remarks) Add(how, thing string) {
	if things := r[how]; !slices.Contains(things[:min(len(things), mostNamed)], thing) {
		r[how] = append(things, thing)
	}
}

// List has a sentence for each remark, with no full stop.
func (r Remarks) List() (all []string) {
	for _, how := range slices.Sorted(maps.Keys(r)) {
		things := r[how]
		text := how + ": " + strings.Join(things[:min(len(things), mostNamed)], ", ")
		if len(things) > mostNamed {
			text += fmt.Sprintf(" and %d more", len(things)-mostNamed)
		}
		all = append(all, text)
	}
	return all
}
