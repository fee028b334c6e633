package operator

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// statedInputs are grid.Inputs in which a missing field can be told from a 0.
type statedInputs struct {
	Loads []struct {
		Bus *grid.Reference
		MW  *float64
	}
	Offers []struct {
		Gen                *grid.Reference
		PMin, PMax, C2, C1 *float64
		Status             *bool
	}
	Curves []struct {
		Gen    *grid.Reference
		Points []statedPoint
	}
	Ramps []struct {
		Gen      *grid.Reference
		Up, Down *float64
	}
	Telemetry []struct {
		Gen *grid.Reference
		MW  *float64
	}
	Outages []struct {
		Branch *grid.Reference
		Status *bool
	}
	Ratings []struct {
		Branch *grid.Reference
		RateA  *float64 `json:"rate_a"`
		RateC  *float64 `json:"rate_c"`
	}
	Interfaces []struct {
		Interface *int
		MinMW     *grid.Bound `json:"min_mw"`
		MaxMW     *grid.Bound `json:"max_mw"`
	}
	Interchange []struct {
		Network  *int
		ExportMW *float64 `json:"export_mw"`
	}
}

type statedPoint struct{ MW, Price *float64 }

// decodeInputs is strict, because a misspelt or missing field would otherwise
// read as a load of 0 MW, a free offer or a line out of service.
func decodeInputs(body io.Reader, names *grid.Directory) (grid.Inputs, error) {
	text, err := io.ReadAll(body)
	if err != nil {
		return grid.Inputs{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	var stated *statedInputs
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	err = d.Decode(&stated)
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && e.Field != "" {
		err = fmt.Errorf("%s cannot be the %s given here", strings.ToLower(e.Field), e.Value)
	}
	if err != nil {
		return grid.Inputs{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if _, err := d.Token(); err != io.EOF || stated == nil {
		return grid.Inputs{}, fmt.Errorf("%w: the body must be one JSON object", ErrInvalid)
	}
	if name := repeatedField(text); name != "" {
		return grid.Inputs{}, fmt.Errorf("%w: one object has the field %.40q twice", ErrInvalid, name)
	}
	if hasNull(text) {
		return grid.Inputs{}, fmt.Errorf("%w: no value may be null; write [] for an empty list, and leave out what is not to change", ErrInvalid)
	}
	return stated.complete(names)
}

// hasNull reports whether valid JSON has a null. Writers put that for an empty list or for NaN, and it would read as "no change".
func hasNull(text []byte) bool {
	if !bytes.Contains(text, []byte("null")) {
		return false
	}
	for d := json.NewDecoder(bytes.NewReader(text)); ; {
		if t, err := d.Token(); t == nil {
			return err == nil
		}
	}
}

// repeatedField returns a name that some object of valid JSON has twice, or "". Package json
// would keep the last of the two values, and takes capitals for small letters.
func repeatedField(text []byte) string {
	var names [][]byte // of the objects that are open
	var starts []int   // where each object's begin among those
	var last []byte    // the last string
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			start := i
			for i++; text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
			last = text[start+1 : i]
			if bytes.ContainsRune(last, '\\') {
				var unescaped string
				_ = json.Unmarshal(text[start:i+1], &unescaped) // it is valid
				last = []byte(unescaped)
			}
		case '{':
			starts = append(starts, len(names))
		case '}':
			names, starts = names[:starts[len(starts)-1]], starts[:len(starts)-1]
		case ':':
			if slices.ContainsFunc(names[starts[len(starts)-1]:], func(name []byte) bool { return bytes.EqualFold(name, last) }) {
				return string(last)
			}
			names = append(names, last)
		}
	}
	return ""
}

// emptyAs returns an empty list if a request has the list, and nil if it does not.
func emptyAs[T, S any](stated []S) []T {
	if stated == nil {
		return nil
	}
	return make([]T, 0, len(stated))
}

func (s *statedInputs) complete(names *grid.Directory) (in grid.Inputs, err error) {
	lacks := func(list string, i int, fields string) (grid.Inputs, error) {
		return grid.Inputs{}, fmt.Errorf("%w: %s[%d] needs %s", ErrInvalid, list, i, fields)
	}
	// number keeps the first name that it cannot find, for the end.
	var unknown error
	number := func(list string, i int, index grid.Index, stated *grid.Reference) int {
		id, err := index.Resolve(*stated)
		if err != nil && unknown == nil {
			unknown = fmt.Errorf("%w: %s[%d]: %w", ErrInvalid, list, i, err)
		}
		return id
	}
	in = grid.Inputs{
		Loads: emptyAs[grid.Load](s.Loads), Offers: emptyAs[grid.Offer](s.Offers), Curves: emptyAs[grid.OfferCurve](s.Curves),
		Ramps: emptyAs[grid.Ramp](s.Ramps), Telemetry: emptyAs[grid.Telemetry](s.Telemetry), Outages: emptyAs[grid.Outage](s.Outages),
		Ratings: emptyAs[grid.Rating](s.Ratings), Interfaces: emptyAs[grid.InterfaceLimit](s.Interfaces),
		Interchange: emptyAs[grid.Interchange](s.Interchange),
	}
	for i, l := range s.Loads {
		if l.Bus == nil || l.MW == nil {
			return lacks("loads", i, "bus and mw")
		}
		in.Loads = append(in.Loads, grid.Load{Bus: number("loads", i, names.Bus, l.Bus), MW: *l.MW})
	}
	for i, o := range s.Offers {
		if o.Gen == nil || (o.PMin == nil) != (o.PMax == nil) || (o.C2 == nil) != (o.C1 == nil) {
			return lacks("offers", i, "gen, both pmin and pmax or neither, and both c2 and c1 or neither")
		}
		if o.PMin == nil && o.C2 == nil && o.Status == nil {
			return lacks("offers", i, "limits, a cost or a status")
		}
		offer := grid.Offer{Gen: number("offers", i, names.Gen, o.Gen), InService: o.Status}
		if o.PMin != nil {
			offer.Limits = &grid.Limits{MinMW: *o.PMin, MaxMW: *o.PMax}
		}
		if o.C2 != nil {
			offer.Polynomial = &grid.Polynomial{C2: *o.C2, C1: *o.C1}
		}
		in.Offers = append(in.Offers, offer)
	}
	for i, c := range s.Curves {
		if c.Gen == nil || slices.ContainsFunc(c.Points, func(p statedPoint) bool { return p.MW == nil || p.Price == nil }) {
			return lacks("curves", i, "gen, and points that each have mw and price")
		}
		curve := grid.OfferCurve{Gen: number("curves", i, names.Gen, c.Gen)}
		for _, p := range c.Points {
			curve.Points = append(curve.Points, grid.Point{MW: *p.MW, Price: *p.Price})
		}
		in.Curves = append(in.Curves, curve)
	}
	for i, r := range s.Ramps {
		if r.Gen == nil || r.Up == nil || r.Down == nil {
			return lacks("ramps", i, "gen, up and down")
		}
		in.Ramps = append(in.Ramps, grid.Ramp{Gen: number("ramps", i, names.Gen, r.Gen), Up: *r.Up, Down: *r.Down})
	}
	for i, t := range s.Telemetry {
		if t.Gen == nil || t.MW == nil {
			return lacks("telemetry", i, "gen and mw")
		}
		in.Telemetry = append(in.Telemetry, grid.Telemetry{Gen: number("telemetry", i, names.Gen, t.Gen), MW: *t.MW})
	}
	for i, o := range s.Outages {
		if o.Branch == nil || o.Status == nil {
			return lacks("outages", i, "branch and status")
		}
		in.Outages = append(in.Outages, grid.Outage{Branch: number("outages", i, names.Branch, o.Branch), InService: *o.Status})
	}
	for i, r := range s.Ratings {
		if r.Branch == nil || r.RateA == nil && r.RateC == nil {
			return lacks("ratings", i, "branch, and rate_a or rate_c")
		}
		in.Ratings = append(in.Ratings, grid.Rating{Branch: number("ratings", i, names.Branch, r.Branch), RateA: r.RateA, RateC: r.RateC})
	}
	for i, l := range s.Interfaces {
		if l.Interface == nil || l.MinMW == nil && l.MaxMW == nil {
			return lacks("interfaces", i, "interface, and min_mw or max_mw")
		}
		in.Interfaces = append(in.Interfaces, grid.InterfaceLimit{Interface: *l.Interface, MinMW: l.MinMW, MaxMW: l.MaxMW})
	}
	for i, x := range s.Interchange {
		if x.Network == nil || x.ExportMW == nil {
			return lacks("interchange", i, "network and export_mw")
		}
		in.Interchange = append(in.Interchange, grid.Interchange{Network: *x.Network, ExportMW: *x.ExportMW})
	}
	if unknown != nil {
		return grid.Inputs{}, unknown
	}
	return in, nil
}
