package admin

import (
	"fmt"
	"strings"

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
func ListSome(ids []int) string {
	const most = 20
	text := strings.ReplaceAll(strings.Trim(fmt.Sprint(ids[:min(len(ids), most)]), "[]"), " ", ", ")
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
