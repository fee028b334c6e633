package contingency

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// Each region that has a part in a contingency sees that the one account of it has that part. But replicas that lie could add
// a part for a member that is out of service, and give it to a region that is never shown it. So the dispatch commits to a census.
//
// A region checks its own count, and the gap of each contingency in which it has a part. An account has all the true parts,
// so no gap that passes is too large, and one with an invented member is too small. The sum then leaves no room for that.

// A Census says where the members of the named contingencies are. A branch or a unit counts once for each that names it.
type Census struct {
	Held []int // by region: those in its parts
	Gaps []Gap // ascending
}

// A Gap counts the members of one contingency that are in no part.
type Gap struct{ Number, Members int }

func membersNamed(named *grid.NamedContingency) int { return len(named.Branches) + len(named.Gens) }

func membersIn(parts []Part) (count int) {
	for i := range parts {
		count += len(parts[i].Members)
	}
	return count
}

// check takes a census from a sender who may be hostile, and the holding of the region at an index.
func (c *Census) check(named []grid.NamedContingency, regions, regionIndex int, own *holding) error {
	errSum := errors.New("the members of the named contingencies do not add up")
	left, last := 0, 0
	for i := range named {
		left += membersNamed(&named[i])
	}
	for _, g := range c.Gaps {
		if g.Number <= last || g.Number > len(named) || g.Members > membersNamed(&named[g.Number-1]) {
			return errSum
		}
		left, last = left-g.Members, g.Number
	}
	for _, count := range c.Held {
		if count > left {
			return errSum
		}
		left -= count
	}
	if left != 0 || len(c.Held) != regions {
		return errSum
	}
	held := 0
	for i := range own.parts {
		held += len(own.parts[i].Members)
	}
	if held != c.Held[regionIndex] {
		return errors.New("the region's members of named contingencies are miscounted")
	}
	return nil
}

// checkAccount sees that some parts have all the members of a contingency but those of its gap.
func (c *Census) checkAccount(number int, named *grid.NamedContingency, parts []Part) error {
	members := membersIn(parts)
	if at, found := slices.BinarySearchFunc(c.Gaps, number, func(g Gap, number int) int { return g.Number - number }); found {
		members += c.Gaps[at].Members
	}
	if members != membersNamed(named) {
		return fmt.Errorf("named contingency %d is shown with other members than are in service", number)
	}
	return nil
}

// Code implements wire.Value. It gives each gap's number less the one before.
func (c *Census) Code(coder *wire.Coder) {
	wire.Each(coder, &c.Held, maxRegions, wire.Uint[int])
	last := 0
	wire.Each(coder, &c.Gaps, grid.MaxNamed, func(coder *wire.Coder, g *Gap) {
		step := g.Number - last
		wire.Uint(coder, &step)
		last += step
		if coder.Decoding() {
			g.Number = last
		}
		wire.Uint(coder, &g.Members)
	})
}
