package upgrade

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// An agent may have been stopped after it sealed the old ledger's last dispatch, and before it heard that this was
// saved. Only its piece of that dispatch then has the overloads of its ties that are listed under other regions.

var pieceKeys = [...]string{"piece 1", "piece 2"}

// keepShared stores those overloads in place of the pieces.
func keepShared(changes *machine.Output, stored map[string][]byte, p *pool.Pool, region int) {
	for i, key := range pieceKeys {
		roster, shared := sharedIn(stored[key], region)
		if r, err := p.Roster(roster); shared != nil && err == nil && r.Format == 2 {
			changes.Put(agent.UpgradedSharedKeys[i], shared)
		}
	}
}

// sharedIn reads a piece of format 2. It returns nil if it cannot.
func sharedIn(piece []byte, region int) (roster pool.Hash, shared *agent.Shared) {
	var header signed.Header
	var borders []past.Border
	err := wire.DecodeOwn(piece, pool.Fields(func(c *wire.Coder) {
		header.Code(c)
		new(dispatch.Head).Code(c)
		borders = past.ReadBorders(c)
		c.Fixed(make([]byte, c.Unread()))
	}))
	own := slices.IndexFunc(borders, func(b past.Border) bool { return b.Region == region })
	if err != nil || own < 0 {
		return roster, nil
	}
	boundary := model.Boundary{Region: region}
	for _, id := range borders[own].Ties {
		boundary.Ties = append(boundary.Ties, grid.Tie{Branch: grid.Branch{ID: id}})
	}
	for _, encoded := range borders[own].Sums {
		var sum oldSum
		if wire.DecodeOwn(encoded, &sum) != nil {
			return roster, nil
		}
		boundary.Sums = append(boundary.Sums, sum.PricedSum)
	}
	return header.Roster, &agent.Shared{Dispatch: header.Update, Parts: dispatch.ListedElsewhere(&boundary)}
}

// An oldSum can only be decoded.
type oldSum struct{ model.PricedSum }

func (s *oldSum) Code(c *wire.Coder) {
	s.Sum.Code(c)
	c.Float(&s.Shadow)
	s.Shadow = math.Abs(s.Shadow) // its sign was a flag
	var overloaded bool
	c.Bool(&overloaded)
	if overloaded {
		c.Float(&s.OverMW)
	}
	wire.Uint(c, &s.Lister)
}
