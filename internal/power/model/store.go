package model

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/storage"
	"tieline.dev/tieline/internal/wire"
)

// An Energy is what a store held as its region's outputs were worked out. Like a load, it is its operator's word.
type Energy struct {
	Gen int
	MWh float64
}

func (e *Energy) fields() (*int, *float64) { return &e.Gen, &e.MWh }

// Energy finds a generator's MWh. It is nil unless that is a store which has an energy.
func (o *Outputs) Energy(gen int) *float64 {
	if at, found := slices.BinarySearchFunc(o.Energies, gen, func(e Energy, gen int) int { return e.Gen - gen }); found {
		return new(o.Energies[at].MWh)
	}
	return nil
}

// output finds a generator's MW, and reports whether it is listed.
func (o *Outputs) output(gen int) (mw float64, listed bool) {
	if at, found := slices.BinarySearchFunc(o.Gens, gen, func(g Output, gen int) int { return g.Gen - gen }); found {
		return o.Gens[at].MW, true
	}
	return 0, false
}

// ListStores gives outputs, whose generators are listed, the energies and the cost of the adders that storage.Offer left in data.
func (o *Outputs) ListStores(data *grid.Region) {
	o.Energies, o.AdderPerH = nil, 0
	for _, s := range data.Stored {
		mw, _ := o.output(s.Own.ID)
		o.Energies = append(o.Energies, Energy{s.Own.ID, s.MWh})
		o.AdderPerH += data.Gen(s.Own.ID).CostPerH(mw) - s.Own.CostPerH(mw)
	}
	o.AdderPerH = RoundedPerH(o.AdderPerH)
}

// Offered returns what storage.Offer made of a region's data for these outputs. It goes by their energies,
// and so needs no earlier dispatch.
func (o *Outputs) Offered(data *grid.Region, rules storage.Rules) *grid.Region {
	read := *data
	read.Stores = slices.Clone(data.Stores)
	for i := range read.Stores {
		read.Stores[i].ReadingMWh = nil
	}
	last := map[int]storage.Signed{}
	o.NoteStores(last, 0)
	offered, _ := storage.Offer(&read, rules, 0, last) // a store with a fault was idle then too
	return offered
}

// NoteStores records what the outputs, which a region signed in some interval, say of each of its stores.
func (o *Outputs) NoteStores(last map[int]storage.Signed, covered uint64) {
	for _, e := range o.Energies {
		mw, _ := o.output(e.Gen)
		last[e.Gen] = storage.Signed{Interval: covered, MWh: e.MWh, MW: mw}
	}
}

// codeStores codes nothing for a region that has no energies.
func (o *Outputs) codeStores(c *wire.Coder) {
	codeUnlessZero(c, MaxEntries+1, func() bool { return len(o.Energies) == 0 }, func() {
		codeByID(c, &o.Energies, (*Energy).fields, codeMWh)
		c.Float(&o.AdderPerH)
	})
}

// validateStores takes outputs whose generators are in order. Another region may take a store over, and carry on from its energy.
func (o *Outputs) validateStores() error {
	isUnlisted := func(e Energy) bool {
		_, listed := o.output(e.Gen)
		return !listed
	}
	if !validByID(o.Energies, (*Energy).fields, validMWh) || slices.ContainsFunc(o.Energies, isUnlisted) {
		return errors.New("energies must be of the region's own generators, ascending, and sane, with at most six decimals")
	}
	if !validSum(o.AdderPerH, StepsPerDollar) || o.AdderPerH != 0 && len(o.Energies) == 0 {
		return errors.New("the cost of adders must have at most four decimals, and needs a store")
	}
	return nil
}

func validMWh(mwh float64) bool {
	return onStep(mwh, StepsPerUnit) && grid.Reading{MWh: mwh}.Validate() == nil
}

func codeMWh(c *wire.Coder, mwh *float64) { codeSteps(c, mwh, StepsPerUnit, 0) }

// A StartEnergy goes with a store's entry in Starts. It repeats the store's energy in the last dispatch that covered it.
type StartEnergy struct {
	Gen     int
	MWh     float64
	Covered uint64 // that dispatch's interval
}

func (e *StartEnergy) fields() (*int, *float64) { return &e.Gen, &e.MWh }

// StartEnergies are ascending.
type StartEnergies []StartEnergy

// Code codes nothing if there are none. The count of the Starts must come next.
func (s *StartEnergies) Code(c *wire.Coder) {
	codeUnlessZero(c, MaxEntries+2, func() bool { return len(*s) == 0 }, func() {
		codeByID(c, (*[]StartEnergy)(s), (*StartEnergy).fields, codeMWh)
		for i := range *s {
			wire.Uint(c, &(*s)[i].Covered)
		}
	})
}

// Validate sees that each goes with one of some starts, which are in order, and dates from before an interval.
func (s StartEnergies) Validate(starts Starts, interval uint64) error {
	isStray := func(e StartEnergy) bool {
		_, listed := (&Outputs{Gens: starts}).output(e.Gen)
		return !listed || e.Covered == 0 || e.Covered >= interval
	}
	if !validByID(s, (*StartEnergy).fields, validMWh) || slices.ContainsFunc(s, isStray) {
		return errors.New("an energy must go with a start, be sane, and date from an earlier interval")
	}
	return nil
}

// NoteStores is like that of Outputs.
func (s StartEnergies) NoteStores(last map[int]storage.Signed, starts Starts) {
	for _, e := range s {
		mw, _ := (&Outputs{Gens: starts}).output(e.Gen)
		last[e.Gen] = storage.Signed{Interval: e.Covered, MWh: e.MWh, MW: mw}
	}
}
