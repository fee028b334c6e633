//go:build !amd64 || purego

package dense

// These are never called, and only let lanes.go compile.

func vectorMix(*Lanes, []Lanes, []int32, []float64)       { panic("unreachable") }
func vectorSpan(_, _ *Lanes, _ []Lanes, _ []int32)        { panic("unreachable") }
func vectorApart(_, _, _, _, _ *Lanes, _ float64) float64 { panic("unreachable") }

func vectorGatherApart(*Eight, *WideEight, []WideEight, []int32, []float64) { panic("unreachable") }
func vectorWithin(float64, []float64) bool                                  { panic("unreachable") }

func vectorSpread(*Lanes, []Lanes, []int32, []float64) { panic("unreachable") }
