package cgmes

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
)

// An item is a bus, a unit or a branch that is waiting for its number.
//
// That is its region's block, and in there a hash of its mRID: 7,204,911 is of region 7. So operators who never see each
// other's files give no number twice, and the order of a file does not count. If two of one region hash alike, the later
// in alphabetical order takes the next number that no hash asks for, and the register keeps it from then on.
//
// What is at a boundary point must be numbered alike by both sides, and so with no regard to anything else.
// Those numbers are hashes too, in a range of their own that is a thousand times wider.
type item struct {
	object *object
	key    string // its mRID
	name   string
	region int
	shared string // what its number is a hash of, if it is at a boundary point
	id     int
}

func itemOf(o *object, region int) item {
	return item{object: o, key: o.mrid, name: o.name, region: region}
}

func (it *item) self() *item { return it }

func (it *item) label() string { return casefile.KeyedName(it.name, it.key) }

func hashBelow(text string, bound int) int {
	sum := sha256.Sum256([]byte(text))
	return int(binary.BigEndian.Uint64(sum[:]) % uint64(bound))
}

type numberable interface{ self() *item }

// numberAll gives each its number, sorts them by it, and names them in the case.
func numberAll[T numberable](b *builder, c *grid.Case, k grid.Kind, list []T) {
	slices.SortFunc(list, func(x, y T) int {
		return cmp.Or(x.self().region-y.self().region, strings.Compare(x.self().key, y.self().key))
	})
	holders := make(map[int]*item, len(list))
	var displaced []*item
	for own := range runs(list, func(x T) int { return x.self().region }) {
		if len(own) > grid.RegionBlock/2 {
			b.err = fmt.Errorf("region %d may have %d of each kind of equipment", own[0].self().region, grid.RegionBlock/2)
			return
		}
		for i, x := range own {
			it := x.self()
			if i > 0 && own[i-1].self().key == it.key {
				b.fail(it.object, "it has the same mRID as %s", own[i-1].self().object)
			}
			it.id = it.region*grid.RegionBlock + hashBelow(it.key, grid.RegionBlock)
			if it.shared != "" {
				it.id = grid.FirstAddedBus + hashBelow(it.shared, grid.FirstEquivalent-grid.FirstAddedBus)
			}
			switch rival := holders[it.id]; {
			case rival == nil:
				holders[it.id] = it
			case it.shared != "":
				b.fail(it.object, "it gets the same number as %s, by a rare chance: give region %d another number", rival.object, it.region)
			default:
				displaced = append(displaced, it)
			}
		}
	}
	for _, it := range displaced {
		for holders[it.id] != nil {
			it.id = grid.NextInBlock(it.id, 1)
		}
		holders[it.id] = it
	}
	slices.SortFunc(list, func(x, y T) int { return x.self().id - y.self().id })
	for _, x := range list {
		it := x.self()
		*c.Names.Of(k) = append(*c.Names.Of(k), grid.Name{ID: it.id, Name: it.label()})
		*c.MRIDs.Of(k) = append(*c.MRIDs.Of(k), grid.Name{ID: it.id, Name: it.key})
	}
}

// check reports what is wrong with an item under its name, since no file shows its number. err is nil, or from grid.About.
func (b *builder) check(it item, err error) {
	if err != nil {
		b.fail(it.object, "%v", errors.Unwrap(err))
	}
}

func (b *builder) fill(c *grid.Case) {
	numberAll(b, c, grid.BusKind, b.buses)
	numberAll(b, c, grid.GenKind, b.units)
	numberAll(b, c, grid.BranchKind, b.branches)
	for _, at := range b.buses {
		row := grid.CaseBus{Bus: grid.Bus{ID: at.id, LoadMW: at.loadMW, ShuntMW: at.shuntMW}, Area: at.region}
		if at.beside != nil {
			row.Beside = at.beside.id
		}
		b.check(at.item, row.Validate())
		c.Buses = append(c.Buses, row)
	}
	for _, u := range b.units {
		u.ID, u.Bus = u.id, u.at.id
		c.Gens = append(c.Gens, u.Gen)
	}
	grid.DropPlaceholders(c.Gens)
	for i, g := range c.Gens {
		b.check(b.units[i].item, g.Validate())
	}
	for _, line := range b.branches {
		line.ID, line.From, line.To = line.id, line.from.id, line.to.id
		b.check(line.item, grid.About("branch", line.ID, cmp.Or(grid.Within("the reactance", line.ReactancePU, 1e30),
			grid.Within("the ratio", line.Tap, 1e30), grid.Within("the phase shift", line.ShiftDeg, 360))))
		b.check(line.item, line.Branch(baseMVA).Validate())
		c.Branches = append(c.Branches, line.CaseBranch)
	}
	for _, k := range b.banks {
		branches := []int{k.windings[0].id, k.windings[1].id, k.windings[2].id}
		slices.Sort(branches)
		name := strings.Replace(k.windings[0].label(), "/w1", "", 1)
		c.Transformers = append(c.Transformers, grid.ThreeWindings{Name: name, Star: k.star.id, Branches: branches})
	}
	slices.SortFunc(c.Transformers, func(x, y grid.ThreeWindings) int { return x.Star - y.Star })
	if len(c.Buses) == 0 {
		b.err = cmp.Or(b.err, errors.New("the model has no bus that takes part"))
	}
}
