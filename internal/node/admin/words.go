package admin

import (
	"fmt"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Plural counts something in words.
func Plural(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprintf("%d %s", n, many)
}

// ListSome lists numbers, but only the first few of a long list.
func ListSome(ids []int) string { return listNamed(ids, nil) }

// listNamed is ListSome with each number's name, if it has one.
func listNamed(ids []int, names grid.NameList) string {
	const most = 20
	var items []string
	for _, id := range ids[:min(len(ids), most)] {
		items = append(items, fmt.Sprint(id))
		if name := names.Of(id); name != "" {
			items[len(items)-1] += fmt.Sprintf(" %q", name)
		}
	}
	text := strings.Join(items, ", ")
	if len(ids) > most {
		text += fmt.Sprintf(" and %d more", len(ids)-most)
	}
	return text
}

// ListParties names the first few parties.
func ListParties(parties []pool.Party) string {
	const mostNamed = 12
	var names []string
	for _, party := range parties[:min(len(parties), mostNamed)] {
		names = append(names, party.String())
	}
	if len(parties) > mostNamed {
		names = append(names, fmt.Sprintf("and %d more", len(parties)-mostNamed))
	}
	return strings.Join(names, " ")
}
