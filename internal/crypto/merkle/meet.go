package merkle

// Apart is how many hashes at the start of the path of leaf i are not also at the end of that of leaf j, in a tree of count leaves.
// Whoever has the path of j needs only those.
func Apart(i, j, count int) (hashes int) {
	for ; i != j; i, j, count = i/2, j/2, (count+1)/2 {
		if i^1 < count {
			hashes++
		}
	}
	return hashes
}
