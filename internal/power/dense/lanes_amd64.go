//go:build !purego

package dense

// These are in lanes_amd64.s.

//go:noescape
func vectorMix(sum *Lanes, x []Lanes, at []int32, share []float64)

//go:noescape
func vectorSpan(span, first *Lanes, x []Lanes, at []int32)

//go:noescape
func vectorApart(out, from, to, scale, sizes *Lanes, weight float64) float64

//go:noescape
func vectorGatherApart(step *Eight, origin *WideEight, x []WideEight, to []int32, share []float64)

//go:noescape
func vectorWithin(bound float64, list []float64) bool

//go:noescape
func vectorSpread(v *Lanes, x []Lanes, at []int32, share []float64)
