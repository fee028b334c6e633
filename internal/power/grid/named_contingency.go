package grid

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// These bound a pool's named contingencies, the branches of one, and its name.
const (
	MaxNamed            = 1 << 14
	MaxMembers          = 32
	MaxContingencyBytes = 128
)

// A NamedContingency loses all its branches at once. They open in the order of the list: see docs/model.md.
type NamedContingency struct {
	Name     string `json:"name"`
	Branches []int  `json:"branches"`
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

// Equal reports whether two have one name, and the same branches in the same order.
func (n NamedContingency) Equal(other NamedContingency) bool {
	return n.Name == other.Name && slices.Equal(n.Branches, other.Branches)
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
	if len(n.Branches) == 0 || len(n.Branches) > MaxMembers {
		return fmt.Errorf("it must have 1 to %d branches", MaxMembers)
	}
	for i, branch := range n.Branches {
		if branch < 1 || IsEquivalent(branch) {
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
	for i, n := range list {
		if err := n.validate(); err != nil {
			return fmt.Errorf("named contingency %d: %w", i+1, err)
		}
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

// ParseNamed reads the named_contingencies of a market.json, in which a branch may go by its name. One that is listed twice counts once.
func ParseNamed(text []byte, branches Index) (list []NamedContingency, err error) {
	var stated []struct {
		Name           string
		Branches, Gens []Reference
	}
	if err := unmarshalStrictly(text, &stated); err != nil {
		return nil, fmt.Errorf(`named_contingencies must be a list of entries like {"name": "tower 7", "branches": [12, 13]}: %w`, err)
	}
	for i, s := range stated {
		if len(s.Gens) > 0 {
			return nil, fmt.Errorf("named contingency %d has gens, but the loss of a unit is not modelled", i+1)
		}
		n := NamedContingency{Name: s.Name}
		for _, branch := range s.Branches {
			id, err := branches.Resolve(branch)
			if err != nil {
				return nil, fmt.Errorf("named contingency %d: %w", i+1, err)
			}
			if !slices.Contains(n.Branches, id) {
				n.Branches = append(n.Branches, id)
			}
		}
		list = append(list, n)
	}
	return list, validateNamed(list)
}

func unmarshalStrictly(text []byte, v any) error {
	reader := json.NewDecoder(bytes.NewReader(text))
	reader.DisallowUnknownFields()
	if err := reader.Decode(v); err != nil {
		return err
	}
	if reader.More() {
		return errors.New("more follows the end")
	}
	return nil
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
func (t ThreeWindings) Contingency() NamedContingency { return NamedContingency{t.Name, t.Branches} }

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
	err := unmarshalStrictly(text, &whole)
	m.Contingencies.Named = whole.Named
	return err
}
