package grid

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

// Power between members also flows through neighbours that are no members. Such an outside network
// has no agent, and so no vote, no key and nothing that could fail. The members hold its Ward
// equivalent instead, as ordinary equipment:
//
//   - Each of its gateways, the buses at which their ties end, is a bus of a member that is tied to it.
//     So the real ties keep their ratings, their outages and their place among the contingencies.
//   - Equivalent branches join the gateways, and carry what the network would.
//   - All that the network makes and takes is restated as loads at the gateways.
//   - Its capacity is that of equivalent units at the gateways: see outside_unit.go.
//
// Each member states the load at its own gateways only. The pool rules on what concerns them all: see outside_figures.go.

// FirstEquivalent is the lowest number of an equivalent branch. Such a branch is not a thing that
// could fail or overheat, and it stands for a network that no member operates. So it is always in
// service, has no rating and is no contingency. Replicas hold both ends of one to that, or a member
// could choose to congest the path between two others.
const FirstEquivalent = 2_000_000_000

// IsEquivalent reports whether a branch stands for an outside network.
func IsEquivalent(branch int) bool { return branch >= FirstEquivalent && !IsLead(branch) }

// ErrEquivalent says that an equivalent branch was rated or switched out.
var ErrEquivalent = errors.New("it stands for an outside network, so it is always in service and has no rating")

// An Outside is a network outside the pool, as far as it is known at some gateways.
//
// A gateway's LoadMW is its load while no outside network exports anything, and no OutsideLink runs. Those loads add
// up to 0, and drive a loop flow through the pool. Its ShuntMW, which counts as load too, has the rest: see outsideShunts.
type Outside struct {
	ID       int       `json:"network"`   // the number of its region in the case
	ExportMW float64   `json:"export_mw"` // net, over its ties and its links together
	Gateways []Gateway `json:"gateways"`  // ascending
	// Model names the equivalent of all the outside networks, as it was before its gateways were dealt out among the
	// members. Their loads add up only if every member has the same. It is empty in a file from before format 2.
	Model string `json:"model,omitempty"`
	// Scheduled says that an input has given ExportMW. Until then that follows the links, and the ties export what they did.
	Scheduled bool `json:"-"`
}

// A Gateway is a bus of an outside network, with the share of that network's export which appears there.
type Gateway struct {
	Bus   int     `json:"bus"`
	Share float64 `json:"share"`
}

// An Interchange replaces an outside network's scheduled net export.
type Interchange struct {
	Network  int     `json:"network"`
	ExportMW float64 `json:"export_mw"`
}

func (o Outside) number() int { return o.ID }
func (g Gateway) number() int { return g.Bus }

// Validate checks the interchange's value, though not that its network exists.
func (x Interchange) Validate() error {
	return About("outside network", x.Network, Within("the export", x.ExportMW, MaxMW))
}

// maxShare is above 1 because series capacitors can send more through a gateway than is exported.
const maxShare = 1e3

func (r *Region) checkOutside(o Outside) error {
	return cmp.Or(Interchange{o.ID, o.ExportMW}.Validate(), About("outside network", o.ID, r.checkShares(o.Gateways)))
}

// setTrade applies the settings of links and the interchange, and moves the buses' ShuntMW to match.
func (r *Region) setTrade(settings []LinkSetting, interchange []Interchange) error {
	before, wasMW := slices.Clone(r.OutsideLinks), r.outsideShunts()
	if err := cmp.Or(r.setLinks(settings), r.schedule(interchange)); err != nil {
		return err
	}
	for i, o := range r.Outside {
		if !o.Scheduled {
			r.Outside[i].ExportMW += exportOverLinksMW(r.OutsideLinks, o.ID) - exportOverLinksMW(before, o.ID)
		}
	}
	gateways := exportsAt(r.Outside)
	for bus, mw := range r.outsideShunts() {
		b := find(r.Buses, bus)
		switch _, isGateway := gateways[bus]; {
		case b == nil: // Validate names it
		case isGateway:
			b.ShuntMW = mw
		case mw != wasMW[bus]: // a link's end, which may have a shunt of its own
			b.ShuntMW = b.ShuntMW - wasMW[bus] + mw
		}
	}
	return nil
}

// schedule sets the exports of outside networks.
func (r *Region) schedule(interchange []Interchange) error {
	for _, x := range interchange {
		o := find(r.Outside, x.Network)
		if o == nil {
			return fmt.Errorf("region %d has no gateway of an outside network %d", r.ID, x.Network)
		}
		if err := x.Validate(); err != nil {
			return fmt.Errorf("region %d: %w", r.ID, err)
		}
		o.ExportMW, o.Scheduled = x.ExportMW, true
	}
	return nil
}

// outsideShunts returns what the outside adds to each bus's ShuntMW.
func (r *Region) outsideShunts() map[int]float64 {
	mw := r.loopShunts()
	for bus, exportMW := range exportsAt(r.overTies()) {
		mw[bus] -= exportMW
	}
	return mw
}

// loopShunts is outsideShunts while no network's ties export anything. It has the links, and undoes
// the shifts of the equivalent branches, so that those change no angle and no flow but their own.
func (r *Region) loopShunts() map[int]float64 {
	mw := map[int]float64{}
	for bus, arrivesMW := range linksAt(r.OutsideLinks) {
		mw[bus] -= arrivesMW
	}
	r.eachBranch(func(b *Branch) {
		if IsEquivalent(b.ID) && r.hasBus(b.From) {
			mw[b.From] -= b.ShiftMW
		}
		if IsEquivalent(b.ID) && r.hasBus(b.To) {
			mw[b.To] += b.ShiftMW
		}
	})
	return mw
}

// overTies returns the outside networks with only what their ties export.
func (r *Region) overTies() []Outside {
	networks := slices.Clone(r.Outside)
	for i, o := range networks {
		networks[i].ExportMW -= exportOverLinksMW(r.OutsideLinks, o.ID)
	}
	return networks
}

// LoopFlow has all that each of the region's gateways takes while no network's ties export anything, ascending.
// Over the whole pool those add up to 0.
func (r *Region) LoopFlow() (loads []Load) {
	gateways, shuntMW := exportsAt(r.Outside), r.loopShunts()
	for _, b := range r.Buses {
		if _, isGateway := gateways[b.ID]; isGateway {
			loads = append(loads, Load{b.ID, b.LoadMW + shuntMW[b.ID]})
		}
	}
	return loads
}

// partLoopFlow is a part of Under. It leaves in each gateway's ShuntMW only what can be cut, which is its share of
// the schedules, as far as those cross the ties. All the rest is loop flow, and goes to its LoadMW.
func (r *Region) partLoopFlow() {
	networks := r.overTies()
	for i, o := range networks {
		networks[i].ExportMW = cuttableMW(o.ExportMW, r.Outside[i].ExportMW)
	}
	for bus, exportMW := range exportsAt(networks) {
		b := find(r.Buses, bus)
		b.LoadMW, b.ShuntMW = b.LoadMW+(b.ShuntMW+exportMW), 0-exportMW
	}
}

// cuttableMW is the part of what a network's ties export that would stop if its schedule were cut.
func cuttableMW(tiesMW, scheduleMW float64) float64 {
	return min(max(tiesMW, min(scheduleMW, 0)), max(scheduleMW, 0))
}

// GatewayBuses marks the gateways by their equivalent branches and units, which even a disclosure has.
func (r *Region) GatewayBuses() map[int]bool {
	marked := map[int]bool{}
	r.eachBranch(func(b *Branch) {
		if IsEquivalent(b.ID) {
			marked[b.From], marked[b.To] = true, true
		}
	})
	for _, g := range r.Gens {
		if IsEquivalentUnit(g.ID) {
			marked[g.Bus] = true
		}
	}
	return marked
}

// exportsAt returns how much of the networks' exports appears at each gateway.
func exportsAt(networks []Outside) map[int]float64 {
	mw := map[int]float64{}
	for _, o := range networks {
		for _, g := range o.Gateways {
			mw[g.Bus] += float64(g.Share * o.ExportMW)
		}
	}
	return mw
}

const stepsPerMW = 1e3

// stepsOf counts the steps in a value. No figure of a few decimals lies near the edge between two of them.
func stepsOf(value, stepsPerUnit float64) float64 {
	return math.Floor(float64(value*stepsPerUnit) + 1/math.Pi)
}

// outsideModel is a digest of every gateway's load and share, and of each network's export. It leaves
// out their last digits, in which two processors may differ.
func outsideModel(networks []Outside, loads []Load) string {
	h := sha256.New()
	add := func(id int, value, steps float64) { fmt.Fprintf(h, "%d %.0f\n", id, stepsOf(value, steps)) }
	for _, o := range networks {
		add(o.ID, o.ExportMW, stepsPerMW)
		for _, g := range o.Gateways {
			add(g.Bus, g.Share, 1e6)
		}
	}
	for _, l := range loads {
		add(l.Bus, l.MW, stepsPerMW)
	}
	return hex.EncodeToString(h.Sum(nil)[:16])
}

// Gateways has each of the region's buses that is a gateway of an outside network.
func (r *Region) Gateways() map[int]bool {
	buses := map[int]bool{}
	for bus := range exportsAt(r.Outside) {
		buses[bus] = true
	}
	return buses
}

// OutsideModel is the Model of the region's outside networks, or empty if it has none.
func (r *Region) OutsideModel() string {
	if len(r.Outside) == 0 {
		return ""
	}
	return r.Outside[0].Model
}

// GatewayChecksum is a digest of the region's own part of its OutsideModel and of its OutsideLinks, or empty if it has neither.
func (r *Region) GatewayChecksum() string {
	if r.OutsideModel() == "" && len(r.OutsideLinks) == 0 {
		return ""
	}
	var loads []Load
	gateways := exportsAt(r.Outside)
	for _, b := range r.Buses {
		if _, isGateway := gateways[b.ID]; isGateway {
			loads = append(loads, Load{b.ID, b.LoadMW})
		}
	}
	arrivesMW := linksAt(r.OutsideLinks) // which is in the buses' ShuntMW too
	for _, bus := range slices.Sorted(maps.Keys(arrivesMW)) {
		loads = append(loads, Load{bus, arrivesMW[bus]})
	}
	sum := sha256.Sum256([]byte(r.OutsideModel() + outsideModel(r.Outside, loads)))
	return hex.EncodeToString(sum[:16])
}

// dealOutside gives a region the outside networks that have a gateway in it.
func (c *Case) dealOutside(r *Region) {
	for _, o := range c.Outside {
		o.Gateways = r.ownOf(o.Gateways)
		if len(o.Gateways) > 0 {
			r.Outside = append(r.Outside, o)
		}
	}
	c.dealOutsideLinks(r)
}

// ownOf picks out the shares that are at the region's buses.
func (r *Region) ownOf(shares []Gateway) (own []Gateway) {
	for _, g := range shares {
		if r.hasBus(g.Bus) {
			own = append(own, g)
		}
	}
	return own
}
