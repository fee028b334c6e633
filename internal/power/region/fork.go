package region

import "slices"

// Fork returns a region that can take a Step without r learning anything of it. The caller goes on with one of the two.
// They share all that a step does not change, so only one goroutine at a time may use either.
func (r *Region) Fork() *Region {
	fork := *r
	fork.states, fork.released = slices.Clone(r.states), slices.Clone(r.released)
	return &fork
}
