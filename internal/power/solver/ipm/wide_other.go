//go:build !amd64 || purego

package ipm

// The build tag purego selects this on amd64 too. The comment in dense/vector_other.go says when to use it.
func addProducts(sums []block, at, rows []int32, left []block, right *block) {
	addProductsPlainly(sums, at, rows, left, right)
}

func addScattered(sums []block, rows []int32, left []block, right *pair) {
	addScatteredPlainly(sums, rows, left, right)
}

func addGathered(sum *block, rows []int32, left, right []block) {
	addGatheredPlainly(sum, rows, left, right)
}
