package synth

import (
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/power/grid"
)

// addTowers gives a market some named contingencies. Each leaves its bus at least one branch.
func (b *builder) addTowers(m *grid.Market, count int) error {
	if count == 0 {
		return nil
	}
	if m.ContingencyPriceCap == 0 {
		return errors.New("named contingencies need a market with penalty prices, since no dispatch may be able to survive them")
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
