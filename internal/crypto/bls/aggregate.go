package bls

import (
	"maps"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// A batch is a non-empty run of decoded shares, checked together by their sum.
type batch []memberShare

type memberShare struct {
	member int
	point  blst.P1Affine
}

// Aggregate sums the shares for msg, given by member. If any share is good, the
// result passes [Group.Verify]; if no sum is valid, signers is empty. Each member
// in bad (in rising order) fails [Group.VerifyShare] and is left out. The result
// depends on the arguments alone.
//
// It costs one pairing check if all is well, about 2 log2(n) for one bad share
// among n, and about 1.25 n at most, spread over the cores.
func (g *Group) Aggregate(msg []byte, shares map[int]Share) (sig Signature, signers Bitmap, bad []int) {
	all, bad := g.decodeShares(shares)
	if len(all) == 0 {
		return Signature{}, NewBitmap(len(g.keys)), bad
	}
	hash := hashToCurve(msg, shareTag)
	sum, signers := all.sum(), all.members(len(g.keys))
	if holds(sum, g.keyOf(signers), hash) {
		return Signature(sum.Compress()), signers, bad
	}

	passed, failed, _ := g.sift(all, hash, siftBudget(len(all)))
	bad = append(bad, failed...)
	slices.Sort(bad)
	if len(passed) == 0 {
		return Signature{}, NewBitmap(len(g.keys)), bad
	}
	good := slices.Concat(passed...)
	if good.sum() == (blst.P1Affine{}) {
		// Colluders' keys cancel, and Verify refuses the identity. Each batch that
		// passed has a sum other than the identity, so leaving one out cures it.
		good = good[len(passed[0]):]
	}
	sum = good.sum()
	return Signature(sum.Compress()), good.members(len(g.keys)), bad
}

// Sum adds up the well-formed shares, and checks none of them. The result passes
// [Group.Verify] if all are good.
func (g *Group) Sum(shares map[int]Share) (sig Signature, signers Bitmap) {
	all, _ := g.decodeShares(shares)
	if len(all) > 0 {
		sum := all.sum()
		sig = Signature(sum.Compress())
	}
	return sig, all.members(len(g.keys))
}

func (g *Group) decodeShares(shares map[int]Share) (all batch, malformed []int) {
	all = make(batch, 0, len(shares))
	for _, member := range slices.Sorted(maps.Keys(shares)) {
		if point, ok := decodeShare(shares[member]); ok && g.has(member) {
			all = append(all, memberShare{member, point})
		} else {
			malformed = append(malformed, member)
		}
	}
	return all, malformed
}

// sift splits a batch that failed into batches that pass and members that fail
// alone, and counts its checks. The equation is linear, so the batches that pass
// also pass together.
//
// Halving finds a few bad shares quickly, but would take two checks a share if
// many were bad. So it gets a budget of checks, and then each suspect gets one.
func (g *Group) sift(all batch, hash blst.P1Affine, budget int) (passed []batch, failed []int, checks int) {
	for suspects := []batch{all}; len(suspects) > 0; {
		parts := split(suspects, checks+2*len(suspects) <= budget)
		valid := make([]bool, len(parts))
		inParallel(len(parts), func(i int) { valid[i] = holds(parts[i].sum(), g.keyOfBatch(parts[i]), hash) })
		checks += len(parts)
		suspects = nil
		for i, part := range parts {
			switch {
			case valid[i]:
				passed = append(passed, part)
			case len(part) == 1:
				failed = append(failed, part[0].member)
			default:
				suspects = append(suspects, part)
			}
		}
	}
	return passed, failed, checks
}

// siftBudget is how many checks halving may spend on n shares.
func siftBudget(n int) int { return n / 4 }

// split cuts each batch into halves, or else into single shares.
func split(batches []batch, halves bool) (parts []batch) {
	for _, b := range batches {
		size := 1
		if halves {
			size = (len(b) + 1) / 2
		}
		parts = slices.AppendSeq(parts, slices.Chunk(b, size))
	}
	return parts
}

func (b batch) members(groupSize int) Bitmap {
	members := NewBitmap(groupSize)
	for _, s := range b {
		members.Set(s.member)
	}
	return members
}

func (b batch) sum() blst.P1Affine {
	points := make(blst.P1Affines, len(b))
	for i, s := range b {
		points[i] = s.point
	}
	return *points.Add().ToAffine()
}

func (g *Group) keyOfBatch(b batch) blst.P2Affine {
	keys := make(blst.P2Affines, len(b))
	for i, s := range b {
		keys[i] = g.keys[s.member]
	}
	return *keys.Add().ToAffine()
}
