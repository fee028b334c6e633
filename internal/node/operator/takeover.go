package operator

import (
	"bytes"
	"encoding/json"
	"slices"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Inputs stay with the agent that was given them. A region that takes over another's equipment has only the
// figures of its file for that, and would bid a unit that has tripped, or the base case's load, as fresh.
// So it counts its inputs as lost. That happens as it starts on the new file, and not as the pool is amended,
// since a list that was restated under the old file cannot have spoken of the new equipment.

const equipmentKey = "equipment"

// holdings are the buses and generators of a region's file, in order. A branch changes hands only with a bus.
type holdings struct {
	Buses []int `json:"buses"`
	Gens  []int `json:"generators"`
}

// checkTakeover compares the region's file with that of the last start. If the store does not say what that had, all of it is new.
func (in *Inputs) checkTakeover(stored []byte) {
	var was holdings
	_ = json.Unmarshal(stored, &was)
	is := pool.TerritoryOf(in.base)
	encoded, _ := json.Marshal(holdings{is.Buses, is.Gens})
	if bytes.Equal(encoded, stored) {
		return
	}
	in.tookOver = slices.ContainsFunc(in.rules.Others, func(m *pool.Member) bool {
		return gainedFrom(m.Territory.Buses, was.Buses, is.Buses) || gainedFrom(m.Territory.Gens, was.Gens, is.Gens)
	})
	if in.tookOver {
		in.lose(true)
	}
	_ = in.write(in.given, disk.Change{Key: equipmentKey, Value: encoded}) // should this fail, the next start finds the same
}

// gainedFrom reports whether one of theirs is among what a region has, and was not before. The lists are in order.
func gainedFrom(theirs, was, is []int) bool {
	return slices.ContainsFunc(theirs, func(id int) bool {
		_, had := slices.BinarySearch(was, id)
		_, has := slices.BinarySearch(is, id)
		return has && !had
	})
}
