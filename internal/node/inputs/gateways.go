package inputs

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A gateway's load is its part of a model of the networks outside the pool, and adds up with the other members'
// only under that model. If it outlived the model, the pool would generate for a load that is nowhere.
// So the store says which model its loads were given under.

const outsideKey = "outside"

// repeatMW is how near to the model's own figure a load must be to count as a repeat of it. Feeds round to kilowatts.
const repeatMW = 0.001

// gateways are the region's part of a model of the outside.
type gateways struct {
	Model   string          `json:"model"`
	LoadsMW map[int]float64 `json:"loads_mw"` // by bus
}

func gatewaysOf(r *grid.Region) gateways {
	all := gateways{r.OutsideModel(), map[int]float64{}}
	for _, o := range r.Outside {
		for _, g := range o.Gateways {
			if i := slices.IndexFunc(r.Buses, func(b grid.Bus) bool { return b.ID == g.Bus }); i >= 0 {
				all.LoadsMW[g.Bus] = r.Buses[i].LoadMW
			}
		}
	}
	return all
}

// meaningOf tells a gateway from an ordinary bus, and from a gateway under another model.
func (g gateways) meaningOf(bus int) meaning {
	if mw, isGateway := g.LoadsMW[bus]; isGateway {
		return meaning{Kind: g.Model, ModelMW: &mw}
	}
	return meaning{}
}

// givesWay reports whether a request's load lapses under another model. Nobody but the operator can say what takes the
// place of one that does not.
func givesWay(l grid.Load, was *meaning, to *stage) bool {
	if was.ModelMW == nil { // the load of an ordinary bus passes to the network outside, once the pool has enrolled that
		return !to.standIn
	}
	return math.Abs(l.MW-*was.ModelMW) <= repeatMW // it only repeated the old model's figure
}

// filedBuses lists, by interval, the buses for which the files have a load.
func (c *contents) filedBuses() map[uint64][]int {
	buses := map[uint64][]int{}
	for n, rows := range c.filed {
		for _, l := range rows.Loads {
			buses[n] = append(buses[n], l.Bus)
		}
	}
	return buses
}

// checkUnnamedModel is for an earlier program's store, which names no model. If the region has never enrolled another
// than it has now, its loads were given under that. Otherwise nobody can tell, and only the operator can say what they
// are to be.
func (s *Store) checkUnnamedModel() error {
	if s.notes[outsideKey] != nil {
		return nil
	}
	is, territory := gatewaysOf(s.base), pool.TerritoryOf(s.base)
	links := equivalentsOf(&territory)
	changed, hadGateways := false, false
	for _, m := range s.rules.Enrolments {
		had := equivalentsOf(&m.Territory)
		if m.OutsideModel != is.Model || !slices.Equal(had, links) {
			changed, hadGateways = true, hadGateways || m.OutsideModel != "" || len(had) > 0
		}
	}
	inDoubt := func(bus int) bool { // an enrolment does not say which of its buses were gateways
		_, isGateway := is.LoadsMW[bus]
		return changed && isGateway || hadGateways
	}
	held := s.filedBuses()
	for n, g := range s.given {
		for _, l := range g.Loads {
			held[n] = append(held[n], l.Bus)
		}
	}
	for n, buses := range held {
		if i := slices.IndexFunc(buses, inDoubt); i >= 0 {
			return fmt.Errorf("an earlier program stored a load of interval %d for bus %d, which is or may have "+
				"been a gateway, and the region has had another model of the networks outside the pool: "+
				"%s", n, buses[i], discardAdvice)
		}
	}
	return nil
}

// equivalentsOf lists the branches that stand for outside networks. Of one inside the region, an enrolment has only the
// number.
func equivalentsOf(t *pool.Territory) []pool.Tie {
	all := slices.Clone(t.Ties)
	for _, line := range t.Lines {
		all = append(all, pool.Tie{Branch: line})
	}
	return slices.DeleteFunc(all, func(tie pool.Tie) bool { return !grid.IsEquivalent(tie.Branch) })
}
