package check

import (
	"errors"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
)

// These go with the checks of a take-back that has tilted prices: see model/tilted.go.

// farMovesInside sees that none of a region's units moves further than it may. angles are those that the take-back adds.
func farMovesInside(n *interior.Network, units []interior.Unit, s Setting, b *model.Boundary, angles sparse.Vector, k ToleranceFactor) error {
	tiltedPrice := func(*interior.Unit) float64 { return 0 }
	if b.Back.HasTilted() {
		tilted := b.Tilted()
		prices, _ := backPricesInside(n, tilted)
		if err := takeBackOwnLosses(n, tilted.Losses, angles, prices, k); err != nil {
			return err
		}
		// The rooms' prices count, as they do in takeBackPlants, which holds each priced room full.
		entries := tilted.BackEntryPrices()
		tiltedPrice = func(u *interior.Unit) float64 { return u.Worth(prices, entries) }
	}
	for i, mw := range s.BackMW {
		if u := &units[i]; u.Movable() && !mayMove(new(u.Bid(s.OutputMW[i])), 0, mw, tiltedPrice(u), b.Back.Untilted, k) {
			return errors.New("the take-back moves too much")
		}
	}
	return nil
}

func mayMove(bid *model.Bid, takenMW, movedMW, tiltedPrice float64, untilted bool, k ToleranceFactor) bool {
	lowMW, highMW := bid.MayMoveMW(takenMW, tiltedPrice, untilted)
	toleranceMW := exactMW
	if tiltedPrice != 0 { // a region works that out by other steps than a witness
		toleranceMW += bid.EvenMW(takenMW) + bid.UntiltMW()
	}
	return model.BreachMW(movedMW, lowMW, highMW, 0) <= k*toleranceMW
}

// tiltedAround is Boundary.Tilted for each region that a tie leads to. One that has no tilted prices stays as it is.
func tiltedAround(b *model.Boundary, neighbours map[int]*model.Boundary) map[int]*model.Boundary {
	around := map[int]*model.Boundary{}
	for _, tie := range b.Ties {
		switch far := neighbours[tie.Neighbour]; {
		case far == nil || around[tie.Neighbour] != nil:
		case far.Back.HasTilted():
			around[tie.Neighbour] = far.Tilted()
		default:
			around[tie.Neighbour] = far
		}
	}
	return around
}

func tiltedUpdate(u *model.Update) *model.Update {
	tilted := new(model.Update)
	for _, s := range u.Slices {
		tilted.Slices = append(tilted.Slices, s.Tilted())
	}
	return tilted
}
