package lists

import (
	"math"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// These encode the entries of the lists. Vaults keep them for years, so an encoding may never change its meaning.

func codeLoad(c *wire.Coder, l *grid.Load) {
	wire.Uint(c, &l.Bus)
	c.Float(&l.MW)
}

func codeOffer(c *wire.Coder, o *grid.Offer) {
	wire.Uint(c, &o.Gen)
	optional(c, &o.Limits, func(l *grid.Limits) {
		c.Float(&l.MinMW)
		c.Float(&l.MaxMW)
	})
	optional(c, &o.Polynomial, func(p *grid.Polynomial) {
		c.Float(&p.C2)
		c.Float(&p.C1)
	})
	optional(c, &o.InService, c.Bool)
}

func codeCurve(c *wire.Coder, curve *grid.OfferCurve) {
	wire.Uint(c, &curve.Gen)
	wire.Each(c, (*[]grid.Point)(&curve.Points), grid.MaxCurvePoints, func(c *wire.Coder, p *grid.Point) {
		c.Float(&p.MW)
		c.Float(&p.Price)
	})
}

func codeRamp(c *wire.Coder, r *grid.Ramp) {
	wire.Uint(c, &r.Gen)
	c.Float(&r.Up)
	c.Float(&r.Down)
}

func codeTelemetry(c *wire.Coder, t *grid.Telemetry) {
	wire.Uint(c, &t.Gen)
	c.Float(&t.MW)
}

func codeOutage(c *wire.Coder, o *grid.Outage) {
	wire.Uint(c, &o.Branch)
	c.Bool(&o.InService)
}

func codeRating(c *wire.Coder, r *grid.Rating) {
	wire.Uint(c, &r.Branch)
	optional(c, &r.RateA, c.Float)
	optional(c, &r.RateC, c.Float)
}

func codeInterfaceLimit(c *wire.Coder, l *grid.InterfaceLimit) {
	bound := func(b *grid.Bound) { // by its bits, since it may be infinite
		bits := math.Float64bits(float64(*b))
		wire.Uint(c, &bits)
		if c.Decoding() {
			*b = grid.Bound(math.Float64frombits(bits))
		}
	}
	wire.Uint(c, &l.Interface)
	optional(c, &l.MinMW, bound)
	optional(c, &l.MaxMW, bound)
}

func codeInterchange(c *wire.Coder, x *grid.Interchange) {
	wire.Uint(c, &x.Network)
	c.Float(&x.ExportMW)
}

func codeLinkSetting(c *wire.Coder, s *grid.LinkSetting) {
	wire.Uint(c, &s.Link)
	optional(c, &s.InService, c.Bool)
	optional(c, &s.MinMW, c.Float)
	optional(c, &s.MaxMW, c.Float)
	optional(c, &s.Ramp, c.Float)
}

func codeReserveSetting(c *wire.Coder, s *grid.ReserveSetting) {
	wire.Uint(c, &s.Gen)
	wire.Uint(c, &s.Product)
	optional(c, &s.MW, c.Float)
	optional(c, &s.Price, c.Float)
}

func codeObligationSetting(c *wire.Coder, s *grid.ObligationSetting) {
	wire.Uint(c, &s.Region)
	wire.Uint(c, &s.Zone)
	wire.Uint(c, &s.Product)
	c.Float(&s.MW)
}

func codeFlow(c *wire.Coder, f *grid.Flow) {
	wire.Uint(c, &f.Branch)
	c.Float(&f.MW)
}

func codeStoreSetting(c *wire.Coder, s *grid.StoreSetting) {
	wire.Uint(c, &s.Gen)
	optional(c, &s.MinMWh, c.Float)
	optional(c, &s.MaxMWh, c.Float)
	optional(c, &s.Charge, c.Float)
	optional(c, &s.Discharge, c.Float)
}

func codeReading(c *wire.Coder, r *grid.Reading) {
	wire.Uint(c, &r.Gen)
	c.Float(&r.MWh)
}

func codeWorth(c *wire.Coder, w *grid.Worth) {
	wire.Uint(c, &w.Gen)
	wire.Each(c, &w.Points, grid.MaxStorePoints, func(c *wire.Coder, p *grid.WorthPoint) {
		c.Float(&p.MWh)
		c.Float(&p.Price)
	})
}

// optional is wire.Optional for a type that has no Code method.
func optional[T any](c *wire.Coder, v **T, code func(*T)) {
	set := *v != nil
	c.Bool(&set)
	if !set {
		return
	}
	if c.Decoding() {
		*v = new(T)
	}
	code(*v)
}
