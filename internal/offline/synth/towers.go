package synth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

var errHardNamed = errors.New("named contingencies need a market with penalty prices, since no dispatch may be able to survive them")

// addTowers gives a market some named contingencies. Each leaves its bus at least one branch.
func (b *builder) addTowers(m *grid.Market, count int) error {
	if count == 0 {
		return nil
	}
	if m.ContingencyPriceCap == 0 {
		return errHardNamed
	}
	branchesAt := make([][]int, len(b.Buses))
	for _, branch := range b.Branches {
		for _, bus := range []int{branch.From, branch.To} {
			branchesAt[bus-1] = append(branchesAt[bus-1], branch.ID)
		}
	}
	var all []grid.NamedContingency
	for _, bus := range b.Perm(len(b.Buses)) {
		if lost := 2 + len(all)%4/3; len(branchesAt[bus]) > lost && len(all) < grid.MaxNamed {
			all = append(all, grid.NamedContingency{Name: fmt.Sprint("tower at bus ", bus+1), Branches: branchesAt[bus][:lost]})
		}
	}
	if count < 0 || count > len(all) {
		return fmt.Errorf("cannot add %d named contingencies: ask for 0 to %d", count, len(all))
	}
	m.Contingencies.Named = all[:count]
	return nil
}

// addLostUnits follows addTowers.
func (b *builder) addLostUnits(m *grid.Market, count int) error {
	if count == 0 {
		return nil
	}
	if m.ContingencyPriceCap == 0 {
		return errHardNamed
	}
	if most := min(len(b.Gens), grid.MaxWithGens); count < 0 || count > most {
		return fmt.Errorf("cannot lose %d units: ask for 0 to %d", count, most)
	}
	largest := slices.SortedStableFunc(slices.Values(b.Gens), func(g, h grid.Gen) int { return cmp.Compare(h.MaxMW, g.MaxMW) })
	for _, g := range largest[:count] {
		m.Contingencies.Named = append(m.Contingencies.Named, grid.NamedContingency{Name: fmt.Sprint("unit ", g.ID), Gens: []int{g.ID}})
	}
	return nil
}
