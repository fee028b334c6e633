package dense

import "math"

// Largest returns the largest size among the values of all the lists.
func Largest(lists ...[]float64) (size float64) {
	for _, list := range lists {
		for _, v := range list {
			size = max(size, math.Abs(v))
		}
	}
	return size
}

// Copy copies a list as decoding would give it: nil if empty.
func Copy(list []float64) []float64 { return append([]float64(nil), list...) }

// Within reports whether no value is larger in size than bound, or NaN.
func Within(bound float64, values ...float64) bool {
	for _, v := range values {
		if !(math.Abs(v) <= bound) {
			return false
		}
	}
	return true
}

// AllWithin is Within for a list that may be long.
func AllWithin(bound float64, list []float64) bool {
	whole := len(list) / len(Eight{}) * len(Eight{})
	if !hasVectors || whole == 0 {
		return Within(bound, list...)
	}
	return vectorWithin(bound, list[:whole]) && Within(bound, list[whole:]...)
}

// SameList reports whether two lists are one in memory.
func SameList(a, b []float64) bool { return len(a) > 0 && len(a) == len(b) && &a[0] == &b[0] }
