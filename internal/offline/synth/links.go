package synth

import (
	"fmt"

	"tieline.dev/tieline/internal/power/grid"
)

// addLinks joins pairs of buses by links that can idle, so that the workload stays feasible. Every other one runs one way,
// and has losses and a cost.
func (b *builder) addLinks(count int) error {
	if count < 0 || count > grid.MaxLinks {
		return fmt.Errorf("cannot add %d links: ask for 0 to %d", count, grid.MaxLinks)
	}
	for id := 1; id <= count; id++ {
		ends := b.Perm(len(b.Buses))
		l := grid.CaseLink{ID: id, From: ends[0] + 1, To: ends[1] + 1, InService: true, MaxMW: float64(50 * (2 + b.IntN(9)))}
		if id%2 == 0 {
			l.Loss1, l.C1 = 0.03, 0.5
		} else {
			l.MinMW = -l.MaxMW
		}
		b.Links = append(b.Links, l)
	}
	return nil
}
