package merkle

import (
	"slices"
	"testing"
)

func TestTwoPathsAreAlikeFromWhereTheyMeet(t *testing.T) {
	var leaves []Hash
	for count := 1; count <= 21; count++ {
		leaves = append(leaves, Leaf([]byte{byte(count)}))
		tree := New(leaves)
		for i := range count {
			for j := range count {
				a, b, apart := tree.Path(i), tree.Path(j), Apart(i, j, count)
				if !slices.Equal(a[apart:], b[Apart(j, i, count):]) || apart > 0 && slices.Contains(b, a[apart-1]) {
					t.Fatalf("of %d leaves, the path of %d is %d hashes apart from that of %d", count, i, apart, j)
				}
			}
		}
	}
}
