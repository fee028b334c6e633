//go:build !race

package parallel

const lookCost = 1
