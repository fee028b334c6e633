package inputs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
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

// checkGateways sees that no gateway keeps a load from under another model, and stores the new one. A request that only
// repeated the old model's figure gives way to the new model's. Nobody but the operator can say what takes the place of
// any other.
func (s *Store) checkGateways() error {
	var was gateways
	s.noted(outsideKey, &was)
	known := s.notes[outsideKey] != nil // a new store names no model, and nor does one of an earlier program
	is := gatewaysOf(s.base)
	encoded, _ := json.Marshal(is)
	if bytes.Equal(encoded, s.notes[outsideKey]) {
		return nil
	}
	stale := func(bus int) bool { // loads for a bus that has left are passed over, but it may return
		_, wasGateway := was.LoadsMW[bus]
		_, isGateway := is.LoadsMW[bus]
		return known && (wasGateway || isGateway) && was.Model != is.Model
	}
	refuse := func(interval uint64, bus int) error {
		return fmt.Errorf("the agent holds a load of interval %d for bus %d, a gateway, but the model of the "+
			"networks outside the pool has changed since: "+
			"%s", interval, bus, discardAdvice)
	}
	if !known {
		if err := s.checkUnnamedModel(is); err != nil {
			return err
		}
	}
	for n, buses := range s.filedBuses() {
		if i := slices.IndexFunc(buses, stale); i >= 0 {
			return refuse(n, buses[i])
		}
	}
	next := maps.Clone(s.given)
	for n, g := range s.given {
		for _, l := range g.Loads {
			// The load of an ordinary bus that has become a gateway has passed to the network outside, and gives way
			// too. That cannot be undone, so it waits until the pool has enrolled the model.
			switch modelMW, wasGateway := was.LoadsMW[l.Bus]; {
			case !stale(l.Bus):
			case !wasGateway && !s.rules.enrols(is.Model):
				return fmt.Errorf("the agent holds a load of interval %d for bus %d, which the region's file would "+
					"drop, but the pool has not enrolled that file's model of the networks outside it: "+
					"put the old region.json back until the amendment is made, or if it has been, give this folder "+
					"the new pool.json with 'tieline pool confirm'", n, l.Bus)
			case wasGateway && math.Abs(l.MW-modelMW) > repeatMW:
				return refuse(n, l.Bus)
			}
		}
		next[n] = newGiven(withoutLoads(g.Inputs, stale), g.Aside)
	}
	s.given = next
	s.note(outsideKey, is)
	return nil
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

// enrols reports whether the region's newest enrolment has a model, or the inputs are for no pool.
func (r *Rules) enrols(model string) bool {
	return len(r.Enrolments) == 0 || r.Enrolments[len(r.Enrolments)-1].OutsideModel == model
}

// checkUnnamedModel is for an earlier program's store, which names no model. If the region has never enrolled another
// than it has now, its loads were given under that. Otherwise nobody can tell, and only the operator can say what they
// are to be.
func (s *Store) checkUnnamedModel(is gateways) error {
	territory := pool.TerritoryOf(s.base)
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

func withoutLoads(changes grid.Inputs, at func(bus int) bool) grid.Inputs {
	changes.Loads = slices.DeleteFunc(slices.Clone(changes.Loads), func(l grid.Load) bool { return at(l.Bus) })
	return changes
}
