package model

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/wire"
)

// An untilted take-back's prices show that flat offers end at equal shares, but not that those offers are equal. So by
// themselves they let no flat offer move far. A limit that an offer hardly relieves calls for just that, though.
//
// Such a take-back also has its tilted prices, which call for each far move as a plain take-back's do. They obey the
// same equations as its other prices, so the same checks serve, on a copy that has them in the others' place. They are never published.

// HasTilted reports whether a take-back, which may be nil, has tilted prices.
func (t *TakeBack) HasTilted() bool { return t != nil && len(t.Tilted) > 0 }

func (t *TakeBack) validTilted() bool {
	fits := !t.HasTilted() || t.Untilted && len(t.Tilted) == len(t.Prices) && len(t.TiltedTieShadows) == len(t.TieShadows)
	sane := dense.Within(MaxPrice, t.Tilted...) && dense.Within(MaxMultiplier, t.TiltedTieShadows...)
	return fits && sane && validFine(t.FineTilted, t.Tilted)
}

// Tilted returns that copy of valid boundary values that have tilted prices, or of their Border.
func (b Boundary) Tilted() *Boundary {
	b.Back, b.Pricing, b.Losses = b.Back.tilted(), b.Pricing.tilted(), b.Losses.tilted()
	return &b
}

// Tilted is the same for a slice.
func (s Slice) Tilted() Slice {
	s.Back, s.Pricing, s.Losses = s.Back.tilted(), s.Pricing.tilted(), s.Losses.tilted()
	return s
}

func (t *TakeBack) tilted() *TakeBack {
	return &TakeBack{Angles: t.Angles, FineAngles: t.FineAngles, Prices: t.Tilted, FinePrices: t.FineTilted, TieShadows: t.TiltedTieShadows}
}

func (p Pricing) tilted() Pricing {
	p.Sums = slices.Clone(p.Sums)
	for i, s := range p.Sums {
		if s.Back != nil {
			p.Sums[i].Back = &SumBack{Shadow: s.Back.TiltedShadow, OverMW: s.Back.OverMW, PartsMW: s.Back.PartsMW}
		}
	}
	return p
}

func (l *Losses) tilted() *Losses {
	if l == nil {
		return nil
	}
	with := *l
	with.Pieces = slices.Clone(l.Pieces)
	for i := range with.Pieces {
		p := &with.Pieces[i]
		p.BackPrice, p.Own.BackPrice, p.Below.BackPrice = p.TiltedPrice, p.Own.TiltedPrice, p.Below.TiltedPrice
	}
	return &with
}

// codeWithTilted codes a change of price and its tilted twin. While the twin is 0, it is codeMostlyZero.
func codeWithTilted(c *wire.Coder, price, tilted *float64) {
	set := [2]bool{*price != 0, *tilted != 0}
	c.Flags(&set[0], &set[1])
	for i, v := range []*float64{price, tilted} {
		if !set[i] {
			continue
		}
		c.Float(v)
		if *v == 0 {
			c.Fail("a zero is written out in full")
		}
	}
}
