package sparse

// NegativePivots counts the negative eigenvalues of a network's Laplacian, which by Sylvester's law of inertia are as many
// as its negative pivots. It reports false if the network is singular, or takes more than so many edge updates to factor.
//
// There is one for each negative edge just if every circulating flow has a positive sum of flow² / weight.
func NegativePivots(edges []Edge, nodes int, work int64) (count int, ok bool) {
	f, err := Shrink(edges, make([]bool, nodes), work)
	if err != nil || len(f.Edges) > 0 {
		return 0, false
	}
	for _, r := range f.removals {
		if r.inverse < 0 {
			count++
		}
	}
	return count, true
}
