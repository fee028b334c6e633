package grid

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/strictjson"
)

// Bounds on a pool's map of interfaces.
const (
	MaxInterfaces        = 1 << 10
	MaxInterfaceBranches = 1 << 10 // in one interface
)

// An Interface is a signed sum of branch flows. Its branches may lie in any regions.
type Interface struct {
	ID int `json:"interface"`
	// Branches are numbered as in mpc.if.map: a negative one counts to→from, and one
	// that is listed twice counts twice.
	Branches []int `json:"branches,omitempty"`
}

// Equal reports whether two interfaces list the same branches in the same order.
func (f Interface) Equal(other Interface) bool {
	return f.ID == other.ID && slices.Equal(f.Branches, other.Branches)
}

// Within returns the part of the interface that is on some branches.
func (f Interface) Within(has func(branch int) bool) Interface {
	part := Interface{ID: f.ID}
	for _, signed := range f.Branches {
		if has(max(signed, -signed)) {
			part.Branches = append(part.Branches, signed)
		}
	}
	return part
}

// A Bound is an interface's limit in MW, or an infinity if there is none on that side.
// JSON has no such numbers, so there they are the strings "Inf" and "-Inf".
type Bound float64

// NoBound is the upper limit of an interface that has none. Its negative is the lower one.
func NoBound() Bound { return Bound(math.Inf(1)) }

// Finite reports whether b is a limit.
func (b Bound) Finite() bool { return !math.IsInf(float64(b), 0) }

// MarshalJSON implements json.Marshaler.
func (b Bound) MarshalJSON() ([]byte, error) {
	switch b {
	case NoBound():
		return json.Marshal("Inf")
	case -NoBound():
		return json.Marshal("-Inf")
	}
	return json.Marshal(float64(b))
}

// UnmarshalJSON implements json.Unmarshaler.
func (b *Bound) UnmarshalJSON(text []byte) error {
	switch string(text) {
	case `"Inf"`:
		*b = NoBound()
	case `"-Inf"`:
		*b = -NoBound()
	default:
		if json.Unmarshal(text, (*float64)(b)) != nil {
			return fmt.Errorf(`an interface's limit is %.40s, but must be a number, "-Inf" or "Inf"`, text)
		}
	}
	return nil
}

// A LimitedInterface is an interface with the limits that a case or one region gives it.
// A region's lists only the branches that have an end in that region.
type LimitedInterface struct {
	Interface
	MinMW Bound `json:"min_mw"`
	MaxMW Bound `json:"max_mw"`
}

// Unlimited returns the interface with no limit either way.
func (f Interface) Unlimited() LimitedInterface { return LimitedInterface{f, -NoBound(), NoBound()} }

// Equal reports whether two interfaces and their limits are the same.
func (f LimitedInterface) Equal(other LimitedInterface) bool {
	return f.Interface.Equal(other.Interface) && f.MinMW == other.MinMW && f.MaxMW == other.MaxMW
}

// UnmarshalJSON takes a limit that is left out to be none, since 0 is a limit here.
func (f *LimitedInterface) UnmarshalJSON(text []byte) error {
	type plain LimitedInterface
	*f = Interface{}.Unlimited()
	return strictjson.Unmarshal(text, (*plain)(f))
}

// An InterfaceLimit replaces an interface's limits. One that is nil stays as it is.
type InterfaceLimit struct {
	Interface int    `json:"interface"`
	MinMW     *Bound `json:"min_mw,omitempty"`
	MaxMW     *Bound `json:"max_mw,omitempty"`
}

// Validate checks the limits by themselves. They may yet cross one that stays as it is.
func (l InterfaceLimit) Validate() error {
	return Interface{ID: l.Interface}.Unlimited().With(l).Validate()
}

// With returns f with new limits, which it does not check.
func (f LimitedInterface) With(l InterfaceLimit) LimitedInterface {
	if l.MinMW != nil {
		f.MinMW = *l.MinMW
	}
	if l.MaxMW != nil {
		f.MaxMW = *l.MaxMW
	}
	return f
}

// Validate checks the limits and the branches' numbers, though not that those exist.
func (f LimitedInterface) Validate() error {
	var err error
	switch {
	case f.MinMW != -NoBound() && Within("min_mw", float64(f.MinMW), MaxMW) != nil:
		err = fmt.Errorf("min_mw is %g, but must be a number within ±%g, or -Inf for no limit", f.MinMW, MaxMW)
	case f.MaxMW != NoBound() && Within("max_mw", float64(f.MaxMW), MaxMW) != nil:
		err = fmt.Errorf("max_mw is %g, but must be a number within ±%g, or Inf for no limit", f.MaxMW, MaxMW)
	case f.MinMW > f.MaxMW:
		err = fmt.Errorf("min_mw %g is above max_mw %g", f.MinMW, f.MaxMW)
	case len(f.Branches) > MaxInterfaceBranches:
		err = fmt.Errorf("it has more than %d branches", MaxInterfaceBranches)
	case slices.ContainsFunc(f.Branches, func(signed int) bool { return signed == 0 || signed < -MaxID || signed > MaxID }):
		err = errors.New("its branches must be numbered from 1, with a minus sign if they count to→from")
	}
	return About("interface", f.ID, err)
}

func (f Interface) number() int { return f.ID }

func checkInterfaces[T numbered](list []T, check func(T) error) error {
	if len(list) > MaxInterfaces {
		return fmt.Errorf("there may be at most %d interfaces", MaxInterfaces)
	}
	return checkList("interface", list, check)
}

func (f Interface) Validate() error {
	if len(f.Branches) == 0 {
		return fmt.Errorf("interface %d has no branch", f.ID)
	}
	return f.Unlimited().Validate()
}

func (r *Region) checkInterface(f LimitedInterface) error {
	if len(f.Within(r.HasBranch).Branches) != len(f.Branches) {
		return fmt.Errorf("interface %d lists a branch that has no end in the region", f.ID)
	}
	return f.Validate()
}

// WithInterfaces returns a copy of r that lists its own part of a pool's map of interfaces.
// The pool decides what an interface is, and the region only its limits. So limits for an interface
// that is not on the map are dropped, and one that r has not heard of has none.
func (r *Region) WithInterfaces(all []Interface) *Region {
	next := r.Clone()
	next.Interfaces = nil
	for _, f := range all {
		own := f.Within(r.HasBranch).Unlimited()
		known := find(r.Interfaces, f.ID)
		if known != nil {
			own.MinMW, own.MaxMW = known.MinMW, known.MaxMW
		}
		if known != nil || len(own.Branches) > 0 {
			next.Interfaces = append(next.Interfaces, own)
		}
	}
	return next
}

// InterfaceMap returns the case's interfaces without their limits, as a pool's settings have them.
func (c *Case) InterfaceMap() (all []Interface) {
	for _, f := range c.Interfaces {
		all = append(all, f.Interface)
	}
	return all
}

// dealInterfaces gives each interface to the regions that have an end of one of its branches.
// If none of those takes part, the limits still apply to a sum of 0, and the first region keeps them.
func (c *Case) dealInterfaces(regions []*Region) {
	for _, f := range c.Interfaces {
		dealt := false
		for _, r := range regions {
			if own := f.Within(r.HasBranch); len(own.Branches) > 0 {
				r.Interfaces = append(r.Interfaces, LimitedInterface{own, f.MinMW, f.MaxMW})
				dealt = true
			}
		}
		if !dealt {
			regions[0].Interfaces = append(regions[0].Interfaces, LimitedInterface{Interface{ID: f.ID}, f.MinMW, f.MaxMW})
		}
	}
}
