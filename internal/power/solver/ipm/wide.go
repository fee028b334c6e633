package ipm

import (
	"math"

	"tieline.dev/tieline/internal/power/sparse"
)

// Near the optimum, a limit that binds weighs some 10^25 times as much in Newton's equations as one that
// does not. So those equations are formed and solved with numbers of 32 digits. Every product here is
// either converted or fused by name, so that all processors get the same bits.

type wide = sparse.Wide

func exactly(x float64) wide { return wide{Coarse: x} }

func negative(a wide) wide { return wide{Coarse: -a.Coarse, Fine: -a.Fine} }

// addProduct returns sum + a b.
func addProduct(sum, a, b wide) wide {
	product := float64(a.Coarse * b.Coarse)
	lost := math.FMA(a.Fine, b.Coarse, math.FMA(a.Coarse, b.Fine, math.FMA(a.Coarse, b.Coarse, -product)))
	coarse := sum.Coarse + product
	taken := coarse - sum.Coarse
	fine := (sum.Coarse - (coarse - taken)) + (product - taken) + (sum.Fine + lost)
	total := coarse + fine
	return wide{Coarse: total, Fine: fine - (total - coarse)}
}

func product(a, b wide) wide { return addProduct(wide{}, a, b) }

func reciprocal(a wide) wide {
	guess := exactly(1 / a.Coarse)
	return addProduct(guess, guess, addProduct(exactly(1), negative(a), guess))
}

// A pair has a number for each of a node's two unknowns, or for each of its two equations.
type pair [2]wide

// These index a pair. The equation that goes with a node's angle says that prices follow
// from the shadow prices, and the one that goes with its price that power balances.
const (
	angle = 0
	price = 1
)

// A block is a matrix of two rows and two columns, row by row.
type block struct{ coarse, fine [4]float64 }

func (b *block) at(row, column int) wide {
	return wide{Coarse: b.coarse[2*row+column], Fine: b.fine[2*row+column]}
}

func (b *block) set(row, column int, x wide) {
	b.coarse[2*row+column], b.fine[2*row+column] = x.Coarse, x.Fine
}

// addProduct adds x y to one entry.
func (b *block) addProduct(row, column int, x, y wide) {
	b.set(row, column, addProduct(b.at(row, column), x, y))
}

// fillRows puts one number into both entries of each row.
func (b *block) fillRows(first, second wide) {
	b.coarse[0], b.coarse[1], b.coarse[2], b.coarse[3] = first.Coarse, first.Coarse, second.Coarse, second.Coarse
	b.fine[0], b.fine[1], b.fine[2], b.fine[3] = first.Fine, first.Fine, second.Fine, second.Fine
}

// addScatteredPlainly defines addScattered, which adds each column of left[i], times its number in a pair, to sums[rows[i]].
func addScatteredPlainly(sums []block, rows []int32, left []block, right *pair) {
	for i := range left {
		for k := range 4 {
			sums[rows[i]].addProduct(k/2, k%2, left[i].at(k/2, k%2), right[k%2])
		}
	}
}

// addGatheredPlainly defines addGathered, which adds each left[i] times right[rows[i]] to a sum, entry by entry.
// It goes backwards, as its caller does through the factor.
func addGatheredPlainly(sum *block, rows []int32, left, right []block) {
	for i := len(left) - 1; i >= 0; i-- {
		for k := range 4 {
			sum.addProduct(k/2, k%2, left[i].at(k/2, k%2), right[rows[i]].at(k/2, k%2))
		}
	}
}

// addProductsPlainly defines addProducts, which adds left[i] times the transpose of right to sums[at[rows[i]]].
func addProductsPlainly(sums []block, at, rows []int32, left []block, right *block) {
	for i := range left {
		sum := &sums[at[rows[i]]]
		for row := range 2 {
			for column := range 2 {
				sum.addProduct(row, column, left[i].at(row, 0), right.at(column, 0))
				sum.addProduct(row, column, left[i].at(row, 1), right.at(column, 1))
			}
		}
	}
}
