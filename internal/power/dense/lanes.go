package dense

import "math"

// Lanes has one node's numbers in many solves that go side by side. Each lane gets the bits that it would get alone.
type Lanes [32]float64

// Mix sets sum to that of each share[i] times x[at[i]], in that order. The caller answers for every index.
func Mix(sum *Lanes, x []Lanes, at []int32, share []float64) {
	if hasVectors {
		vectorMix(sum, x, at, share[:len(at)])
		return
	}
	var mixed Lanes
	for i, node := range at {
		for lane, v := range &x[node] {
			mixed[lane] += float64(share[i] * v)
		}
	}
	*sum = mixed
}

// Spread adds share[i] times v to x[at[i]], for each i. The caller answers for every index, and v must be none of those.
func Spread(v *Lanes, x []Lanes, at []int32, share []float64) {
	if hasVectors {
		vectorSpread(v, x, at, share[:len(at)])
		return
	}
	for i, node := range at {
		AddScaled(x[node][:], share[i], v[:])
	}
}

// Apart sets each lane of out to weight × (from − to) × scale, and raises that lane of sizes to its size.
// It returns the largest size in out. A NaN has no size.
func Apart(out, from, to, scale, sizes *Lanes, weight float64) (largest float64) {
	if hasVectors {
		return vectorApart(out, from, to, scale, sizes, weight)
	}
	for lane := range out {
		out[lane] = weight * (from[lane] - to[lane]) * scale[lane]
	}
	return out.Raise(sizes)
}

// Raise is the second half of Apart.
func (x *Lanes) Raise(sizes *Lanes) (largest float64) {
	for lane, v := range x {
		size := math.Abs(v)
		if size > sizes[lane] {
			sizes[lane] = size
		}
		if size > largest {
			largest = size
		}
	}
	return largest
}

// A WideEight is one node's potential in eight solves with fine parts.
type WideEight struct{ Coarse, Fine Eight }

// GatherApart adds to step each share[i] times how far x[to[i]] is above an origin. The caller answers for every index.
func GatherApart(step *Eight, origin *WideEight, x []WideEight, to []int32, share []float64) {
	if hasVectors {
		vectorGatherApart(step, origin, x, to, share[:len(to)])
		return
	}
	for i, node := range to {
		other := &x[node]
		for lane := range step {
			step[lane] += float64(share[i] * ((other.Coarse[lane] - origin.Coarse[lane]) + (other.Fine[lane] - origin.Fine[lane])))
		}
	}
}
