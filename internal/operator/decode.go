package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/grid"
)

// statedInputs are grid.Inputs in which a missing field can be told from a 0.
type statedInputs struct {
	Loads []struct {
		Bus *int
		MW  *float64
	}
	Offers []struct {
		Gen                *int
		PMin, PMax, C2, C1 *float64
	}
	Curves []struct {
		Gen    *int
		Points []statedPoint
	}
	Ramps []struct {
		Gen      *int
		Up, Down *float64
	}
	Telemetry []struct {
		Gen *int
		MW  *float64
	}
	Outages []struct {
		Branch *int
		Status *bool
	}
}

type statedPoint struct{ MW, Price *float64 }

// decodeInputs is strict, because a misspelt or missing field would otherwise
// read as a load of 0 MW, a free offer or a line out of service.
func decodeInputs(body io.Reader) (grid.Inputs, error) {
	var stated *statedInputs
	d := json.NewDecoder(body)
	d.DisallowUnknownFields()
	err := d.Decode(&stated)
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && e.Field != "" {
		err = fmt.Errorf("%s cannot be the %s given here", strings.ToLower(e.Field), e.Value)
	}
	if err != nil {
		return grid.Inputs{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if _, err := d.Token(); err != io.EOF || stated == nil {
		return grid.Inputs{}, fmt.Errorf("%w: the body must be one JSON object", ErrInvalid)
	}
	return stated.complete()
}

func (s *statedInputs) complete() (in grid.Inputs, err error) {
	lacks := func(list string, i int, fields string) (grid.Inputs, error) {
		return grid.Inputs{}, fmt.Errorf("%w: %s[%d] needs %s", ErrInvalid, list, i, fields)
	}
	for i, l := range s.Loads {
		if l.Bus == nil || l.MW == nil {
			return lacks("loads", i, "bus and mw")
		}
		in.Loads = append(in.Loads, grid.Load{Bus: *l.Bus, MW: *l.MW})
	}
	for i, o := range s.Offers {
		if o.Gen == nil || o.PMin == nil || o.PMax == nil || (o.C2 == nil) != (o.C1 == nil) {
			return lacks("offers", i, "gen, pmin and pmax, and both c2 and c1 or neither")
		}
		offer := grid.Offer{Gen: *o.Gen, MinMW: *o.PMin, MaxMW: *o.PMax}
		if o.C2 != nil {
			offer.Polynomial = &grid.Polynomial{C2: *o.C2, C1: *o.C1}
		}
		in.Offers = append(in.Offers, offer)
	}
	for i, c := range s.Curves {
		if c.Gen == nil || slices.ContainsFunc(c.Points, func(p statedPoint) bool { return p.MW == nil || p.Price == nil }) {
			return lacks("curves", i, "gen, and points that each have mw and price")
		}
		curve := grid.OfferCurve{Gen: *c.Gen}
		for _, p := range c.Points {
			curve.Points = append(curve.Points, grid.Point{MW: *p.MW, Price: *p.Price})
		}
		in.Curves = append(in.Curves, curve)
	}
	for i, r := range s.Ramps {
		if r.Gen == nil || r.Up == nil || r.Down == nil {
			return lacks("ramps", i, "gen, up and down")
		}
		in.Ramps = append(in.Ramps, grid.Ramp{Gen: *r.Gen, Up: *r.Up, Down: *r.Down})
	}
	for i, t := range s.Telemetry {
		if t.Gen == nil || t.MW == nil {
			return lacks("telemetry", i, "gen and mw")
		}
		in.Telemetry = append(in.Telemetry, grid.Telemetry{Gen: *t.Gen, MW: *t.MW})
	}
	for i, o := range s.Outages {
		if o.Branch == nil || o.Status == nil {
			return lacks("outages", i, "branch and status")
		}
		in.Outages = append(in.Outages, grid.Outage{Branch: *o.Branch, InService: *o.Status})
	}
	return in, nil
}
