//go:build !amd64 || purego

package dense

var hasVectors = false

// These are never called, and only let dense.go compile.

func vectorDot(a, b []float64) float64                            { panic("unreachable") }
func vectorDot4(a, b0, b1, b2, b3 []float64) (_, _, _, _ float64) { panic("unreachable") }
func vectorAddScaled(sum []float64, scale float64, v []float64)   { panic("unreachable") }
