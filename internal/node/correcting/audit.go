package correcting

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/publish/document"
)

// A Change is one thing in which two bids of a region differ.
type Change struct {
	What string `json:"what"` // its place in the region's data, such as "generator 12: telemetry_mw"
	Was  string `json:"was"`  // as JSON, or "none"
	Is   string `json:"is"`
}

func (c Change) String() string { return fmt.Sprintf("%s was %s, and is %s", c.What, c.Was, c.Is) }

// Changes compares all the data that two bids come to, so it also shows what was changed in the region's file.
func Changes(was, is *document.Bid) (changes []Change) {
	before, after := flatten(was.Data), flatten(is.Data)
	places := maps.Clone(before)
	maps.Copy(places, after)
	for _, place := range slices.Sorted(maps.Keys(places)) {
		if before[place] != after[place] {
			changes = append(changes, Change{place, cmp.Or(before[place], "none"), cmp.Or(after[place], "none")})
		}
	}
	return changes
}

// flatten has each figure of a region by its place.
func flatten(r *grid.Region) map[string]string {
	var tree any
	stated := r.Restated() // a region's JSON has nothing of its stores
	text, _ := json.Marshal(struct {
		*grid.Region
		grid.Inputs `json:"inputs"`
	}{r, grid.Inputs{Stores: stated.Stores, Energy: stated.Energy, Worth: stated.Worth}}) // valid data are finite
	_ = json.Unmarshal(text, &tree)
	figures := map[string]string{}
	var visit func(place string, value any)
	visit = func(place string, value any) {
		switch value := value.(type) {
		case map[string]any:
			for name, field := range value {
				visit(strings.TrimPrefix(place+": "+name, ": "), field)
			}
		case []any:
			for i, entry := range value {
				visit(placeOf(place, i, entry), entry)
			}
		default:
			text, _ := json.Marshal(value)
			figures[place] = string(text)
		}
	}
	visit("", tree)
	return figures
}

// placeOf names an entry of the region's equipment by its number, and any other by its place in its list.
func placeOf(list string, index int, entry any) string {
	fields, _ := entry.(map[string]any)
	switch list {
	case "buses":
		return fmt.Sprintf("bus %.0f", fields["bus"])
	case "generators":
		return fmt.Sprintf("generator %.0f", fields["gen"])
	case "lines", "ties":
		return fmt.Sprintf("branch %.0f", fields["branch"])
	}
	return fmt.Sprintf("%s, entry %d", list, index+1)
}
