package casefile

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"

	"tieline.dev/tieline/internal/power/grid"
)

// numbersPerBus is how many numbers each bus has for its generators, and for its branches.
const numbersPerBus = 1000

// plainNumbers is how many of those are for identities that are numbers.
const plainNumbers = 100

// A rawItem is a generator, a branch or a link of a RAW file that is waiting for its number.
//
// The number follows from what the file calls the item, and not from where the file lists it.
// So operators who each keep a model of their own agree on the numbers of their ties, give no
// other number twice, and keep their numbers when a model is saved again with more equipment.
// It is the bus's number, followed by three digits. Those are the identity if that is a number
// below 100, as in 101002 for unit 2 at bus 101, and otherwise come from a hash of it.
type rawItem[T any] struct {
	value    T
	line     int
	bus      int    // a generator's own, the lower of a branch's two, or the one that a winding is at
	identity string // tells it from the others of that bus
	thing    string // tells it from all other equipment
	name     string
	// star is shared by the three windings of one transformer, and nil for anything else.
	star *starPoint

	id int
}

// numberItems gives each item its number, and sorts them by it. If two at one bus hash alike,
// as one pair in 900 does, the later in alphabetical order takes the next number that no item's
// hash asks for. Only its number can then depend on what else the file has at that bus.
func numberItems[T any](s *rawScanner, items []rawItem[T]) {
	const plain, hashed = plainNumbers, numbersPerBus - plainNumbers
	slices.SortFunc(items, func(a, b rawItem[T]) int { return cmp.Or(a.bus-b.bus, cmp.Compare(a.identity, b.identity)) })
	taken := make(map[int]bool, len(items))
	var displaced []*rawItem[T]
	for i := range items {
		item := &items[i]
		digits, err := strconv.Atoi(item.identity)
		if err != nil || digits < 0 || digits >= plain || strconv.Itoa(digits) != item.identity {
			digits = plain + int(crc32.ChecksumIEEE([]byte(item.identity))%hashed)
		}
		item.id = item.bus*numbersPerBus + digits
		if taken[item.id] {
			displaced = append(displaced, item)
		}
		taken[item.id] = true
	}
	for _, item := range displaced {
		first := item.bus*numbersPerBus + plain
		for tries := 0; taken[item.id] && s.err == nil; tries++ {
			if tries == hashed {
				s.fail(item.line, fmt.Errorf("bus %d has more than %d units, or branches", item.bus, hashed))
			}
			item.id = first + (item.id-first+1)%hashed
		}
		taken[item.id] = true
	}
	slices.SortFunc(items, func(a, b rawItem[T]) int { return a.id - b.id })
}

// check reports what is wrong with an item under its name, since the file does not show its
// number. err is nil, or was made by about.
func (item *rawItem[T]) check(s *rawScanner, err error) {
	if err != nil {
		s.fail(item.line, fmt.Errorf("%s: %w", item.name, errors.Unwrap(err)))
	}
}

// nodeNumbers is how many nodes in a row ask for different numbers. It is prime, so that 101 and 201 do too.
const nodeNumbers = 97

// numberSections returns the numbers of the buses that are split off one, of which there are fewer than plainNumbers.
// Each follows from the lowest node, as the name does. If two ask for one, the later takes the next that none asks for.
func numberSections(bus int, sections []*rawSection) (ids []int) {
	first := grid.FirstAddedBus + bus*numbersPerBus
	for _, s := range sections {
		ids = append(ids, first+(s.lowest.node-1)%nodeNumbers)
	}
	for i, id := range ids {
		if !slices.Contains(ids[:i], id) {
			continue
		}
		for slices.Contains(ids, id) {
			id = first + (id-first+1)%plainNumbers
		}
		ids[i] = id
	}
	return ids
}

// A starPoint is the bus inside a three-winding transformer, at which its windings meet.
type starPoint struct {
	name  string
	first *rawBus // that of winding 1, whose area the star point is in
	id    int
	place int // in the list of transformers
}

// addStarPoints numbers each star point after the lowest of its windings, which are sorted.
func (p *rawParser) addStarPoints() (transformers []grid.ThreeWindings) {
	for i := range p.branches {
		winding := &p.branches[i]
		star := winding.star
		if star == nil {
			continue
		}
		if star.id == 0 {
			star.id = grid.FirstAddedBus + winding.id
			bus := grid.CaseBus{Bus: grid.Bus{ID: star.id}, Area: star.first.Area, Isolated: true, Beside: star.first.ID}
			p.buses[star.id] = &rawBus{CaseBus: bus, name: star.name}
			star.place, transformers = len(transformers), append(transformers, grid.ThreeWindings{Name: star.name, Star: star.id})
		}
		transformers[star.place].Branches = append(transformers[star.place].Branches, winding.id)
		// The star point takes part if any winding's bus does, and goes with such a bus.
		if bus, end := p.buses[star.id], p.buses[winding.value.From]; !end.Isolated {
			bus.Isolated = false
			if p.buses[bus.Beside].Isolated {
				bus.Beside, bus.Area = end.ID, end.Area
			}
		}
		winding.value.To = star.id
	}
	return transformers
}
