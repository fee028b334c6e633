package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
)

func leaves(n int) []Hash {
	list := make([]Hash, n)
	for i := range list {
		list[i] = Leaf(fmt.Append(nil, i))
	}
	return list
}

// referenceTop follows the recursive definition in RFC 6962, section 2.1.
func referenceTop(list []Hash) Hash {
	if len(list) == 0 {
		return Hash{}
	}
	if len(list) == 1 {
		return list[0]
	}
	k := 1
	for 2*k < len(list) {
		k *= 2
	}
	left, right := referenceTop(list[:k]), referenceTop(list[k:])
	return sha256.Sum256(slices.Concat([]byte("tieline/merkle/node/v1"), left[:], right[:]))
}

func TestRootFollowsTheSpecification(t *testing.T) {
	if Leaf([]byte("x")) != sha256.Sum256([]byte("tieline/merkle/leaf/v1x")) {
		t.Error("the leaf hash changed")
	}
	for n := range 70 {
		top := referenceTop(leaves(n))
		prefix := binary.BigEndian.AppendUint64([]byte("tieline/merkle/root/v1"), uint64(n))
		if New(leaves(n)).Root() != sha256.Sum256(append(prefix, top[:]...)) {
			t.Errorf("wrong root for %d leaves", n)
		}
	}
}

func TestPathFitsOnlyItsOwnIndexAndCount(t *testing.T) {
	const most = 18
	for n := 1; n < most; n++ {
		list := leaves(n)
		tree := New(list)
		for i := range n {
			for count := -1; count <= most; count++ {
				for index := -1; index <= most; index++ {
					if got := Verify(tree.Root(), list[i], index, count, tree.Path(i)); got != (index == i && count == n) {
						t.Fatalf("leaf %d of %d, shown as %d of %d: %v", i, n, index, count, got)
					}
				}
			}
		}
	}
}

func TestAlteredPathIsRefused(t *testing.T) {
	list := leaves(13)
	tree := New(list)
	for i, leaf := range list {
		path := tree.Path(i)
		forged := [][]Hash{nil, path[1:], path[:len(path)-1], append(tree.Path(i), Hash{})}
		for j := range path {
			flipped := tree.Path(i)
			flipped[j][0] ^= 1
			forged = append(forged, flipped)
		}
		for j, bad := range forged {
			if Verify(tree.Root(), leaf, i, len(list), bad) {
				t.Errorf("leaf %d: forged path %d passed", i, j)
			}
		}
	}
}

func TestInnerNodeCannotPassAsALeaf(t *testing.T) {
	list := leaves(4)
	root, left, right := New(list).Root(), hashNode(list[0], list[1]), hashNode(list[2], list[3])
	if Leaf(slices.Concat(list[0][:], list[1][:])) == left {
		t.Error("a leaf hashes like a node")
	}
	if Verify(root, left, 0, 4, []Hash{right}) || Verify(root, left, 0, 2, []Hash{right}) {
		t.Error("a node passed with a short path")
	}
}

func TestTreeKeepsItsOwnLeaves(t *testing.T) {
	list := leaves(2)
	tree := New(list)
	list[1] = Hash{}
	if !Verify(tree.Root(), list[0], 0, 2, tree.Path(0)) {
		t.Error("the caller's slice changed the tree")
	}
	if tree.Path(-1) != nil || tree.Path(2) != nil || New(nil).Path(0) != nil {
		t.Error("got a path for a leaf that is not there")
	}
}

func FuzzVerify(f *testing.F) {
	list := leaves(11)
	tree := New(list)
	var honest []byte
	for _, h := range tree.Path(9) {
		honest = append(honest, h[:]...)
	}
	f.Add(9, 11, honest)
	f.Add(math.MaxInt-1, math.MaxInt, honest)
	f.Fuzz(func(t *testing.T, index, count int, data []byte) {
		var path []Hash
		for ; len(data) >= len(Hash{}); data = data[len(Hash{}):] {
			path = append(path, Hash(data))
		}
		want := index == 9 && count == 11 && slices.Equal(path, tree.Path(9))
		if got := Verify(tree.Root(), list[9], index, count, path); got != want {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func BenchmarkBuildAndVerifyAll(b *testing.B) {
	for _, n := range []int{40, 400, 4000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			list := leaves(n)
			for b.Loop() {
				tree := New(list)
				for i, leaf := range list {
					if !Verify(tree.Root(), leaf, i, n, tree.Path(i)) {
						b.Fatal("an honest path failed")
					}
				}
			}
		})
	}
}
