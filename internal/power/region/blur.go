package region

import "tieline.dev/tieline/internal/power/model/interior"

// A report sums its generators' supply lines, but a replica that knows the region's
// network can often take the sum apart, and a line's slope and intercept both follow
// from the offer. So in ADMM rounds a generator does not work from its offer at all,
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
	blurStep      = 4
	narrowestBlur = 1.0 / 16
	// A price is near if it is within this many widths of the cell's middle. Anything over
	// a half is correct. Sharpening a little early saves rounds.
	nearBlurs = 1.5
)

// isNear reports whether a price is near the offer curve, as far as its cell tells.
func isNear(u *interior.Unit, price, blur float64) bool {
	seen := u.Blurred(blur)
	return price >= seen.Offer(u.MinMW)-nearBlurs*blur && price <= seen.Offer(u.MaxMW)+nearBlurs*blur
}

// sharpen narrows a blur until the price is no longer near, or it is no more than enough.
func sharpen(u *interior.Unit, blur, price, enough float64) float64 {
	for blur > enough && isNear(u, price, blur) {
		blur /= blurStep
		if blur < narrowestBlur {
			return 0
		}
	}
	return blur
}

// Offers crowd at $0, so a cell of $1 that holds that price all but names the offer. Sketches and aggregates therefore have
// one cell for all the generators' offers that lie wholly within CheapOffer of $0, and they hide how those rise too.
func isCheap(u *interior.Unit) bool {
	return u.Kind == interior.Generator && u.Offer(u.MinMW) > -interior.CheapOffer && u.Offer(u.MaxMW) < interior.CheapOffer
}
