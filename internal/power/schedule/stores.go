package schedule

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/csvfile"
	"tieline.dev/tieline/internal/power/grid"
)

// stores has stores.csv, energy.csv and worth.csv.
type stores struct {
	bounds       twoSided[float64] // min_mwh and max_mwh
	efficiencies twoSided[float64] // charge and discharge
	named        timeline[bool]    // each row of stores.csv, even one that gives no figure
	readings     timeline[grid.Reading]
	worths       timeline[grid.Worth]
}

func (t *stores) add(interval int, in grid.Inputs) {
	for _, s := range in.Stores {
		t.named.add(s.Gen, interval, true)
		t.bounds.add(s.Gen, interval, s.MinMWh, s.MaxMWh)
		t.efficiencies.add(s.Gen, interval, s.Charge, s.Discharge)
	}
	for _, r := range in.Energy {
		t.readings.add(r.Gen, interval, r)
	}
	for _, w := range in.Worth {
		t.worths.add(w.Gen, interval, w)
	}
}

// MentionsStores reports whether there is any row about a store.
func (s *Schedule) MentionsStores() bool {
	return len(s.stores.named)+len(s.stores.readings)+len(s.stores.worths) > 0
}

// setting joins the figures that are in force in an interval.
func (t *stores) setting(gen, interval int) grid.StoreSetting {
	s := grid.StoreSetting{Gen: gen}
	s.MinMWh, s.MaxMWh = t.bounds.inForce(gen, interval)
	s.Charge, s.Discharge = t.efficiencies.inForce(gen, interval)
	return s
}

// appendInForce gives some inputs a store's changes up to an interval, and its reading of that interval alone.
func (t *stores) appendInForce(in *grid.Inputs, gen, interval int) {
	if t.named.newest(gen, interval).value {
		in.Stores = append(in.Stores, t.setting(gen, interval))
	}
	if r := t.readings.newest(gen, interval); r.interval > 0 && r.interval == interval {
		in.Energy = append(in.Energy, r.value)
	}
	in.Worth = t.worths.appendInForce(in.Worth, gen, interval)
}

// gather puts each change to a store among the inputs of its interval.
func (t *stores) gather(into map[int]*grid.Inputs, gen int) {
	for _, c := range t.named[gen] {
		into[c.interval].Stores = append(into[c.interval].Stores, t.setting(gen, c.interval))
	}
	gather(into, t.readings[gen], func(in *grid.Inputs, r grid.Reading) { in.Energy = append(in.Energy, r) })
	gather(into, t.worths[gen], func(in *grid.Inputs, w grid.Worth) { in.Worth = append(in.Worth, w) })
}

func (t *stores) only(gens map[int]bool, note func(interval int)) (own stores) {
	for side := range 2 {
		own.bounds[side], own.efficiencies[side] = only(t.bounds[side], gens, note), only(t.efficiencies[side], gens, note)
	}
	own.named, own.readings, own.worths = only(t.named, gens, note), only(t.readings, gens, note), only(t.worths, gens, note)
	return own
}

func (t *stores) clone() stores {
	return stores{t.bounds.clone(), t.efficiencies.clone(), t.named.clone(), t.readings.clone(), t.worths.clone()}
}

func (t *stores) dropBefore(gen int, first uint64) {
	t.bounds.dropBefore(gen, first)
	t.efficiencies.dropBefore(gen, first)
	t.named.dropBefore(gen, first)
	t.readings.dropBefore(gen, first)
	t.worths.dropBefore(gen, first)
}

// write gives each row of stores.csv all the figures that are then in force.
func (t *stores) write(dir string) error {
	settings := t.named.rows(func(int, bool) [][]float64 { return [][]float64{nil} })
	for i, row := range settings {
		s := t.setting(int(row[1]), int(row[0]))
		for _, figure := range []*float64{s.MinMWh, s.MaxMWh, s.Charge, s.Discharge} {
			settings[i] = append(settings[i], *cmp.Or(figure, new(math.NaN())))
		}
	}
	worths := t.worths.rows(func(_ int, w grid.Worth) (rows [][]float64) {
		for _, p := range w.Points {
			rows = append(rows, []float64{p.MWh, p.Price})
		}
		return rows
	})
	readings := t.readings.rows(func(_ int, r grid.Reading) [][]float64 { return [][]float64{{r.MWh}} })
	return cmp.Or(storesCSV.Write(dir, settings), energyCSV.Write(dir, readings), worthCSV.Write(dir, worths))
}

func (r *reader) checkStoreInput(gen int, in grid.StoreInput) error {
	if !r.gens[gen] {
		return fmt.Errorf("%s has no generator %d", r.owner, gen)
	}
	return in.Validate()
}

func settingOf(row []float64) grid.StoreSetting {
	return grid.StoreSetting{Gen: int(row[1]), MinMWh: stated[float64](row[2]), MaxMWh: stated[float64](row[3]),
		Charge: stated[float64](row[4]), Discharge: stated[float64](row[5])}
}

func (r *reader) addStore(row []float64) error {
	s := settingOf(row)
	r.Add(int(row[0]), grid.Inputs{Stores: []grid.StoreSetting{s}})
	return r.checkStoreInput(s.Gen, s)
}

func (r *reader) addReading(row []float64) error {
	reading := grid.Reading{Gen: int(row[1]), MWh: row[2]}
	r.Add(int(row[0]), grid.Inputs{Energy: []grid.Reading{reading}})
	return r.checkStoreInput(reading.Gen, reading)
}

// addWorth checks the worth so far, so that an error names the line of the point at fault.
func (r *reader) addWorth(row []float64) error {
	key := curveKey{int(row[0]), int(row[1])}
	r.worths[key] = append(r.worths[key], grid.WorthPoint{MWh: row[2], Price: row[3]})
	return r.checkStoreInput(key.gen, grid.Worth{Gen: key.gen, Points: r.worths[key]})
}

// A StoreFault says that a store's inputs do not go together from some interval on.
type StoreFault struct {
	Interval, Gen int
	Err           error
}

// StoreFaults goes through the faults of some generators' stores, in the intervals from first to last.
// A store's rows may be in several files and intervals, so no row can be judged alone.
func (s *Schedule) StoreFaults(gens []grid.Gen, first, last int) iter.Seq[StoreFault] {
	return func(yield func(StoreFault) bool) {
		for _, g := range gens {
			for _, n := range s.storeChanges(g.ID, first, last) {
				if err := s.checkStore(g, n); err != nil && !yield(StoreFault{n, g.ID, err}) {
					return
				}
			}
		}
	}
}

// storeChanges lists the intervals in which a store may come to have a fault. Any other generator has none.
func (s *Schedule) storeChanges(gen, first, last int) []int {
	t := &s.stores
	if len(t.named[gen])+len(t.readings[gen])+len(t.worths[gen]) == 0 {
		return nil
	}
	all := slices.Concat([]int{first}, intervalsOf(t.named[gen]), intervalsOf(s.limits[gen]), intervalsOf(s.costs[gen]))
	for _, n := range slices.Concat(intervalsOf(t.readings[gen]), intervalsOf(t.worths[gen])) {
		if !t.named.newest(gen, n).value || t.setting(gen, n).Ends() {
			all = append(all, n)
		}
	}
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(n int) bool { return n < first || n > last })
}

func intervalsOf[T any](changes []change[T]) (intervals []int) {
	for _, c := range changes {
		intervals = append(intervals, c.interval)
	}
	return intervals
}

func (s *Schedule) checkStore(g grid.Gen, interval int) error {
	var in grid.Inputs
	s.appendOfferInForce(&in, g.ID, interval)
	s.stores.appendInForce(&in, g.ID, interval)
	unit, err := (&grid.Region{Gens: []grid.Gen{g}}).WithUnchecked(in)
	if err != nil || len(unit.Stores) == 0 {
		return nil // an input that is wrong by itself is not this check's to name
	}
	return unit.Stores[0].CheckOffered(&unit.Gens[0])
}

// checkStores names the first fault among a case's stores, with the line of a row that brings it about.
func (s *Schedule) checkStores(c *grid.Case, files source) error {
	neverEnds := func(row []float64) error { // only an agent's inputs can end a store
		return grid.About("generator", int(row[1]), settingOf(row).CheckEfficiencies())
	}
	if err := files(storesCSV.Naming(c.Names.Directory()), neverEnds); err != nil {
		return err
	}
	for fault := range s.StoreFaults(c.Gens, 1, grid.MaxID) {
		blame := func(row []float64) error {
			if int(row[0]) == fault.Interval && int(row[1]) == fault.Gen {
				return fault.Err
			}
			return nil
		}
		suspects := []csvfile.Format{storesCSV, offersCSV, curvesCSV}
		if errors.Is(fault.Err, grid.ErrNoStore) {
			suspects = []csvfile.Format{energyCSV, worthCSV}
		}
		for _, f := range suspects {
			if err := files(f.Naming(c.Names.Directory()), blame); err != nil {
				return err
			}
		}
		return fmt.Errorf("in interval %d, %w", fault.Interval, fault.Err)
	}
	return nil
}

// noteNewest is a part of Newest.
func (t *stores) noteNewest(all map[Figure]int, by int, of func(name, noun string) func(id int) Figure) {
	maps.Insert(all, t.named.newestOfEach(by, of("setting as a store", "generator")))
	maps.Insert(all, t.readings.newestOfEach(by, of("reading", "generator")))
	maps.Insert(all, t.worths.newestOfEach(by, of("worth", "generator")))
}
