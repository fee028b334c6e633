package grid

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// MaxContingencies bounds the length of a list of contingencies. "all" has no such bound.
const MaxContingencies = 1 << 19

// Contingencies are the branches whose loss, one at a time, a dispatch must survive. The zero
// value is none. In JSON they are "all", or a list of branch numbers.
type Contingencies struct {
	All      bool
	Branches []int              // ascending, and empty if All
	Named    []NamedContingency // which are guarded against as well; JSON has them in the Market
}

// On reports whether there is any contingency.
func (c Contingencies) On() bool { return c.All || len(c.Branches)+len(c.Named) > 0 }

// IsZero lets JSON leave out an empty list.
func (c Contingencies) IsZero() bool { return !c.All && len(c.Branches) == 0 }

// Has reports whether a branch's loss is a contingency. Whether the branch is in
// service, or its loss would split an island, is for the caller to find out.
func (c Contingencies) Has(branch int) bool {
	_, listed := slices.BinarySearch(c.Branches, branch)
	return (c.All || listed) && !IsEquivalent(branch) && !IsLead(branch)
}

// HasOutage is Has for a contingency of either kind.
func (c Contingencies) HasOutage(outage int) bool {
	if _, named := SplitOutage(outage); named != 0 {
		return named <= len(c.Named)
	}
	return c.Has(outage)
}

// Equal reports whether two sets of contingencies are the same.
func (c Contingencies) Equal(other Contingencies) bool {
	sameSingles := c.All == other.All && slices.Equal(c.Branches, other.Branches)
	return sameSingles && SameNamed(c.Named, other.Named)
}

// MarshalJSON implements json.Marshaler.
func (c Contingencies) MarshalJSON() ([]byte, error) {
	if c.All {
		return json.Marshal("all")
	}
	return json.Marshal(append([]int{}, c.Branches...))
}

// UnmarshalJSON takes a list in any order. A branch that is listed twice counts once.
func (c *Contingencies) UnmarshalJSON(text []byte) error {
	return c.UnmarshalNamed(text, NameList{}.index("branch"))
}

// UnmarshalNamed is UnmarshalJSON for a list that may give branches by name.
func (c *Contingencies) UnmarshalNamed(text []byte, branches Index) error {
	if string(text) == `"all"` {
		*c = Contingencies{All: true}
		return nil
	}
	var stated []Reference
	if json.Unmarshal(text, &stated) != nil || stated == nil {
		return fmt.Errorf(`contingencies is %.40s, but must be "all" or a list of branch numbers`, text)
	}
	var list []int
	for _, branch := range stated {
		id, err := branches.Resolve(branch)
		if err != nil {
			return fmt.Errorf("contingencies: %w", err)
		}
		list = append(list, id)
	}
	slices.Sort(list)
	*c = Contingencies{Branches: append([]int(nil), slices.Compact(list)...)}
	return c.Validate()
}

func (c Contingencies) Validate() error {
	if c.All && len(c.Branches) > 0 || len(c.Branches) > MaxContingencies {
		return fmt.Errorf(`contingencies must be either "all" or a list of at most %d branches`, MaxContingencies)
	}
	last := 0
	for _, branch := range c.Branches {
		if branch <= last || branch > MaxID {
			return errors.New("contingencies must be branch numbers from 1, in rising order")
		}
		last = branch
	}
	return validateNamed(c.Named)
}
