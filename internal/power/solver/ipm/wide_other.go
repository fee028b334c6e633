//go:build !amd64 || purego

package ipm

// The build tag purego selects this on amd64 too. The comment in dense/vector_other.go says when to use it.
func addProducts(sums []block, at, rows []int32, left []block, right *block) {
	addProductsPlainly(sums, at, rows, left, right)
}
