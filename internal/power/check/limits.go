package check

// An island's injections are added up to within SummedMW at each piece of a region, and a share of the terms'
// sizes for the order of the additions. Thousands of those together are far less than the island's relaxation.
const (
	SummedMW    = 1e-10
	summedShare = 1e-14
)

// Runaway prices.
const (
	ProvenMissMW = 1e-6 // a smaller miss could be rounding
)
