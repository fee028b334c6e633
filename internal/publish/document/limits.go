package document

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/strictjson"
	"tieline.dev/tieline/internal/wire"
)

// Two bytes of JSON can make the parser set aside a whole structure. These
// limits are checked first, so that a lying replica cannot exhaust a reader's
// memory that way.
const (
	// maxShown is how many of a report's numbers a proof shows in the clear.
	maxShown = 256
	// maxOtherValues covers all of a document but a dispatch's lists.
	maxOtherValues = 8192
	// maxPoolValues is several times what 4,000 regions and 80,000 buses take.
	maxPoolValues = 1 << 21
)

// maxValues is the most values that a document of this pool can hold.
func maxValues(p *pool.Pool) int {
	const perEntry, perExchange, perViolation, perRegion = 3, 4 + 3, 5, 18
	const perStatus, perLink = 2, 24
	const perPair, perOverloadedPair = 4, 6
	const perInterface = 12 // two limits and an overload
	total, perBranch := maxOtherValues+perInterface*grid.MaxInterfaces, 0
	if hasHadContingencies(p) {
		perBranch = perPair*bounds.PairsPerBranch + perOverloadedPair
	}
	lossesPerBus := lossValues(p)
	reservesPerGen, reservesPerRegion := reserveValues(p)
	count := func(members []*pool.Member) {
		for _, m := range members {
			t := &m.Territory
			total += perRegion + perEntry*(len(t.Buses)+len(t.Gens)+len(t.Lines)+len(t.Ties))
			total += perViolation*(2*len(t.Buses)+len(t.Lines)+len(t.Ties)) + perExchange*len(t.Ties)
			total += (perStatus+lossesPerBus)*len(t.Buses) + len(t.Gens) // each of which may have a price of its own
			total += perLink * len(t.Links)
			total += reservesPerGen*len(t.Gens) + reservesPerRegion
			total += perBranch * (len(t.Lines) + len(t.Ties))
		}
	}
	count(p.Founding.Members)
	for _, a := range p.Amendments {
		count(a.Enrol)
	}
	return total
}

func hasHadContingencies(p *pool.Pool) bool {
	return p.Founding.Settings.Market.Contingencies.On() || slices.ContainsFunc(p.Amendments, func(a *pool.Amendment) bool {
		return a.Settings != nil && a.Settings.Market.Contingencies.On()
	})
}

// MaxBytes is the length of the longest document of this pool, as a replica writes it.
func MaxBytes(p *pool.Pool) int {
	const bytesPerValue, besideEvidence = 26, 1 << 20
	return max(bytesPerValue*maxValues(p), base64.StdEncoding.EncodedLen(limits.ProofLimit(p.Current()).Bytes)+besideEvidence)
}

// decode reads the encoding of something signed, in the memory that a proof may take and a little to spare.
func decode(p *pool.Pool, data []byte, v wire.Value) error {
	err := wire.DecodeWithin(data, v, limits.ProofLimit(p.Current()).Memory*9/8)
	if errors.Is(err, wire.ErrNoRoom) { // a larger pool would have more room
		return fmt.Errorf("%w: %w", err, pool.ErrUnknownRoster)
	}
	return err
}

func countValues(data []byte) int { return bytes.Count(data, []byte(",")) }

func unmarshal(data []byte, v any) error {
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("it is not Tieline's JSON: %.200s", err)
	}
	return nil
}

// Parse is json.Unmarshal for what a stranger sent, which may hold no more than
// limit values. It verifies nothing.
func Parse(data []byte, limit int, v any) error {
	if countValues(data) > limit {
		return fmt.Errorf("it is not Tieline's JSON: it holds over %d values", limit)
	}
	return unmarshal(data, v)
}

// ParseToRepeat is Parse for what the reader will write out again as JSON. Go reads some values
// that it refuses to write, such as a time whose zone is 24 hours ahead, and those are turned away here.
func ParseToRepeat(data []byte, limit int, v any) error {
	if err := Parse(data, limit, v); err != nil {
		return err
	}
	_, err := json.Marshal(v)
	return err
}

// The entries of many lists are too large for a count of values to be enough, and
// no roster bounds an amendment at all. So a first pass, which keeps nothing, sees that each
// entry of each list is at least half as long in JSON as in memory, or has room for its required fields. The keys and
// signatures of a genuine one make it so.
type (
	// A weighed stands for a T in that pass. Lists are the lists inside it.
	weighed[T, Lists any] struct{}

	documentLists struct {
		Generators   []weighed[Generator, struct{}]
		Buses        []weighed[Bus, struct{}]
		Constraints  []weighed[Constraint, struct{}]
		Regions      []weighed[Region, struct{ Starts []weighed[Start, struct{}] }]
		Violations   []weighed[dispatch.Violation, struct{}]
		Exchanges    []weighed[Exchange, struct{ Ties []weighed[Tie, struct{}] }]
		Links        []weighed[Link, struct{}]
		Losses       []weighed[Lost, struct{}]
		Reserves     []weighed[Award, struct{}]
		Obligations  []weighed[Obligation, struct{}]
		Requirements []weighed[Requirement, struct{}]
		Headers      []weighed[Header, struct{}]
		Reports      []weighed[Report, struct{}]
		Certificate  struct{ Receipts []weighed[Receipt, struct{}] }
	}
	amendmentLists struct {
		Enrol    []weighed[pool.Member, memberLists]
		Consents []weighed[pool.Consent, struct{}]
	}
	memberLists struct {
		Territory struct {
			Ties  []weighed[pool.Tie, struct{}]
			Links []weighed[grid.LinkOutline, struct {
				Curve []weighed[grid.Point, struct{}]
			}]
		}
		Names struct {
			Buses, Generators, Branches []weighed[grid.Name, struct{}]
		}
	}
)

func (*weighed[T, Lists]) UnmarshalJSON(data []byte) error {
	if 2*uintptr(len(data)) < reflect.TypeFor[T]().Size() {
		if shortest, err := json.Marshal(new(T)); err != nil || len(data) < len(shortest) {
			return errors.New("an entry of a list is too short to be complete")
		}
	}
	return json.Unmarshal(data, new(Lists))
}

// unmarshalWeighed is unmarshal after that pass.
func unmarshalWeighed[Lists any](data []byte, v any) error {
	if err := unmarshal(data, new(Lists)); err != nil {
		return err
	}
	return unmarshal(data, v)
}

// ParseAmendment reads an amendment that a stranger sent. It verifies nothing.
func ParseAmendment(data []byte) (*pool.Amendment, error) {
	if err := Parse(data, maxPoolValues, new(amendmentLists)); err != nil {
		return nil, err
	}
	a := new(pool.Amendment)
	return a, strictjson.Unmarshal(data, a)
}

// ParseAmendments is ParseAmendment for a stranger's page of those that follow p.
func ParseAmendments(p *pool.Pool, data []byte) ([]*pool.Amendment, error) {
	const bytesPerValue = 20 // which leaves the smallest pool room to enrol 80,000 buses at once
	var lists struct {
		Amendments []weighed[pool.Amendment, amendmentLists]
	}
	if err := Parse(data, min(MaxBytes(p)/bytesPerValue, maxPoolValues), &lists); err != nil {
		return nil, err
	}
	var file struct{ Amendments []*pool.Amendment }
	if err := unmarshal(data, &file); err != nil {
		return nil, err
	}
	return file.Amendments, bounds.Check(p, &message.Amendments{List: file.Amendments})
}
