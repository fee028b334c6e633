package admin

import (
	"fmt"
	"strings"

	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/power/grid"
)

// ReadReserves reads the file of --reserves.
func ReadReserves(path string, gens grid.Index) (rules grid.ReserveRules, err error) {
	if path == "none" {
		return rules, nil
	}
	text, err := plaintext.ReadFile(path)
	if err != nil {
		return rules, err
	}
	return grid.ParseReserveRules(text, gens)
}

// describeReserves gives every figure of every product and zone in full, since whoever consents to a change must be able to see it.
func describeReserves(r grid.ReserveRules) (parts []string) {
	for i, p := range r.Products {
		parts = append(parts, fmt.Sprintf("reserve product %d (%q) %s", i+1, p.Name, describeProduct(p)))
	}
	for i, gens := range r.Zones {
		parts = append(parts, fmt.Sprintf("reserve zone %d of generators %s", i+1, formatNumbers(gens)))
	}
	return parts
}

func describeProduct(p grid.Product) string {
	terms := []string{p.Direction}
	if p.Minutes > 0 {
		terms[0] += fmt.Sprintf(" in %v min", p.Minutes)
	}
	if len(p.CountsToward) > 0 {
		terms = append(terms, "counting toward "+formatNumbers(p.CountsToward))
	}
	for _, step := range p.Shortfall {
		terms = append(terms, fmt.Sprintf("short up to a share of %v at $%v/MWh", step.Share, step.Price))
	}
	if len(p.Shortfall) == 0 {
		terms = append(terms, "never short")
	}
	if p.HoldMinutes > 0 {
		terms = append(terms, fmt.Sprintf("kept up by a store for %v min", p.HoldMinutes))
	}
	return strings.Join(terms, ", ")
}
