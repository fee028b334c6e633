package grid

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
)

// A Kind of equipment has numbers of its own.
type Kind int

// The kinds that a register lists. Lines and ties are both branches.
const (
	BusKind Kind = iota
	GenKind
	BranchKind
	LinkKind
)

// Kinds lists them all.
var Kinds = [...]Kind{BusKind, GenKind, BranchKind, LinkKind}

func (k Kind) String() string { return [...]string{"bus", "generator", "branch", "link"}[k] }

// A Register is what a region's file remembers of its equipment from one network model to the next.
//
// A number stands for one piece of equipment for good, and a branch or a link keeps its first direction.
// So nothing that holds a number need ever ask what it meant. Only package register writes a Register.
// A piece has an Entry only if there is more to say than the file's lists and names do, so a first file needs none.
type Register struct {
	// Edition is random, and tells this model from every other. It also salts the digest in the enrolment.
	Edition string `json:"edition,omitempty"`
	// Serial is higher than that of any file which the region had when this one was made.
	Serial int `json:"serial,omitempty"`
	// Pool is the name of the pool whose intervals InputsFrom counts.
	Pool string `json:"pool,omitempty"`
	// NotBefore is set if some of the file's InputsFrom were still to come when it was made. It is the latest of those.
	// The enrolment has it too, so that no amendment brings the file into force sooner.
	NotBefore uint64 `json:"not_before,omitempty"`
	// Follows is the SHA-256, in hex, of the region.json that this file was compared with.
	// If that has been edited since, nobody has checked that the edit lasts.
	Follows string `json:"follows,omitempty"`
	// FeedsUse is set once a case has numbered some equipment otherwise than the register does.
	FeedsUse FeedsUse `json:"feeds_use,omitempty"`

	Buses    Entries `json:"buses,omitempty"`
	Gens     Entries `json:"generators,omitempty"`
	Branches Entries `json:"branches,omitempty"`
	Links    Entries `json:"links,omitempty"`
	// FarBuses are those neighbours' buses, at the ends of ties and links, that the last case numbered otherwise.
	FarBuses Entries `json:"far_buses,omitempty"`
}

// FeedsUse says how an operator's control systems point to equipment.
type FeedsUse string

const (
	// FeedsUseNumbers says that they keep to the register's numbers, whatever rows a case has.
	FeedsUseNumbers FeedsUse = "numbers"
	// FeedsUseKeys says that they give names. A bare number of a generator or a branch may then be the row
	// of a newer case, so a new input must not have one.
	FeedsUseKeys FeedsUse = "keys"
)

// Entries are those of one kind, ascending by ID.
type Entries []Entry

// An Entry is the register's record of one piece of equipment.
type Entry struct {
	ID int `json:"id"`
	// Keys are the names that it has had, oldest first, but for the one in the file's Names. Inputs may use any.
	Keys []string `json:"keys,omitempty"`
	// Yields are the forms of its name or its keys that find another piece of equipment: see NameForms.
	Yields []string `json:"yields,omitempty"`
	// MRID is the lasting identifier that its owner's model gives it, if any. Inputs may use that too.
	MRID string `json:"mrid,omitempty"`
	// InputsFrom is the first interval whose inputs count for it. Earlier ones date from before it came back.
	InputsFrom uint64 `json:"inputs_from,omitempty"`
	// Added marks a bus that a later model has brought. In a region that is fed its loads, it has none until it is
	// given one: the file's figure may be part of what the feed still sends for the bus that it was split from.
	Added bool `json:"added,omitempty"`
	// Transferred marks what has come from another region. Its inputs stayed there, so the file's figures may be stale.
	Transferred bool `json:"transferred,omitempty"`
	// Stays marks what a waiting file was to take away, and this one keeps with its inputs. If it goes after all, because
	// this file comes too late, its agent counts none from before its return.
	Stays bool `json:"stays,omitempty"`
	// InCase is its number in the last case, if that was not its ID. It serves only to match the next case.
	InCase int `json:"in_case,omitempty"`
	// Retired is set while the file does not list it.
	Retired *Retired `json:"retired,omitempty"`
}

// Retired is how a piece of equipment was last listed, so that it is known if it comes back.
type Retired struct {
	At      []int  `json:"at,omitempty"` // a generator's bus, or the From and To of a branch or a link
	Figures string `json:"figures,omitempty"`
	// Key is its name under the register's numbers of buses, which a case's may since have parted from.
	Key string `json:"key,omitempty"`
	// CalledOff says that it was only in a file that was undone while it waited. So its inputs are still waiting for it.
	CalledOff bool `json:"called_off,omitempty"`
}

func (e Entry) number() int { return e.ID }

// Of returns the entries of one kind.
func (g *Register) Of(k Kind) *Entries {
	return [...]*Entries{&g.Buses, &g.Gens, &g.Branches, &g.Links}[k]
}

// Entry returns a piece's record. That is blank, but for its ID, if the register has none.
func (g *Register) Entry(k Kind, id int) Entry {
	return *cmp.Or(find(*g.Of(k), id), &Entry{ID: id})
}

// MoveTo is for a file that a new folder enrols. Another pool counts its intervals from 1, and has had no inputs.
func (g *Register) MoveTo(pool string) {
	if g.Pool == "" || g.Pool == pool {
		return
	}
	g.Pool, g.NotBefore = pool, 0
	for _, k := range Kinds {
		entries := *g.Of(k)
		for i := range entries {
			entries[i].InputsFrom, entries[i].Transferred = 0, false
		}
	}
}

// Of returns the names of one kind. Links have none.
func (n *Names) Of(k Kind) *NameList {
	return [...]*NameList{&n.Buses, &n.Gens, &n.Branches, new(NameList)}[k]
}

// Has reports whether the region lists a piece of equipment.
func (r *Region) Has(k Kind, id int) bool {
	switch k {
	case BusKind:
		return r.hasBus(id)
	case GenKind:
		return find(r.Gens, id) != nil
	case BranchKind:
		return r.HasBranch(id)
	}
	return r.InputLink(id) != nil
}

// Counts reports whether an input for a piece of equipment, which holds from an interval, counts under this file.
func (r *Region) Counts(k Kind, id int, interval uint64) bool {
	return r.Has(k, id) && interval >= r.Register.Entry(k, id).InputsFrom
}

// IsRetired reports whether the region has had a piece of equipment that it no longer lists.
func (r *Region) IsRetired(k Kind, id int) bool { return r.Register.Entry(k, id).Retired != nil }

// NameOf returns the name of a piece of equipment, or the last that a retired one had, or "".
func (r *Region) NameOf(k Kind, id int) string {
	name, e := r.Names.Of(k).Of(id), r.Register.Entry(k, id)
	if name == "" && len(e.Keys) > 0 {
		return e.Keys[len(e.Keys)-1]
	}
	return name
}

// Label is how a message speaks of a piece of equipment, as in: generator 5 “Harbour”.
func (r *Region) Label(k Kind, id int) string {
	if name := r.NameOf(k, id); name != "" {
		return fmt.Sprintf("%s %d “%s”", k, id, name)
	}
	return fmt.Sprint(k, " ", id)
}

// Directory finds equipment, retired or not, by any key that it has had.
func (r *Region) Directory() *Directory {
	return &Directory{r.Index(BusKind), r.Index(GenKind), r.Index(BranchKind)}
}

// Index is the part of the Directory for one kind.
func (r *Region) Index(k Kind) Index {
	keys := slices.Clone(*r.Names.Of(k))
	for _, e := range *r.Register.Of(k) {
		for _, key := range append([]string{e.MRID}, e.Keys...) {
			keys = append(keys, Name{e.ID, key})
		}
	}
	keys.Sort()
	x := keys.index(k.String())
	for _, e := range *r.Register.Of(k) {
		for _, form := range e.Yields {
			x.numbers[form] = slices.DeleteFunc(x.numbers[form], func(id int) bool { return id == e.ID })
		}
	}
	return x
}

// A Place says where a piece of equipment is: a bus nowhere, a generator at one bus, and the rest from one to another.
type Place struct {
	ID int
	At [2]int
}

// Places lists the equipment of one kind, ascending.
func (r *Region) Places(k Kind) (all []Place) {
	switch k {
	case BusKind:
		for _, b := range r.Buses {
			all = append(all, Place{ID: b.ID})
		}
	case GenKind:
		for _, g := range r.Gens {
			all = append(all, Place{g.ID, [2]int{g.Bus}})
		}
	case BranchKind:
		r.eachBranch(func(b *Branch) { all = append(all, Place{b.ID, [2]int{b.From, b.To}}) })
	case LinkKind:
		for _, l := range r.Links {
			all = append(all, Place{l.ID, l.Buses()})
		}
		for _, l := range r.OutsideLinks {
			all = append(all, Place{l.ID, l.Buses()})
		}
	}
	slices.SortFunc(all, func(a, b Place) int { return a.ID - b.ID })
	return all
}

// ForOutside lists, ascending, the equipment of one kind that stands for the networks outside the pool in any of some files.
func ForOutside(k Kind, files ...*Region) (ids []int) {
	for _, r := range files {
		gateways := r.Gateways()
		for _, listed := range r.Places(k) {
			if k == BusKind && gateways[listed.ID] || k != BusKind && IsEquivalent(listed.ID) {
				ids = append(ids, listed.ID)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Identity is a digest of what the file's numbers stand for: its equipment, the places and keys of that, and its
// register. Two files with the same one differ only in their figures, which an operator may edit.
func (r *Region) Identity() [sha256.Size]byte {
	register := r.Register
	register.Follows = ""
	parts := []any{"tieline register 1", r.ID, register, r.Names}
	for _, k := range Kinds {
		parts = append(parts, r.Places(k))
	}
	text, _ := json.Marshal(parts) // it has only whole numbers and text
	return sha256.Sum256(text)
}

// CheckRegister sees that a valid region's register is in order, and agrees with its lists.
func (r *Region) CheckRegister() error {
	if use := r.Register.FeedsUse; use != "" && use != FeedsUseNumbers && use != FeedsUseKeys {
		return fmt.Errorf("the register's feeds_use is %.20q, but must be %q or %q", use, FeedsUseNumbers, FeedsUseKeys)
	}
	for _, k := range Kinds {
		err := checkList(k.String(), *r.Register.Of(k), func(e Entry) error {
			if e.Retired != nil && r.Has(k, e.ID) {
				return fmt.Errorf("%s %d is listed, but has been retired: bring it back with 'tieline pool recut'", k, e.ID)
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("the register: %w", err)
		}
	}
	return nil
}
