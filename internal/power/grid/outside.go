package grid

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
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
//
// Each member states the load at its own gateways only, and pays for it as for any other load.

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
// A gateway's LoadMW is its load while no outside network exports anything. Those loads add up to 0,
// and are the loop flow that the networks' own trade drives through the pool. Its ShuntMW, which
// counts as load too, is the negative of its share of their exports.
type Outside struct {
	ID       int       `json:"network"` // the number of its region in the case
	ExportMW float64   `json:"export_mw"`
	Gateways []Gateway `json:"gateways"` // ascending
	// Model names the equivalent of all the outside networks, as it was before its gateways were dealt out among the
	// members. Their loads add up only if every member has the same. It is empty in a file from before format 2.
	Model string `json:"model,omitempty"`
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
	return cmp.Or(Interchange{o.ID, o.ExportMW}.Validate(), About("outside network", o.ID, checkList("gateway", o.Gateways, func(g Gateway) error {
		if !r.hasBus(g.Bus) {
			return fmt.Errorf("its gateway, bus %d, is not in the region", g.Bus)
		}
		return Within("a gateway's share", g.Share, maxShare)
	})))
}

// schedule sets the exports of outside networks, and shares them among the region's gateways.
func (r *Region) schedule(interchange []Interchange) error {
	for _, x := range interchange {
		o := find(r.Outside, x.Network)
		if o == nil {
			return fmt.Errorf("region %d has no gateway of an outside network %d", r.ID, x.Network)
		}
		if err := x.Validate(); err != nil {
			return fmt.Errorf("region %d: %w", r.ID, err)
		}
		o.ExportMW = x.ExportMW
	}
	for bus, mw := range exportsAt(r.Outside) {
		if b := find(r.Buses, bus); b != nil { // Validate names any other
			b.ShuntMW = 0 - mw
		}
	}
	return nil
}

// exportsAt returns how much of the networks' exports appears at each gateway.
func exportsAt(networks []Outside) map[int]float64 {
	mw := map[int]float64{}
	for _, o := range networks {
		for _, g := range o.Gateways {
			mw[g.Bus] += g.Share * o.ExportMW
		}
	}
	return mw
}

// outsideModel is a digest of every gateway's load and share, and of each network's export. It leaves
// out their last digits, in which two processors may differ.
func outsideModel(networks []Outside, loads []Load) string {
	h := sha256.New()
	// No figure of a few decimals lies near the edge between two of these steps.
	add := func(id int, value, steps float64) { fmt.Fprintf(h, "%d %.0f\n", id, math.Floor(value*steps+1/math.Pi)) }
	for _, o := range networks {
		add(o.ID, o.ExportMW, 1e3)
		for _, g := range o.Gateways {
			add(g.Bus, g.Share, 1e6)
		}
	}
	for _, l := range loads {
		add(l.Bus, l.MW, 1e3)
	}
	return hex.EncodeToString(h.Sum(nil)[:16])
}

// OutsideModel is the Model of the region's outside networks, or empty if it has none.
func (r *Region) OutsideModel() string {
	if len(r.Outside) == 0 {
		return ""
	}
	return r.Outside[0].Model
}

// GatewayChecksum is a digest of the region's own part of its OutsideModel, or empty if it has none.
func (r *Region) GatewayChecksum() string {
	if r.OutsideModel() == "" {
		return ""
	}
	var loads []Load
	gateways := exportsAt(r.Outside)
	for _, b := range r.Buses {
		if _, isGateway := gateways[b.ID]; isGateway {
			loads = append(loads, Load{b.ID, b.LoadMW})
		}
	}
	sum := sha256.Sum256([]byte(r.OutsideModel() + outsideModel(r.Outside, loads)))
	return hex.EncodeToString(sum[:16])
}

// dealOutside gives a region the outside networks that have a gateway in it.
func (c *Case) dealOutside(r *Region) {
	for _, o := range c.Outside {
		o.Gateways = slices.DeleteFunc(slices.Clone(o.Gateways), func(g Gateway) bool { return !r.hasBus(g.Bus) })
		if len(o.Gateways) > 0 {
			r.Outside = append(r.Outside, o)
		}
	}
}
