package tables

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// A Limit is one of three things: a branch's rating, a branch's emergency rating
// for the loss of the branch Contingency or for a Named one, or an interface's limit.
type Limit struct {
	Branch      int `json:"branch,omitempty"`
	Contingency int `json:"contingency,omitempty"`
	Named       int `json:"named_contingency,omitempty"`
	Interface   int `json:"interface,omitempty"`
}

// String names a limit by numbers, to which pool.Roster.WithNames can add the names.
func (l Limit) String() string {
	switch {
	case l.Interface != 0:
		return fmt.Sprint("interface ", l.Interface)
	case l.IsPair():
		return fmt.Sprintf("branch %d, for %s", l.Branch, grid.DescribeOutage(grid.JoinOutage(l.Contingency, l.Named)))
	}
	return fmt.Sprint("branch ", l.Branch)
}

// IsPair reports whether the limit is an emergency rating.
func (l Limit) IsPair() bool { return l.Contingency != 0 || l.Named != 0 }

// LimitOf is the limit that an overload has passed.
func LimitOf(v dispatch.Violation) Limit { return Limit{v.Branch, v.Contingency, v.Named, v.Interface} }

// A Binding is a limit that has a shadow price, which is positive if a branch is full from→to
// or an interface is at its upper limit.
type Binding struct {
	Limit
	ShadowPrice float64 `json:"shadow_price"`
	// OverloadMW is paid once for a branch's emergency rating, so only one of its pairs has it.
	OverloadMW float64 `json:"overload_mw,omitempty"`
	Region     int     `json:"region"`
}

// BindingIn lists the binding limits of some parts: for each part its ratings, and then
// its pairs and interfaces. The list is never nil.
func BindingIn(parts ...dispatch.Part) []Binding {
	list := []Binding{}
	for i := range parts {
		part, overMW := &parts[i], map[int]float64{}
		for _, o := range part.Overloads {
			overMW[o.Branch] = o.MW
		}
		for _, c := range part.Outputs.Constraints {
			list = append(list, Binding{Limit{Branch: c.Branch}, c.Shadow, overMW[c.Branch], part.Region})
		}
		for _, s := range part.PricedSums() {
			lost, named := grid.SplitOutage(s.Contingency)
			list = append(list, Binding{Limit{s.Branch, lost, named, s.Interface}, s.Shadow, s.OverMW, part.Region})
		}
	}
	return list
}

// Direction says which way the limit binds.
func (b Binding) Direction() string {
	switch {
	case b.Interface != 0 && b.ShadowPrice < 0:
		return "at-minimum"
	case b.Interface != 0:
		return "at-maximum"
	case b.ShadowPrice < 0:
		return "to-from"
	}
	return "from-to"
}

// DearestFirst returns the same limits, in falling order of their shadow prices' sizes.
func DearestFirst(list []Binding) []Binding {
	return slices.SortedStableFunc(slices.Values(list), func(a, b Binding) int {
		return cmp.Compare(math.Abs(b.ShadowPrice), math.Abs(a.ShadowPrice))
	})
}

// Place says where a violation is. A held exchange is the whole region's, whichever bus it is listed at.
func Place(v dispatch.Violation) string {
	switch {
	case v.Held:
		return fmt.Sprintf("the held exchange of region %d, at bus %d", v.Region, v.Bus)
	case v.Zone != nil:
		return grid.Requirement{Zone: *v.Zone, Product: v.Product}.String()
	case v.Kind == dispatch.Overload:
		return LimitOf(v).String()
	}
	return fmt.Sprint("bus ", v.Bus)
}
