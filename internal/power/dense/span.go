package dense

// Span sets each lane of span to the greatest of the x[at[i]] less the least. There must be some, and the caller answers for every index.
func Span(span *Lanes, x []Lanes, at []int32) {
	first := &x[at[0]]
	if hasVectors {
		vectorSpan(span, first, x, at)
		return
	}
	for lane := range span {
		low, high := first[lane], first[lane]
		for _, node := range at {
			if v := x[node][lane]; v > high {
				high = v
			} else if v < low {
				low = v
			}
		}
		span[lane] = high - low
	}
}
