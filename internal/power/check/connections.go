package check

import (
	"cmp"
	"fmt"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// Connections checks what the pool's rules make of the two ends' word on each of a region's links and ties. It takes what [HVDC] does.
func Connections(b *model.Boundary, neighbours map[int]*model.Boundary, p grid.Penalties, k ToleranceFactor) error {
	return cmp.Or(HVDC(b, neighbours, p, k), checkWatchedTies(b, neighbours))
}

// ConnectionsBorder is to [Connections] what Claim.CheckBorder is to [Result].
func ConnectionsBorder(b *model.Boundary, neighbours map[int]*model.Boundary, p grid.Penalties) error {
	return Connections(b, neighbours, p, borderTolerance)
}

// checkWatchedTies sees that the region was told truly which of its closed ties only their To ends rate.
func checkWatchedTies(b *model.Boundary, neighbours map[int]*model.Boundary) error {
	for i := range b.Ties {
		tie, far, _, err := b.AcrossTie(i, neighbours)
		if err != nil || !tie.InService { // Border gives that error
			continue
		}
		j, _ := model.FindTie(far.Ties, tie.ID)
		from, to := b.Ratings.Ties[i], far.Ratings.Ties[j]
		if _, isFrom := model.OwnEnd(b.Buses, &b.Ties[i]); !isFrom {
			from, to = to, from
		}
		if b.Islands.At(i).RatedOnlyAtTo != model.RatedOnlyAtTo(from, to) {
			return fmt.Errorf("it was told wrongly which end gives tie %d an emergency rating", tie.ID)
		}
	}
	return nil
}
