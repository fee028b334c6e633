package pool

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// A Member is a party's public enrolment, signed by that party.
type Member struct {
	Party        Party        `json:"party"`
	Name         string       `json:"name,omitempty"`
	Address      string       `json:"address,omitempty"` // a replica's host:port for links
	API          string       `json:"api,omitempty"`     // the URL of a replica's public API
	Territory    Territory    `json:"territory,omitzero"`
	Names        grid.Names   `json:"names,omitzero"`          // of its equipment
	OutsideModel string       `json:"outside_model,omitempty"` // see grid.Outside
	Register     Hash         `json:"register,omitzero"`       // see RegisterOf
	OutsideLinks []LinkLoad   `json:"outside_links,omitempty"` // only with a Register
	NotBefore    uint64       `json:"not_before,omitempty"`    // likewise: see grid.Register
	Gateways     Gateways     `json:"gateways,omitzero"`
	Pledge       *Pledge      `json:"pledge,omitempty"`
	Keys         Keys         `json:"keys"`
	Standby      *StandbyKeys `json:"standby,omitempty"`
	Vault        *VaultStart  `json:"vault_from,omitempty"` // nil if the region's vault goes on from its newest entry
	Signature    Signature    `json:"signature"`
}

// A Territory is what a region answers for. The roster fixes it, so that no
// agent can publish a price or an output for what belongs to another, and the
// two ends of a tie cannot disagree on what it is. Lists are sorted by ID.
type Territory struct {
	Buses []int `json:"buses"`
	Gens  []int `json:"generators,omitempty"`
	Lines []int `json:"lines,omitempty"`
	Ties  []Tie `json:"ties,omitempty"`
	// Links are the HVDC links that end in it. Their status and limits come from the agents at both ends, like a tie's.
	Links []grid.LinkOutline `json:"links,omitempty"`
	grid.Outline
}

// A Tie is the part of a tie line that does not change between intervals. Its
// status and limit come from the agents at both ends.
type Tie struct {
	Branch    int     `json:"branch"`
	From      int     `json:"from"`
	To        int     `json:"to"`
	Neighbour int     `json:"neighbour"`
	MWPerRad  float64 `json:"mw_per_rad"`
	ShiftMW   float64 `json:"shift_mw,omitempty"`
}

// TerritoryOf is the public outline of a region. It holds no load or offer.
func TerritoryOf(r *grid.Region) Territory {
	t := Territory{Outline: r.Outline()}
	for _, b := range r.Buses {
		t.Buses = append(t.Buses, b.ID)
	}
	for _, g := range r.Gens {
		t.Gens = append(t.Gens, g.ID)
	}
	for _, l := range r.Lines {
		t.Lines = append(t.Lines, l.ID)
	}
	for _, tie := range r.Ties {
		t.Ties = append(t.Ties, outline(tie))
	}
	for _, l := range r.Links {
		t.Links = append(t.Links, l.LinkOutline)
	}
	return t
}

// RegisterOf is the digest by which an enrolment names one network model of a region. A territory cannot: it does
// not show where a line ends. It is zero for a region's first file, which has no salt to keep that from being guessed.
func RegisterOf(r *grid.Region) Hash {
	if r.Register.Edition == "" {
		return Hash{}
	}
	return r.Identity()
}

func outline(t grid.Tie) Tie { return Tie{t.ID, t.From, t.To, t.Neighbour, t.MWPerRad, t.ShiftMW} }

// HasTies reports whether these are exactly the territory's ties.
func (t *Territory) HasTies(ties []grid.Tie) bool {
	return slices.EqualFunc(t.Ties, ties, func(a Tie, b grid.Tie) bool { return a == outline(b) })
}

// HasAllOf reports whether each of these is one of the territory's ties.
func (t *Territory) HasAllOf(ties []grid.Tie) bool {
	return !slices.ContainsFunc(ties, func(other grid.Tie) bool {
		own, found := t.tie(other.ID)
		return !found || own != outline(other)
	})
}

// Equal reports whether two territories are the same.
func (t *Territory) Equal(u *Territory) bool {
	return slices.Equal(t.Buses, u.Buses) && slices.Equal(t.Gens, u.Gens) &&
		slices.Equal(t.Lines, u.Lines) && slices.Equal(t.Ties, u.Ties) && t.Outline.Equal(&u.Outline) &&
		slices.EqualFunc(t.Links, u.Links, grid.LinkOutline.Equal)
}

// HasBus reports whether the bus lies in the territory.
func (t *Territory) HasBus(bus int) bool {
	_, found := slices.BinarySearch(t.Buses, bus)
	return found
}

// Prices reports whether this region publishes the branch's shadow price: its
// own lines', and those of the ties that start in it.
func (t *Territory) Prices(branch int) bool {
	if _, found := slices.BinarySearch(t.Lines, branch); found {
		return true
	}
	tie, found := t.tie(branch)
	return found && t.HasBus(tie.From)
}

func (t *Territory) tie(branch int) (Tie, bool) {
	i, found := slices.BinarySearchFunc(t.Ties, branch, func(t Tie, id int) int { return t.Branch - id })
	if !found {
		return Tie{}, false
	}
	return t.Ties[i], true
}

// Enrol fills in m's keys from secret and signs it, for the pool of this name. If m.Standby is not nil, it fills in those keys too.
func Enrol(poolName string, m Member, secret *Secret) *Member {
	return EnrolFrom(poolName, m, secret, nil) // m may be a copy of an enrolment that named an entry
}

// EnrolFrom is Enrol for an agent's new keys, which may name the entry that its vault goes on from.
func EnrolFrom(poolName string, m Member, secret *Secret, start *VaultStart) *Member {
	m.Keys, m.Vault = secret.public(poolName, m.Party), start
	if m.Standby != nil {
		m.Standby = secret.standbyKeys(poolName, m.Party.ID)
	}
	m.Signature = secret.Sign(m.digest())
	return &m
}

// Verify checks an enrolment's keys, their proofs and its signature.
func (m *Member) Verify(poolName string) error {
	if err := cmp.Or(m.Keys.verify(poolName, m.Party), m.verifyStandby(poolName)); err != nil {
		return fmt.Errorf("%s: %w", m.Party, err)
	}
	if !m.Keys.Message.Verify(m.digest(), m.Signature) {
		return fmt.Errorf("%s: its enrolment was changed after it was signed", m.Party)
	}
	return nil
}

func (m *Member) checkShape() error {
	t := &m.Territory
	if m.Party.IsStandby() {
		return errors.New("a standby is enrolled by its region's agent")
	}
	if err := cmp.Or(m.checkOwnGateways(), m.checkOutsideLinks()); err != nil {
		return err
	}
	if m.NotBefore != 0 && m.Register.IsZero() { // its signature would not cover that
		return errors.New("only an enrolment with a register can have not_before")
	}
	if m.Party.IsReplica() {
		if m.Address == "" || !t.Equal(&Territory{}) || m.OutsideModel != "" || !m.Register.IsZero() {
			return errors.New("a replica needs an address, and has no territory")
		}
		return m.checkNames()
	}
	if err := m.checkRanges(); err != nil {
		return err
	}
	if len(t.Buses) == 0 {
		return errors.New("its region has no bus")
	}
	if len(t.GenBuses) != len(t.Gens) || slices.ContainsFunc(t.GenBuses, func(bus int) bool { return !t.HasBus(bus) }) {
		return errors.New("each of its generators must be at one of its buses")
	}
	branches := make([]int, len(t.Ties))
	for i, tie := range t.Ties {
		branches[i] = tie.Branch
		if t.HasBus(tie.From) == t.HasBus(tie.To) || tie.Neighbour == m.Party.ID {
			return fmt.Errorf("tie %d must have exactly one end in the region", tie.Branch)
		}
	}
	for _, ids := range [][]int{t.Buses, t.Gens, t.Lines, branches} {
		for i := 1; i < len(ids); i++ {
			if ids[i] <= ids[i-1] {
				return errors.New("its territory must be listed in rising order")
			}
		}
	}
	return cmp.Or(m.checkLinks(), m.checkNames())
}

// checkRanges holds an agent's enrolment to what a region's file may state. Messages have no room for
// more, so a party that adopted such a roster could never tell the others of it.
func (m *Member) checkRanges() error {
	t := &m.Territory
	numbers := slices.Concat([]int{m.Party.ID}, t.Buses, t.Gens, t.Lines)
	for _, tie := range t.Ties {
		numbers = append(numbers, tie.Branch, tie.From, tie.To, tie.Neighbour)
		if math.Abs(tie.MWPerRad) > grid.BreakerMWPerRad || math.Abs(tie.ShiftMW) > 2*math.Pi*grid.BreakerMWPerRad {
			return fmt.Errorf("tie %d has a susceptance or a phase shift that no branch can have", tie.Branch)
		}
	}
	if slices.Min(numbers) < 1 || slices.Max(numbers) > grid.MaxID {
		return fmt.Errorf("the numbers of regions and equipment must be from 1 to %d", grid.MaxID)
	}
	return nil
}

func (m *Member) digest() Hash { return Digest("member", Fields(m.codeSigned)) }

func (m *Member) codeSigned(c *wire.Coder) {
	m.Party.Code(c)
	codeText(c, &m.Name)
	codeText(c, &m.Address)
	codeText(c, &m.API)
	for _, ids := range []*[]int{&m.Territory.Buses, &m.Territory.Gens, &m.Territory.Lines} {
		wire.Each(c, ids, maxEquipment, wire.Uint[int])
	}
	wire.List(c, &m.Territory.Ties, maxEquipment)
	wire.Each(c, &m.Territory.GenBuses, maxEquipment, wire.Uint[int])
	hasVault, hasLinks, hasGateways := m.Vault != nil, len(m.Territory.Links) > 0, len(m.Gateways.Loads) > 0
	hasPledge, hasRegister, hasStandby := m.Pledge != nil, !m.Register.IsZero(), m.Standby != nil
	c.Flags(&m.Territory.Capacitors, &hasVault, &hasLinks, &hasGateways, &hasPledge, &hasRegister, &hasStandby)
	if hasVault {
		wire.Ref(c, &m.Vault)
	}
	if hasLinks {
		wire.Each(c, &m.Territory.Links, grid.MaxLinks, model.CodeLinkOutline)
		if len(m.Territory.Links) == 0 {
			c.Fail("an empty list of links is not left out")
		}
	}
	if hasGateways {
		m.Gateways.Code(c)
	}
	if hasPledge {
		wire.Ref(c, &m.Pledge)
	}
	if hasRegister {
		m.Register.Code(c)
		wire.List(c, &m.OutsideLinks, grid.MaxInterchange)
		wire.Uint(c, &m.NotBefore)
		if m.Register.IsZero() {
			c.Fail("an empty digest of the register is not left out")
		}
	}
	if hasStandby {
		wire.Ref(c, &m.Standby)
	}
	if c.BoolAndMore(&m.Territory.Shifters, m.OutsideModel != "") {
		codeText(c, &m.OutsideModel)
		if m.OutsideModel == "" {
			c.Fail("an empty model of the outside networks is not left out")
		}
	}
	codeNames(c, &m.Names)
	m.Keys.Code(c)
}

func (m *Member) Code(c *wire.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
}

func (t *Tie) Code(c *wire.Coder) {
	for _, id := range []*int{&t.Branch, &t.From, &t.To, &t.Neighbour} {
		wire.Uint(c, id)
	}
	c.Float(&t.MWPerRad)
	c.Float(&t.ShiftMW)
}
