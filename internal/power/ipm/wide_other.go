//go:build !amd64 || purego

package ipm

func addProducts(sums []block, at, rows []int32, left []block, right *block) {
	addProductsPlainly(sums, at, rows, left, right)
}
