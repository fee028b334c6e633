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

//go:noescape
func vectorAddProducts(sums []block, at, rows []int32, left []block, right *block)
