//go:build race

package cputime

// Inflated says that the race detector is on. All work then takes many times as long, so only ratios mean anything.
const Inflated = true
