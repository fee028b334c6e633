package dispatch

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// One region can have thousands of limits priced, on its own lines and on others'. If its neighbours were sent
// those, it could make any of them late. So an agent is shown only the border of another region that is present,
// and two hashes in place of the rest. It holds the pairs that they share already, among its own boundary
// values. One Merkle path shows it that the other region has just the same.
// It is also sent what that region publishes of its limits, which takes only a dozen bytes or so for each: see lists.go.

// Interior stands for what a region's border leaves out of its boundary values.
type Interior struct {
	Prices pool.Hash   // of its lines' shadow prices, its priced sums and their meters
	Shared merkle.Hash // the root of the pairs that it shares, with one leaf for each partner
}

// A Sharing is the path to one region's leaf in the Shared tree of a partner.
type Sharing struct {
	Index, Count int
	Path         Path
}

// sharedTree is a region's Shared tree, with the partners in ascending order.
type sharedTree struct {
	partners []int
	*merkle.Tree
}

func sharedLeaf(partner int, pairs []model.PricedSum) merkle.Hash {
	digest := pool.Digest("shared-pairs", pool.Fields(func(c *wire.Coder) {
		wire.Uint(c, &partner)
		wire.List(c, &pairs, model.MaxLineLimits)
	}))
	return merkle.Leaf(digest[:])
}

func interiorOf(b *model.Boundary) (*Interior, sharedTree) {
	shared := b.SharedPairs()
	partners, leaves := slices.Sorted(maps.Keys(shared)), []merkle.Hash(nil)
	for _, partner := range partners {
		leaves = append(leaves, sharedLeaf(partner, shared[partner]))
	}
	tree := merkle.New(leaves)
	return &Interior{pool.Digest("interior", pool.Fields(b.CodeInterior)), tree.Root()}, sharedTree{partners, tree}
}

// BoundaryDigest names a region's boundary values in a dispatch.
func BoundaryDigest(b *model.Boundary) pool.Hash {
	interior, _ := interiorOf(b)
	return borderDigest(new(b.Border()), interior)
}

func borderDigest(border *model.Boundary, interior *Interior) pool.Hash {
	return pool.Digest("boundary", pool.Fields(func(c *wire.Coder) {
		border.Code(c)
		interior.Code(c)
	}))
}

func (o *Inclusion) boundaryDigest() pool.Hash {
	if o.Interior == nil {
		return BoundaryDigest(&o.Boundary)
	}
	return borderDigest(&o.Boundary, o.Interior)
}

// Sharings are those that a region needs, one for each region that shares a priced pair with it, in order.
func (all *Inclusions) Sharings(r *pool.Roster, region int) (list []Sharing) {
	own, _ := r.Index(region)
	for _, partner := range all.shared[own].partners {
		if i, member := r.Index(partner); member {
			theirs := all.shared[i]
			at, _ := slices.BinarySearch(theirs.partners, region)
			list = append(list, Sharing{at, len(theirs.partners), theirs.Path(at)})
		}
	}
	return list
}

// checkSharings sees that each of a region's partners has just the same of the pairs that they share. v must
// hold the region whole. A failure may be the fault of whoever sent the paths.
func (v Neighbourhood) checkSharings(region int, list []Sharing) error {
	shared := v[region].Boundary.SharedPairs()
	for k, partner := range slices.Sorted(maps.Keys(shared)) {
		o := v[partner]
		if o == nil || k >= len(list) {
			return check.Untold(partner)
		}
		interior := o.Interior
		if interior == nil {
			interior, _ = interiorOf(&o.Boundary)
		}
		if s := list[k]; !merkle.Verify(interior.Shared, sharedLeaf(region, shared[partner]), s.Index, s.Count, s.Path) {
			return check.Untold(partner)
		}
	}
	return nil
}

func (in *Interior) Code(c *wire.Coder) {
	in.Prices.Code(c)
	c.Fixed(in.Shared[:])
}

func (s *Sharing) Code(c *wire.Coder) {
	wire.Uint(c, &s.Index)
	wire.Uint(c, &s.Count)
	s.Path.Code(c)
}
