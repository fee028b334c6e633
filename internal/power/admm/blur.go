package admm

import "math"

// A report sums its generators' supply lines, but a replica that knows the region's
// network can often take the sum apart, and a line's slope and intercept both follow
// from the offer. So in plain rounds a generator does not work from its offer at all,
// but from the middle of a cell of prices that holds it. The cell's width is its blur.
//
// The cells are fixed, and each narrower one lies within a wider one. So whatever a
// report says, and however many are averaged or compared, it tells no more of the offer
// than the narrowest cell that has been used. That takes no secret and no randomness.
//
// A generator whose price is well outside its cell belongs at the same limit whatever
// its offer is. Only one whose price comes near has to sharpen its offer, and only as
// fast as the pool converges. A marginal one ends with no blur.
const (
	widestBlur    = 1.0 // $/MWh
	blurStep      = 4
	narrowestBlur = 1.0 / 16
	// A price is near if it is within this many widths of the cell's middle. Anything over
	// a half is correct. Sharpening a little early saves rounds.
	nearBlurs = 1.5
)

// blurred returns the unit with its offer curve moved to the middle of its cell. Each
// generator's cells start elsewhere, so that the errors neither add up nor make ties.
func (u unit) blurred(blur float64) *unit {
	if blur > 0 {
		_, start := math.Modf(float64(u.ID) * math.Phi)
		u.C1 = start + (math.Floor((u.C1-start)/blur)+0.5)*blur
	}
	return &u
}

// near reports whether a price is near the offer curve, as far as its cell tells.
func (u *unit) near(price, blur float64) bool {
	seen := u.blurred(blur)
	return price >= seen.offer(u.MinMW)-nearBlurs*blur && price <= seen.offer(u.MaxMW)+nearBlurs*blur
}

// sharpen narrows a blur until the price is no longer near, or it is no more than enough.
func (u *unit) sharpen(blur, price, enough float64) float64 {
	for blur > enough && u.near(price, blur) {
		if blur /= blurStep; blur < narrowestBlur {
			return 0
		}
	}
	return blur
}
