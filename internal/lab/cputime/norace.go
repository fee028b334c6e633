//go:build !race

package cputime

// Inflated says that the race detector is on.
const Inflated = false
