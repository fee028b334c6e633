package sparse

import "tieline.dev/tieline/internal/power/dense"

// SolveEight is Solve for eight lists of injections at once, in little more than the time of one. The kept nodes are
// held at zero. No list's result depends on the others, but it is rounded otherwise than by Solve.
func (f *Factor) SolveEight(x []dense.Eight) {
	x = x[:len(f.nodes)]
	for k, r := range f.removals {
		if injection := &x[r.node]; *injection != (dense.Eight{}) {
			to, share := f.star(k)
			dense.Scatter(x, f.nodes, to, share, injection)
		}
	}
	for _, node := range f.Kept {
		x[node] = dense.Eight{}
	}
	for k := len(f.removals) - 1; k >= 0; k-- {
		r := f.removals[k]
		potential := &x[r.node]
		for i := range potential {
			potential[i] *= r.inverse
		}
		to, share := f.star(k)
		dense.Gather(potential, x, to, share)
	}
}
