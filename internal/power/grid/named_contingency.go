package grid

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"tieline.dev/tieline/internal/strictjson"
)

// These bound a pool's named contingencies, the branches and generators of one, and its name.
const (
	MaxNamed            = 1 << 16
	MaxMembers          = 32
	MaxContingencyBytes = 128
	// MaxWithGens bounds the members of all those that lose a generator. No bound rules one of those out in its own region.
	MaxWithGens = 1 << 14
)

// A NamedContingency loses all its branches and generators at once. The branches open in the order of the list: see docs/model.md.
type NamedContingency struct {
	Name     string `json:"name"`
	Branches []int  `json:"branches,omitempty"`
	Gens     []int  `json:"gens,omitempty"`
}

// NamedOutage is what stands for a named contingency wherever a lost branch's number would. They are numbered from 1.
func NamedOutage(number int) int { return MaxID + number }

// MaxOutage is the largest number of a contingency of either kind.
const MaxOutage = MaxID + MaxNamed

// SplitOutage gives the branch that an outage loses, or else the number of its named contingency.
func SplitOutage(outage int) (branch, named int) {
	if outage > MaxID {
		return 0, outage - MaxID
	}
	return outage, 0
}

// JoinOutage is the inverse of SplitOutage.
func JoinOutage(branch, named int) int {
	if named != 0 {
		return NamedOutage(named)
	}
	return branch
}

// DescribeOutage completes a sentence such as "the line is overloaded after ...".
func DescribeOutage(outage int) string {
	if _, named := SplitOutage(outage); named != 0 {
		return fmt.Sprint("named contingency ", named)
	}
	return fmt.Sprint("the loss of branch ", outage)
}

// IsNamed reports whether an outage is a named contingency.
func IsNamed(outage int) bool { return outage > MaxID }

// Equal reports whether two have one name, and the same members in the same order.
func (n NamedContingency) Equal(other NamedContingency) bool {
	return n.Name == other.Name && slices.Equal(n.Branches, other.Branches) && slices.Equal(n.Gens, other.Gens)
}

// SameNamed compares two lists. Every round does so for each region, and they are nearly always the very same.
func SameNamed(a, b []NamedContingency) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.EqualFunc(a, b, NamedContingency.Equal))
}

func (n NamedContingency) validate() error {
	unprintable := func(r rune) bool { return !unicode.IsPrint(r) }
	if len(n.Name) > MaxContingencyBytes || !utf8.ValidString(n.Name) || strings.ContainsFunc(n.Name, unprintable) {
		return fmt.Errorf("its name must be printable text of at most %d bytes", MaxContingencyBytes)
	}
	if members := len(n.Branches) + len(n.Gens); members == 0 || members > MaxMembers {
		return fmt.Errorf("it must have 1 to %d branches and generators", MaxMembers)
	}
	for i, gen := range n.Gens {
		if gen < 1 || gen > MaxID || slices.Contains(n.Gens[:i], gen) {
			return fmt.Errorf("generator %d is listed twice, or is out of range", gen)
		}
	}
	for i, branch := range n.Branches {
		if branch < 1 || branch >= FirstEquivalent {
			return fmt.Errorf("%d is not the number of a real branch", branch)
		}
		if slices.Contains(n.Branches[:i], branch) {
			return fmt.Errorf("it lists branch %d twice", branch)
		}
	}
	return nil
}

func validateNamed(list []NamedContingency) error {
	if len(list) > MaxNamed {
		return fmt.Errorf("a pool may have at most %d named contingencies", MaxNamed)
	}
	withGens := 0
	for i, n := range list {
		if err := n.validate(); err != nil {
			return fmt.Errorf("named contingency %d: %w", i+1, err)
		}
		if len(n.Gens) > 0 {
			withGens += len(n.Branches) + len(n.Gens)
		}
	}
	if withGens > MaxWithGens {
		return fmt.Errorf("the named contingencies that lose a generator may have at most %d branches and generators in all", MaxWithGens)
	}
	return nil
}

// CheckNamedBranches sees that some owner, such as "the case", has every branch of some named contingencies.
func CheckNamedBranches(list []NamedContingency, owner string, has func(branch int) bool) error {
	for i, n := range list {
		for _, id := range n.Branches {
			if !has(id) {
				return fmt.Errorf("named contingency %d: %s has no branch %d", i+1, owner, id)
			}
		}
	}
	return nil
}

// CheckNamedGens is CheckNamedBranches for their generators.
func CheckNamedGens(list []NamedContingency, owner string, gens []Gen) error {
	for i, n := range list {
		for _, id := range n.Gens {
			if find(gens, id) == nil {
				return fmt.Errorf("named contingency %d: %s has no generator %d", i+1, owner, id)
			}
		}
	}
	return nil
}

// ParseNamed reads the named_contingencies of a market.json, in which a member may go by its name. One that is listed twice counts once.
func ParseNamed(text []byte, names *Directory) (list []NamedContingency, err error) {
	var stated []struct {
		Name     string      `json:"name"`
		Branches []Reference `json:"branches"`
		Gens     []Reference `json:"gens"`
	}
	if err := strictjson.Unmarshal(text, &stated); err != nil {
		return nil, fmt.Errorf(`named_contingencies must be a list of entries like {"name": "tower 7", "branches": [12, 13]}: %w`, err)
	}
	for i, s := range stated {
		branches, branchErr := resolveOnce(names.Branch, s.Branches)
		gens, genErr := resolveOnce(names.Gen, s.Gens)
		if err := cmp.Or(branchErr, genErr); err != nil {
			return nil, fmt.Errorf("named contingency %d: %w", i+1, err)
		}
		list = append(list, NamedContingency{s.Name, branches, gens})
	}
	return list, validateNamed(list)
}

func resolveOnce(index Index, stated []Reference) (ids []int, _ error) {
	for _, reference := range stated {
		id, err := index.Resolve(reference)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// WithTransformers follows some named contingencies with one for each of a case's three-winding transformers that they do not have.
func (c *Case) WithTransformers(list []NamedContingency) []NamedContingency {
	listed := map[string]bool{}
	for _, n := range list {
		listed[fmt.Sprint(slices.Sorted(slices.Values(n.Branches)))] = true
	}
	list = slices.Clip(list)
	for _, t := range c.Transformers {
		if !listed[fmt.Sprint(t.Branches)] {
			list = append(list, t.Contingency())
		}
	}
	return list
}

// Contingency is the loss of the whole transformer.
func (t ThreeWindings) Contingency() NamedContingency {
	return NamedContingency{Name: t.Name, Branches: t.Branches}
}

// plainMarket has a Market's fields and none of its methods.
type plainMarket Market

// marketJSON puts the named contingencies beside the others, as market.json has them.
type marketJSON struct {
	*plainMarket
	Named []NamedContingency `json:"named_contingencies,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (m Market) MarshalJSON() ([]byte, error) {
	return json.Marshal(marketJSON{(*plainMarket)(&m), m.Contingencies.Named})
}

// UnmarshalJSON implements json.Unmarshaler. An unknown key is an error.
func (m *Market) UnmarshalJSON(text []byte) error {
	whole := marketJSON{plainMarket: (*plainMarket)(m)}
	err := strictjson.Unmarshal(text, &whole)
	m.Contingencies.Named = whole.Named
	return err
}
