package interior

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// Unshifted implements model.Carrier.
func (n *Network) Unshifted(busMW []float64) []float64 {
	netMW := n.Withdrawals(new(grid.Region))
	for at, shiftMW := range netMW {
		netMW[at] = busMW[at] - shiftMW
	}
	return netMW
}

// Carry implements model.Carrier.
func (n *Network) Carry(busMW []float64) (boundaryMW []float64, lineMW func(branch int) float64) {
	angles := n.Vector(slices.Clone(busMW))
	return n.Spread(angles, sparse.Vector{}), func(branch int) float64 {
		l, _ := n.Line(branch)
		return n.DrivenMW(l, angles)
	}
}
