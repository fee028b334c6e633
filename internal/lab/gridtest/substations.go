package gridtest

import "tieline.dev/tieline/internal/power/grid"

// WithSubstations returns the same grid in node-breaker detail. Where three branches or more meet, each gets a node of
// its own, in a ring of closed breakers. Those have no rating, so the optimum stays as it was, unless they are contingencies.
func WithSubstations(regions []*grid.Region) (detailed []*grid.Region) {
	lastBus, lastBranch := 0, 0
	ends := map[int][][]*int{} // by bus and branch. Both of a tie's regions name each of its ends.
	places := map[[2]int]int{}
	note := func(b *grid.Branch) {
		lastBranch = max(lastBranch, b.ID)
		for _, bus := range []*int{&b.From, &b.To} {
			at, known := places[[2]int{b.ID, *bus}]
			if !known {
				at = len(ends[*bus])
				places[[2]int{b.ID, *bus}], ends[*bus] = at, append(ends[*bus], nil)
			}
			ends[*bus][at] = append(ends[*bus][at], bus)
		}
	}
	for _, r := range regions {
		r = r.Clone()
		for i := range r.Lines {
			note(&r.Lines[i])
		}
		for i := range r.Ties {
			note(&r.Ties[i].Branch)
		}
		detailed, lastBus = append(detailed, r), max(lastBus, r.Buses[len(r.Buses)-1].ID)
	}
	for i, r := range detailed {
		var breakers []grid.Branch
		join := func(from, to int) {
			lastBranch++
			breakers = append(breakers, grid.Branch{ID: lastBranch, From: from, To: to, InService: true, MWPerRad: grid.BreakerMWPerRad})
		}
		for _, bus := range regions[i].Buses {
			if len(ends[bus.ID]) < 3 {
				continue
			}
			previous := bus.ID
			for _, names := range ends[bus.ID][1:] {
				lastBus++
				r.Buses = append(r.Buses, grid.Bus{ID: lastBus})
				for _, name := range names {
					*name = lastBus
				}
				join(previous, lastBus)
				previous = lastBus
			}
			join(previous, bus.ID)
		}
		r.Lines = append(r.Lines, breakers...)
	}
	return detailed
}
