package pool

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/crypto/envelope"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/wire"
)

// Power flows through a region whether or not its agent answers. So a member enrols a stand-in, at which it is
// held until it signs one. Everyone may read a roster, so that stand-in is encrypted for the replicas.
// They show its key only to the agents that audit the region, and only in an interval that rests on it.

// An EnrolledStandIn is a member's interior.Enrolled, as a founding or an amendment has it.
type EnrolledStandIn struct {
	Region    int       `json:"region"`
	Cipher    []byte    `json:"cipher"`
	KeyDigest Hash      `json:"key_digest"`
	Signature Signature `json:"signature"` // the member's, of those and its equipment
	// Sender and Keys, which has one for each replica, are added by whoever drafts the roster: see WrappedFor.
	Sender Key    `json:"sender,omitzero"`
	Keys   []Hash `json:"keys,omitempty"`
}

// MaxStandInBytes bounds a cipher text. A bus and its branches take about 60.
const MaxStandInBytes = 8 << 20

func (e *EnrolledStandIn) Code(c *wire.Coder) {
	wire.Uint(c, &e.Region)
	c.Bytes(&e.Cipher)
	e.KeyDigest.Code(c)
	e.Signature.Code(c)
	c.Fixed(e.Sender[:])
	wire.List(c, &e.Keys, MaxReplicas)
	if len(e.Cipher) > MaxStandInBytes {
		c.Fail("an enrolled stand-in takes at most %d bytes", MaxStandInBytes)
	}
}

func codeStandIns(c *wire.Coder, list *[]EnrolledStandIn) {
	wire.List(c, list, MaxAgents)
	if len(*list) == 0 {
		c.Fail("an empty list of stand-ins is not left out")
	}
}

// EnrolStandIn makes the stand-in that goes with a region's enrolment, and returns its key.
func EnrolStandIn(m *Member, data *grid.Region, secret *Secret) (*EnrolledStandIn, Hash, error) {
	plain, err := interior.Enrol(data)
	if err != nil {
		return nil, Hash{}, fmt.Errorf("region %d: %w", data.ID, err)
	}
	e, key := encryptStandIn(m, wire.Encode(plain), secret)
	return e, key, nil
}

func encryptStandIn(m *Member, text []byte, secret *Secret) (*EnrolledStandIn, Hash) {
	key := Hash(sha256.Sum256(slices.Concat([]byte("tieline/v1/key/stand-in\x00"), text, secret.Seed[:])))
	e := &EnrolledStandIn{Region: m.Party.ID, Cipher: envelope.Encrypt(key, text), KeyDigest: StandInKeyDigest(key)}
	e.Signature = secret.Sign(e.digest(m))
	return e, key
}

// StandInKeyDigest is the name that a roster has for the key of an enrolled stand-in.
func StandInKeyDigest(key Hash) Hash { return Digest("stand-in-key", &key) }

func (e *EnrolledStandIn) digest(m *Member) Hash {
	return Digest("enrolled-stand-in", Fields(func(c *wire.Coder) {
		new(m.equipment()).Code(c)
		c.Bytes(&e.Cipher)
		e.KeyDigest.Code(c)
	}))
}

// equipment is the digest that an enrolment would have with nothing but what Describe fills in.
func (m *Member) equipment() Hash {
	return (&Member{
		Party: m.Party, Territory: m.Territory, OutsideModel: m.OutsideModel, Gateways: m.Gateways,
		Register: m.Register, OutsideLinks: m.OutsideLinks,
	}).digest()
}

// SameEquipment reports whether a stand-in that was enrolled with one enrolment serves for another.
func (m *Member) SameEquipment(other *Member) bool {
	return m == other || other != nil && m.equipment() == other.equipment()
}

// WrappedFor returns e with its key wrapped for the replicas among some members, whose enrolments have been verified.
// A later enrolment of a replica replaces an earlier one.
func (e EnrolledStandIn) WrappedFor(members []*Member, key Hash) EnrolledStandIn {
	wrapped := map[Party]Hash{}
	for _, m := range members {
		if m.Party.IsReplica() {
			wrapped[m.Party], _ = envelope.Wrap(key, m.Keys.Link[:]) // Verify has checked that point
		}
	}
	e.Sender, e.Keys = envelope.Sender(key), nil
	for id := 1; id <= len(wrapped); id++ {
		e.Keys = append(e.Keys, wrapped[Replica(id)])
	}
	return e
}

// Key returns the stand-in's key, if it was wrapped for some generation of a replica's keys.
// Of a retired generation, a replica keeps only the TLS key.
func (e *EnrolledStandIn) Key(replica Party, keys Keyring, retired ...ed25519.PrivateKey) (Hash, bool) {
	links := slices.Clone(retired)
	for _, secret := range keys {
		links = append(links, secret.Link)
	}
	for _, link := range links {
		key, err := envelope.Unwrap(e.Keys[replica.ID-1], e.Sender, link)
		if err == nil && StandInKeyDigest(key) == e.KeyDigest {
			return key, true
		}
	}
	return Hash{}, false
}

// Enrolled returns the stand-in that a region has enrolled, or nil.
func (r *Roster) Enrolled(region int) *EnrolledStandIn { return r.enrolled[region] }

// DeclaresTiesOpen reports whether a region could have enrolled a stand-in, and was admitted without one. Its ties then count
// as open while it is undispatched. So it is for a member that enrolled none at the switch from format 1 or 2, whose
// stand-ins had no network. Otherwise only the laboratory makes such rosters. A member from format 3 has declared nothing.
func (r *Roster) DeclaresTiesOpen(region int) bool {
	e, couldHave := r.enrolled[region]
	return couldHave && e == nil
}

// takeStandIns finishes a new roster. before is the one that it amends, or nil. A member that enrols again
// with the same equipment and no stand-in keeps the one that it had.
func (r *Roster) takeStandIns(before *Roster, enrolled []*Member, list []EnrolledStandIn) error {
	if r.Format < 4 && len(list) > 0 {
		return fmt.Errorf("format %d has no room for enrolled stand-ins", r.Format)
	}
	r.enrolled, r.enrolledInPast = map[int]*EnrolledStandIn{}, map[int]bool{}
	for _, m := range r.Agents {
		if before != nil && !before.IsFormat1or2() && m.SameEquipment(before.Member(m.Party)) {
			if e, known := before.enrolled[m.Party.ID]; known {
				r.enrolled[m.Party.ID], r.enrolledInPast[m.Party.ID] = e, before.enrolledInPast[m.Party.ID]
			}
		} else if r.Format >= 4 {
			r.enrolled[m.Party.ID] = nil
		}
	}
	for i := range list {
		e, m := &list[i], r.Member(Agent(list[i].Region))
		if !slices.Contains(enrolled, m) || i > 0 && e.Region <= list[i-1].Region {
			return fmt.Errorf("region %d's stand-in comes without its enrolment, or is repeated or out of order", e.Region)
		}
		if len(e.Keys) != len(r.Replicas) {
			return fmt.Errorf("region %d's stand-in needs a key for each replica", e.Region)
		}
		if !m.Keys.Message.Verify(e.digest(m), e.Signature) {
			return fmt.Errorf("region %d's stand-in is not one that it signed for that enrolment", e.Region)
		}
		r.enrolled[e.Region], r.enrolledInPast[e.Region] = e, r.IsPast()
	}
	return nil
}

// An OpenedStandIn is an enrolled one, taken apart.
type OpenedStandIn struct {
	interior.Fixed
	Units map[int]interior.FixedUnit // by generator
	File  *grid.Region               // see interior.Enrolled.File
}

// OpenEnrolled decrypts the stand-in that a region has enrolled, and sees that it has just the region's own equipment.
func (r *Roster) OpenEnrolled(region int, key Hash) (*OpenedStandIn, error) {
	e, t := r.Enrolled(region), &r.Member(Agent(region)).Territory
	if StandInKeyDigest(key) != e.KeyDigest {
		return nil, errors.New("that is not the key of the enrolled stand-in")
	}
	text, err := envelope.Decrypt(key, e.Cipher)
	plain := new(interior.Enrolled)
	if err := cmp.Or(err, r.decodeEnrolled(region, text, plain)); err != nil {
		return nil, err
	}
	if err := t.checkEnrolled(region, plain); err != nil {
		return nil, err
	}
	if err := r.CheckCompensation(region, plain.Frozen.Wiring.Lines); err != nil {
		return nil, err
	}
	x, err := interior.Thaw(&plain.Frozen)
	if err != nil {
		return nil, err
	}
	x.Stated, err = plain.Stated()
	if err := cmp.Or(err, r.CheckStated(region, x.Stated)); err != nil {
		return nil, err
	}
	opened := &OpenedStandIn{Fixed: *x, Units: map[int]interior.FixedUnit{}}
	for i, u := range plain.Units {
		opened.Units[t.Gens[i]] = u
	}
	opened.File, err = plain.File(x)
	return opened, cmp.Or(err, plain.CheckStatus())
}

func (t *Territory) checkEnrolled(region int, e *interior.Enrolled) error {
	f, w := &e.Frozen, e.Frozen.Wiring
	if w == nil || f.Equivalent.Region != region || !slices.Equal(w.Buses, t.Buses) || !t.HasTies(f.Equivalent.Ties) {
		return errors.New("an enrolled stand-in must have just its region's buses and ties")
	}
	var lines []int
	for _, l := range slices.Concat(w.Lines, e.Out) {
		lines = append(lines, l.ID)
	}
	slices.Sort(lines)
	isOpen := func(l grid.Branch) bool { return !l.InService }
	if !slices.Equal(lines, t.Lines) || slices.ContainsFunc(w.Lines, isOpen) || len(w.Open) > 0 {
		return errors.New("an enrolled stand-in must have each of its region's lines once, and no other")
	}
	if has := (&grid.Region{Lines: slices.Concat(w.Lines, e.Out)}).Outline(); has.Capacitors && !t.Capacitors || has.Shifters && !t.Shifters {
		return errors.New("an enrolled stand-in has a series capacitor or a phase shifter that its enrolment does not declare")
	}
	if len(f.HVDC)+len(f.Ratings.HVDC)+len(w.Terminals)+len(f.Awards)+len(f.Ratings.Obligations)+len(f.LossesMW) > 0 {
		return errors.New("an enrolled stand-in has no links, reserves or losses")
	}
	if !wire.Equal(&f.Given, new(model.Given)) || len(f.AwardsPerH) > 0 {
		return errors.New("an enrolled stand-in has no inputs and no costs")
	}
	insane := func(u interior.FixedUnit) bool { return u.MW < 0 || u.MW > u.CapacityMW || u.CapacityMW > grid.MaxMW }
	if len(e.Units) != len(t.Gens) || slices.ContainsFunc(e.Units, insane) {
		return errors.New("an enrolled stand-in needs a sane output and capacity for each generator")
	}
	return nil
}
