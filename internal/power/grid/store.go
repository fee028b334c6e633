package grid

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// A store is a generator that has a state of charge. This file has its inputs. Package storage turns those into an offer.

const (
	// MaxStorePoints bounds a store's worth, and its own offer. Their sum then fits in a Curve.
	MaxStorePoints = 30
	// MaxMWh bounds a store's energy. The largest reservoir that is pumped holds a tenth of it.
	MaxMWh = 1e8
)

// A StoreSetting makes a generator a store, and replaces whichever it has of that one's figures.
// A generator's first must have all four. With four of 0 it Ends the store.
type StoreSetting struct {
	Gen    int      `json:"gen"`
	MinMWh *float64 `json:"min_mwh,omitempty"`
	MaxMWh *float64 `json:"max_mwh,omitempty"`
	// These are efficiencies: the share of what is taken that is stored, and of what is drawn that reaches the bus.
	Charge    *float64 `json:"charge,omitempty"`
	Discharge *float64 `json:"discharge,omitempty"`
}

// Ends reports whether the setting says that its generator is a store no longer.
func (s StoreSetting) Ends() bool {
	isOther := func(figure *float64) bool { return figure == nil || *figure != 0 }
	return !slices.ContainsFunc([]*float64{s.MinMWh, s.MaxMWh, s.Charge, s.Discharge}, isOther)
}

// A Reading is a store's measured energy as an interval opens. Like Telemetry, it holds for that interval alone.
type Reading struct {
	Gen int     `json:"gen"`
	MWh float64 `json:"mwh"`
}

// A Worth says what stored energy is worth to its operator. It is linear between its points and flat beyond them.
// Its MWh never fall, and its price never rises.
type Worth struct {
	Gen    int          `json:"gen"`
	Points []WorthPoint `json:"points"`
}

// A WorthPoint is the worth of one more MWh, in $/MWh, to a store that holds so much.
type WorthPoint struct {
	MWh   float64 `json:"mwh"`
	Price float64 `json:"price"`
}

// A Store is all that the inputs say of one. They may come from several desks and intervals, so see Check.
type Store struct {
	StoreSetting
	Worth      []WorthPoint // empty for a worth of 0; never modified
	ReadingMWh *float64
}

// Stored is what a dispatch needs of a store that has an energy, once that has been turned into its generator's offer.
type Stored struct {
	MWh   float64
	Own   Gen // as its operator offered it, with no adder
	Worth []WorthPoint
}

// PricedAs reports whether a store has the same offer and worth as at another time, whatever its energy and limits.
func (s *Stored) PricedAs(was *Stored) bool {
	return s.Own.C2 == was.Own.C2 && s.Own.C1 == was.Own.C1 && slices.Equal(s.Own.Curve, was.Own.Curve) && slices.Equal(s.Worth, was.Worth)
}

func (s Stored) number() int { return s.Own.ID }

// StoredIn returns what storage.Offer has left of a generator, or nil.
func (r *Region) StoredIn(gen int) *Stored { return find(r.Stored, gen) }

func (s Store) number() int { return s.Gen }

// Store returns what the inputs say of a generator as a store, or nil.
func (r *Region) Store(gen int) *Store { return find(r.Stores, gen) }

// Validate checks each of the setting's values, though not that its generator exists. Check sees that they go together.
func (s StoreSetting) Validate() error {
	lowMWh, highMWh := *cmp.Or(s.MinMWh, new(0.0)), *cmp.Or(s.MaxMWh, new(0.0))
	err := cmp.Or(checkAmount("min_mwh", lowMWh, MaxMWh), checkAmount("max_mwh", highMWh, MaxMWh),
		checkEfficiency("charge", s.Charge, 0), checkEfficiency("discharge", s.Discharge, 0))
	return About("generator", s.Gen, err)
}

// CheckEfficiencies allows none of 0, which Validate lets by for the sake of Ends.
func (s StoreSetting) CheckEfficiencies() error {
	const least = math.SmallestNonzeroFloat64
	return cmp.Or(checkEfficiency("charge", s.Charge, least), checkEfficiency("discharge", s.Discharge, least))
}

func checkEfficiency(name string, share *float64, least float64) error {
	if share == nil || *share >= least && *share <= 1 {
		return nil
	}
	return fmt.Errorf("%s is %g, but must be an efficiency above 0 and at most 1, such as 0.92", name, *share)
}

// Validate checks the reading's value, though not that its store exists.
func (r Reading) Validate() error { return About("generator", r.Gen, Within("mwh", r.MWh, MaxMWh)) }

// Validate reports the first point that is out of range or out of order. It counts from 1.
func (w Worth) Validate() error {
	if len(w.Points) == 0 || len(w.Points) > MaxStorePoints {
		return fmt.Errorf("generator %d: its worth has %d points, but needs from 1 to %d", w.Gen, len(w.Points), MaxStorePoints)
	}
	for i, p := range w.Points {
		err := cmp.Or(Within("mwh", p.MWh, MaxMWh), Within("the price", p.Price, maxC1))
		switch {
		case err != nil || i == 0:
		case p.MWh < w.Points[i-1].MWh:
			err = fmt.Errorf("mwh falls from %g to %g", w.Points[i-1].MWh, p.MWh)
		case p.Price > w.Points[i-1].Price:
			err = fmt.Errorf("the price rises from %g to %g, but a fuller store's next MWh is worth no more", w.Points[i-1].Price, p.Price)
		}
		if err != nil {
			return fmt.Errorf("generator %d: point %d of its worth: %w", w.Gen, i+1, err)
		}
	}
	return nil
}

// ErrNoStore is the one fault that only a reading or a worth can bring about.
var ErrNoStore = errors.New("it has a reading or a worth, but is not a store by then: give its min_mwh, max_mwh, charge and discharge under stores")

// Check says why a store cannot be bid with its generator's limits, if it cannot.
func (s Store) Check(g *Gen) error {
	var err error
	switch {
	case s.StoreSetting == StoreSetting{Gen: s.Gen} && (s.ReadingMWh != nil || s.Worth != nil):
		err = ErrNoStore
	case s.Ends() && s.ReadingMWh != nil:
		err = ErrNoStore
	case s.Ends():
	case s.MinMWh == nil || s.MaxMWh == nil || s.Charge == nil || s.Discharge == nil:
		err = errors.New("a store's first entry needs all of min_mwh, max_mwh, charge and discharge")
	case *s.MinMWh > *s.MaxMWh:
		err = fmt.Errorf("min_mwh %g is above max_mwh %g", *s.MinMWh, *s.MaxMWh)
	case g.MinMW > 0 || g.MaxMW < 0:
		err = fmt.Errorf("its limits are %g to %g MW, but a store's must allow 0 MW", g.MinMW, g.MaxMW)
	default:
		err = s.CheckEfficiencies()
	}
	return About("generator", s.Gen, err)
}

// CheckOffered is Check for a generator as its operator gave it, before any offer cap has added a point to its curve.
func (s Store) CheckOffered(g *Gen) error {
	if len(g.Curve) > MaxStorePoints && !s.Ends() {
		return fmt.Errorf("generator %d: its curve has %d points, but a store's may have at most %d", g.ID, len(g.Curve), MaxStorePoints)
	}
	return s.Check(g)
}

func (s StoreSetting) store() int { return s.Gen }
func (r Reading) store() int      { return r.Gen }
func (w Worth) store() int        { return w.Gen }

func (s StoreSetting) applyTo(to *Store) {
	to.MinMWh, to.MaxMWh = newest(to.MinMWh, s.MinMWh), newest(to.MaxMWh, s.MaxMWh)
	to.Charge, to.Discharge = newest(to.Charge, s.Charge), newest(to.Discharge, s.Discharge)
}

func (r Reading) applyTo(to *Store) { to.ReadingMWh = &r.MWh }
func (w Worth) applyTo(to *Store)   { to.Worth = w.Points }

// A StoreInput is an input that is about one store.
type StoreInput interface {
	Validate() error
	store() int
	applyTo(*Store)
}

// setStores applies some inputs. It checks each by itself, and leaves it to Store.Check whether they go together.
func (r *Region) setStores(in Inputs) error {
	for i := range r.Stores {
		r.Stores[i].ReadingMWh = nil
	}
	return cmp.Or(applyToStores(r, in.Stores), applyToStores(r, in.Energy), applyToStores(r, in.Worth))
}

func applyToStores[T StoreInput](r *Region, inputs []T) error {
	for _, in := range inputs {
		if r.Gen(in.store()) == nil {
			return fmt.Errorf("region %d has no generator %d", r.ID, in.store())
		}
		if err := in.Validate(); err != nil {
			return About("region", r.ID, err)
		}
		at, known := slices.BinarySearchFunc(r.Stores, in.store(), func(s Store, gen int) int { return s.Gen - gen })
		if !known {
			r.Stores = slices.Insert(r.Stores, at, Store{StoreSetting: StoreSetting{Gen: in.store()}})
		}
		in.applyTo(&r.Stores[at])
	}
	return nil
}

// restateStores is a part of Restated.
func (r *Region) restateStores(in *Inputs) {
	for _, s := range r.Stores {
		in.Stores = append(in.Stores, s.StoreSetting)
		if s.Worth != nil {
			in.Worth = append(in.Worth, Worth{s.Gen, s.Worth})
		}
		if s.ReadingMWh != nil {
			in.Energy = append(in.Energy, Reading{s.Gen, *s.ReadingMWh})
		}
	}
}
