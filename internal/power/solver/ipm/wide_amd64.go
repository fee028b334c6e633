//go:build !purego

package ipm

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX2 && cpu.X86.HasFMA

// addProducts takes the same steps as addProductsPlainly, on a block's four entries at once.
func addProducts(sums []block, at, rows []int32, left []block, right *block) {
	if hasVectors {
		vectorAddProducts(sums, at, rows[:len(left)], left, right)
	} else {
		addProductsPlainly(sums, at, rows, left, right)
	}
}

func addScattered(sums []block, rows []int32, left []block, right *pair) {
	if hasVectors {
		vectorAddScattered(sums, rows[:len(left)], left, right)
	} else {
		addScatteredPlainly(sums, rows, left, right)
	}
}

func addGathered(sum *block, rows []int32, left, right []block) {
	if hasVectors {
		vectorAddGathered(sum, rows[:len(left)], left, right)
	} else {
		addGatheredPlainly(sum, rows, left, right)
	}
}

//go:noescape
func vectorAddScattered(sums []block, rows []int32, left []block, right *pair)

//go:noescape
func vectorAddGathered(sum *block, rows []int32, left, right []block)

//go:noescape
func vectorAddProducts(sums []block, at, rows []int32, left []block, right *block)
