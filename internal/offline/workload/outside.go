package workload

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// putOutside returns the workload of the pool that these regions are not in. What the schedule
// says of their loads and of their units' limits becomes loads and capacities at their gateways.
func (w *Workload) putOutside(regions []int) (*Workload, error) {
	if len(regions) == 0 {
		return w, nil
	}
	x, err := w.Case.PutOutside(w.RegionOf, regions)
	if err != nil {
		return nil, err
	}
	for _, id := range w.Market.Contingencies.Branches {
		if x.Case.Branch(id) == nil {
			return nil, fmt.Errorf("%s: contingencies: branch %d is outside the pool", marketFile, id)
		}
	}
	pool := New(x.Case, x.RegionOf)
	pool.Market, pool.Schedule = w.Market, w.Schedule.Clone()
	pool.Market.Contingencies.Named = slices.DeleteFunc(slices.Clone(w.Market.Contingencies.Named), func(n grid.NamedContingency) bool {
		transformer := slices.ContainsFunc(w.Case.Transformers, func(t grid.ThreeWindings) bool { return n.Equal(t.Contingency()) })
		return transformer && slices.ContainsFunc(n.Branches, func(id int) bool { return x.Case.Branch(id) == nil })
	})
	if err := grid.CheckNamedBranches(pool.Market.Contingencies.Named, "the pool", func(id int) bool { return x.Case.Branch(id) != nil }); err != nil {
		return nil, fmt.Errorf("%s: %w", marketFile, err)
	}
	if err := grid.CheckNamedGens(pool.Market.Contingencies.Named, "the pool", x.Case.Gens); err != nil {
		return nil, fmt.Errorf("%s: %w", marketFile, err)
	}
	pool.Coordinates = maps.Clone(w.Coordinates)
	maps.DeleteFunc(pool.Coordinates, func(bus int, _ Point) bool { return x.RegionOf[bus] == 0 })
	for _, n := range w.Schedule.Intervals() {
		in, err := w.outsideInputs(x, n)
		if err != nil {
			return nil, fmt.Errorf("interval %d: %w", n, err)
		}
		pool.Schedule.Add(n, in)
	}
	return pool, pool.checkPickup()
}

func (w *Workload) checkPickup() error {
	for _, n := range slices.Concat([]int{1}, w.Schedule.Intervals()) {
		for _, r := range w.Regions(n) {
			if err := r.CheckPickup(w.Market.Contingencies); err != nil {
				return fmt.Errorf("interval %d: %w", n, err)
			}
		}
	}
	return nil
}

func (w *Workload) outsideInputs(x *grid.Reduction, interval int) (grid.Inputs, error) {
	var networks []*grid.Region
	var interchange []grid.Interchange
	for _, base := range x.Networks {
		in := w.Schedule.Inputs(base, interval)
		for _, o := range in.Outages {
			if x.Case.Branch(o.Branch) == nil && o.InService != base.Branch(o.Branch).InService {
				return grid.Inputs{}, fmt.Errorf("%s switches branch %d, which is outside the pool: the equivalent of that network is fixed, so switch it in the case",
					"outages.csv", o.Branch)
			}
		}
		network, err := base.With(in)
		if err != nil {
			return grid.Inputs{}, err
		}
		networks, interchange = append(networks, network), append(interchange, w.Schedule.Interchange(base.ID, interval)...)
	}
	links := w.Schedule.Inputs(&grid.Region{OutsideLinks: x.Case.OutsideLinks}, interval).Links
	return x.Inputs(networks, grid.Inputs{Interchange: interchange, Links: links})
}
