// Package merkle commits to a list with one hash, and proves one entry's place
// in it with a path of logarithmic length.
//
// The tree has the shape of RFC 6962: neighbours are paired level by level, and
// a last node without a partner moves up unchanged. Two things differ. Versioned
// labels replace the RFC's one-byte prefixes, and the root also covers the number
// of leaves, so that one root cannot be read as lists of two lengths:
//
//	leaf = SHA-256("tieline/merkle/leaf/v1" || data)
//	node = SHA-256("tieline/merkle/node/v1" || left || right)
//	root = SHA-256("tieline/merkle/root/v1" || count, 8 bytes big-endian || top node)
//
// The top node of an empty list is 32 zero bytes.
package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// The labels have one length, so none is a prefix of another.
const (
	leafLabel = "tieline/merkle/leaf/v1"
	nodeLabel = "tieline/merkle/node/v1"
	rootLabel = "tieline/merkle/root/v1"
)

// Hash is a leaf, a node or a root.
type Hash = [32]byte

// Leaf hashes one entry of the list.
func Leaf(data []byte) Hash {
	h := sha256.New()
	h.Write([]byte(leafLabel))
	h.Write(data)
	var leaf Hash
	h.Sum(leaf[:0])
	return leaf
}

func hashNode(left, right Hash) Hash {
	b := make([]byte, 0, len(nodeLabel)+2*sha256.Size)
	b = append(b, nodeLabel...)
	b = append(b, left[:]...)
	return sha256.Sum256(append(b, right[:]...))
}

func hashRoot(count int, top Hash) Hash {
	b := make([]byte, 0, len(rootLabel)+8+sha256.Size)
	b = append(b, rootLabel...)
	b = binary.BigEndian.AppendUint64(b, uint64(count))
	return sha256.Sum256(append(b, top[:]...))
}

// A Tree holds every node, so a path costs no hashing. It never changes.
type Tree struct {
	levels [][]Hash // the leaves first
	root   Hash
}

// New builds the tree over leaves, each made by [Leaf]. It keeps its own copy.
func New(leaves []Hash) *Tree {
	level := slices.Clone(leaves)
	t := &Tree{levels: [][]Hash{level}}
	for len(level) > 1 {
		level = parents(level)
		t.levels = append(t.levels, level)
	}
	var top Hash
	if len(level) == 1 {
		top = level[0]
	}
	t.root = hashRoot(len(leaves), top)
	return t
}

func parents(level []Hash) []Hash {
	up := make([]Hash, 0, (len(level)+1)/2)
	for i := 0; i+1 < len(level); i += 2 {
		up = append(up, hashNode(level[i], level[i+1]))
	}
	if len(level)%2 == 1 {
		up = append(up, level[len(level)-1])
	}
	return up
}

// Root commits to every leaf, their order and their number.
func (t *Tree) Root() Hash { return t.root }

// Path lists the siblings from leaf i upwards. It is nil if there is no leaf i.
func (t *Tree) Path(i int) []Hash {
	if i < 0 || i >= len(t.levels[0]) {
		return nil
	}
	path := make([]Hash, 0, len(t.levels)-1)
	for _, level := range t.levels {
		if sibling := i ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		i /= 2
	}
	return path
}

// Verify reports whether leaf is entry number index of the count entries under
// root. The path says nothing about left and right or about its own length: both
// follow from index and count, so one index has one leaf and one path.
func Verify(root, leaf Hash, index, count int, path []Hash) bool {
	if index < 0 || index >= count {
		return false
	}
	node := leaf
	for last := count - 1; last > 0; index, last = index/2, last/2 {
		if index^1 > last {
			continue // no partner on this level
		}
		if len(path) == 0 {
			return false
		}
		if index%2 == 0 {
			node = hashNode(node, path[0])
		} else {
			node = hashNode(path[0], node)
		}
		path = path[1:]
	}
	return len(path) == 0 && hashRoot(count, node) == root
}
