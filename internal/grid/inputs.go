package grid

import (
	"encoding/json"
	"fmt"
	"slices"
)

// Inputs are what an operator hands its agent for one interval. Whatever they
// do not mention stays as it is. Of two entries for one thing, the later wins.
type Inputs struct {
	Loads   []Load   `json:"loads,omitempty"`
	Offers  []Offer  `json:"offers,omitempty"`
	Outages []Outage `json:"outages,omitempty"`
}

// A Load replaces a bus's LoadMW.
type Load struct {
	Bus int     `json:"bus"`
	MW  float64 `json:"mw"`
}

// An Offer replaces a generator's limits and cost, but for C0. It does not
// bring back a generator that is out of service.
type Offer struct {
	Gen   int     `json:"gen"`
	MinMW float64 `json:"pmin"`
	MaxMW float64 `json:"pmax"`
	C2    float64 `json:"c2"`
	C1    float64 `json:"c1"`
}

// An Outage switches a branch out of service, or back in.
type Outage struct {
	Branch    int  `json:"branch"`
	InService bool `json:"status"`
}

// UnmarshalJSON takes the status as a boolean or, as in outages.csv, as 0 or 1.
// It must be there: a misspelt field must not switch a line out.
func (o *Outage) UnmarshalJSON(text []byte) error {
	var fields struct {
		Branch int `json:"branch"`
		Status any `json:"status"`
	}
	if err := json.Unmarshal(text, &fields); err != nil {
		return err
	}
	switch fields.Status {
	case true, 1.0:
		*o = Outage{fields.Branch, true}
	case false, 0.0:
		*o = Outage{fields.Branch, false}
	default:
		return fmt.Errorf("branch %d: status must be true or 1 (in), or false or 0 (out)", fields.Branch)
	}
	return nil
}

// Validate checks the load's value, though not that its bus exists.
func (l Load) Validate() error { return Bus{ID: l.Bus, LoadMW: l.MW}.validate() }

// Validate checks the offer's values, though not that its generator exists.
func (o Offer) Validate() error {
	return Gen{ID: o.Gen, MinMW: o.MinMW, MaxMW: o.MaxMW, C2: o.C2, C1: o.C1}.validate()
}

// Clone returns a copy that shares no memory with r but its names, which never change.
func (r *Region) Clone() *Region {
	return &Region{r.ID, slices.Clone(r.Buses), slices.Clone(r.Gens), slices.Clone(r.Lines), slices.Clone(r.Ties), r.Names, r.Penalties}
}

// With returns a valid copy of r with the inputs applied, or else the reason
// why there is none. It never changes r.
func (r *Region) With(in Inputs) (*Region, error) {
	next := r.Clone()
	for _, l := range in.Loads {
		b := find(next.Buses, l.Bus)
		if b == nil {
			return nil, fmt.Errorf("region %d has no bus %d", r.ID, l.Bus)
		}
		b.LoadMW = l.MW
	}
	for _, o := range in.Offers {
		g := find(next.Gens, o.Gen)
		if g == nil {
			return nil, fmt.Errorf("region %d has no generator %d", r.ID, o.Gen)
		}
		g.MinMW, g.MaxMW, g.C2, g.C1 = o.MinMW, o.MaxMW, o.C2, o.C1
	}
	for _, o := range in.Outages {
		if b := find(next.Lines, o.Branch); b != nil {
			b.InService = o.InService
		} else if t := find(next.Ties, o.Branch); t != nil {
			t.InService = o.InService
		} else {
			return nil, fmt.Errorf("region %d has no branch %d", r.ID, o.Branch)
		}
	}
	if err := next.Validate(); err != nil {
		return nil, err
	}
	return next, nil
}

// CanSwitchIn reports why b could not be put in service, if it could not.
func (b Branch) CanSwitchIn() error {
	b.InService = true
	return b.validate()
}
