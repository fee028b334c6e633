package admin

import (
	"fmt"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Set points, contingencies and interfaces pass from one roster to the next by the numbers of their equipment.
// A roster cannot show that those are kept. It does show whether a file has been through the matcher, which keeps them.

// checkNumbersAreKept declines an enrolment whose numbers nobody has matched to those that the pool has had.
func checkNumbersAreKept(p *pool.Pool, next *pool.Roster) error {
	for _, m := range next.Agents {
		old := p.Newest().Member(m.Party)
		switch {
		case m == old || !m.Register.IsZero():
		case old == nil:
			if err := checkNewcomersNumbers(p, m); err != nil {
				return err
			}
		case !old.Register.IsZero() || !old.Territory.Equal(&m.Territory):
			return fmt.Errorf("%s enrols other equipment from a file that has no register, so its numbers may stand for other things: "+
				"it must enrol its present region.json, or a file from 'tieline pool recut'", m.Party)
		}
	}
	return nil
}

func checkNewcomersNumbers(p *pool.Pool, m *pool.Member) error {
	others := numbersOf(p, p.Newest().Version, func(region int) bool { return region != m.Party.ID })
	for _, f := range equipmentIn(m) {
		isShared := f.At[1] != 0 // both ends must describe it alike, which the roster checks
		if others[number{f.Kind, f.ID}] && !isShared && !grid.IsEquivalent(f.ID) {
			return fmt.Errorf("%s enrols %s %d, which is a number that another region has had: "+
				"it must cut its region with 'tieline pool cut --pool', and enrol again", m.Party, f.Kind, f.ID)
		}
	}
	return nil
}

// checkDirections refuses to turn a tie or a link round. Its interfaces, limits and set points would all change their signs.
func checkDirections(now, next *pool.Roster) error {
	ends := map[number][2]int{}
	for _, m := range now.Agents {
		for _, f := range equipmentIn(m) {
			ends[number{f.Kind, f.ID}] = f.At
		}
	}
	for _, m := range next.Agents {
		for _, f := range equipmentIn(m) {
			was := ends[number{f.Kind, f.ID}]
			if f.At[1] == 0 || grid.IsEquivalent(f.ID) { // a line's ends are not public
				continue
			}
			if was[0] == f.At[1] || was[1] == f.At[0] {
				return fmt.Errorf("%s would turn %s %d round, which has run from bus %d to %d: "+
					"it must enrol a file from 'tieline pool recut', which keeps each direction", m.Party, f.Kind, f.ID, was[0], was[1])
			}
		}
	}
	return nil
}
