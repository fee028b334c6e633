package grid

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// MaxCurvePoints bounds the length of a Curve.
const MaxCurvePoints = 64

// A Curve is an offer whose price is linear between its points, and flat before the first and
// after the last. Neither MW nor price ever falls along it. Two points with one MW make a step.
// A curve is never modified, so copies of a region share it.
type Curve []Point

// A Point is the price, in $/MWh, of the next MW at some output.
type Point struct {
	MW    float64 `json:"mw"`
	Price float64 `json:"price"`
}

// Validate reports the first point that is out of range, or falls. It counts from 1.
func (c Curve) Validate() error {
	if len(c) > MaxCurvePoints {
		return fmt.Errorf("the curve has %d points, but may have at most %d", len(c), MaxCurvePoints)
	}
	for i, p := range c {
		err := cmp.Or(Within("mw", p.MW, MaxMW), Within("the price", p.Price, maxC1))
		switch {
		case err != nil || i == 0:
		case p.MW < c[i-1].MW:
			err = fmt.Errorf("mw falls from %g to %g", c[i-1].MW, p.MW)
		case p.Price < c[i-1].Price:
			err = fmt.Errorf("the price falls from %g to %g", c[i-1].Price, p.Price)
		}
		if err != nil {
			return fmt.Errorf("point %d of the curve: %w", i+1, err)
		}
	}
	return nil
}

// A Piece is a stretch of a generator's range over which its offer is one straight line: at
// an output of P, the next MW costs Price + Rise (P - FromMW).
type Piece struct {
	FromMW, ToMW float64
	Price, Rise  float64
	Segment      int // of the curve; 0 is the one before its first point
}

// Pieces cuts the curve between two outputs into pieces that follow on from each other. It
// returns at least one. A stretch of less than a watt, which no dispatch could show, is
// part of the next piece.
func (c Curve) Pieces(fromMW, toMW float64) (pieces []Piece) {
	const wattMW = 1e-6
	for i := 0; ; i++ {
		endMW := toMW
		if i < len(c) && c[i].MW < toMW {
			endMW = c[i].MW
			if endMW < fromMW+wattMW {
				continue
			}
		}
		p := Piece{FromMW: fromMW, ToMW: endMW, Price: c[max(0, i-1)].Price, Segment: i}
		if i > 0 && i < len(c) && c[i].MW-c[i-1].MW >= wattMW {
			p.Rise = (c[i].Price - c[i-1].Price) / (c[i].MW - c[i-1].MW)
			p.Price += float64(p.Rise * max(0, fromMW-c[i-1].MW))
		}
		pieces, fromMW = append(pieces, p), endMW
		if endMW == toMW {
			return pieces
		}
	}
}

// CostPerH is what it costs a generator in service to produce so much. Every processor gets the same bits.
func (g *Gen) CostPerH(mw float64) float64 {
	if len(g.Curve) == 0 {
		return float64((float64(g.C2*mw)+g.C1)*mw) + g.C0
	}
	area := 0.0
	for _, p := range g.Curve.Pieces(min(0, mw), max(0, mw)) {
		area += float64((p.Price + float64(p.Rise*(p.ToMW-p.FromMW)/2)) * (p.ToMW - p.FromMW))
	}
	return g.C0 + math.Copysign(1, mw)*area
}

// Equal reports whether two generators are the same in every figure.
func (g Gen) Equal(h Gen) bool {
	return g.ID == h.ID && g.Bus == h.Bus && g.InService == h.InService && g.MinMW == h.MinMW && g.MaxMW == h.MaxMW &&
		g.C2 == h.C2 && g.C1 == h.C1 && g.C0 == h.C0 && slices.Equal(g.Curve, h.Curve) &&
		g.RampUp == h.RampUp && g.RampDown == h.RampDown && g.CapacityMW == h.CapacityMW &&
		(g.TelemetryMW == h.TelemetryMW || g.TelemetryMW != nil && h.TelemetryMW != nil && *g.TelemetryMW == *h.TelemetryMW)
}
