package past

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/past/coding"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A StandIn is the encoding of one that a dispatch of format 3 or 4 names. A region that is absent at the switch is held
// at it: the first dispatch after the switch refits it, and names the result, which is a stand-in of today's.
type StandIn []byte

// Digest is the name that the dispatch has for it.
func (s StandIn) Digest() pool.Hash {
	return pool.Digest("stand-in", pool.Fields(func(c *wire.Coder) { c.Fixed(s) }))
}

// Read returns its figures. The caller must have compared its digest.
func (s StandIn) Read() (*model.Frozen, error) {
	f := new(model.Frozen)
	return f, wire.DecodeOwn(s, pool.Fields(func(c *wire.Coder) { coding.ReadStandIn(c, f) }))
}

// Code implements wire.Value.
func (s *StandIn) Code(c *wire.Coder) { c.Bytes((*[]byte)(s)) }

// These begin the keys under which a replica of format 3 or 4 stored its stand-ins.
const (
	StandInPrefix    = "stand-in/"   // and a digest, a slash and the digest of its equivalent
	EquivalentPrefix = "equivalent/" // and a digest
	LinesPrefix      = "lines/"      // likewise
)

// StoredStandIns returns those in such a replica's store. It passes over any that is damaged, since a peer can lend it.
func StoredStandIns(stored map[string][]byte) (all []StandIn) {
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		if !strings.HasPrefix(key, StandInPrefix) {
			continue
		}
		s, err := restore(stored, stored[key])
		if err == nil && strings.HasPrefix(key, StandInPrefix+s.Digest().String()) {
			all = append(all, s)
		}
	}
	return all
}

// restore gives a stored stand-in back its network, if that was kept under keys of its own.
func restore(stored map[string][]byte, entry []byte) (StandIn, error) {
	var equivalent, lines pool.Hash
	var rest, beforeLinks, ties, wiring []byte
	err := wire.DecodeOwn(entry, pool.Fields(func(c *wire.Coder) {
		equivalent.Code(c)
		rest = captureRest(c)
	}))
	if err != nil || equivalent.IsZero() {
		return rest, err
	}
	errEquivalent := wire.DecodeOwn(stored[EquivalentPrefix+equivalent.String()], pool.Fields(func(c *wire.Coder) {
		beforeLinks = capture(c, boundaryBuses)
		links(c)
		ties = capture(c, list(tie))
		lines.Code(c)
	}))
	errLines := wire.DecodeOwn(stored[LinesPrefix+lines.String()], pool.Fields(func(c *wire.Coder) {
		integer(c)              // the region
		wiring = captureRest(c) // which begins with 1, as the flags of a stand-in from a report do
	}))
	noLinks := []byte{0}
	return slices.Concat(beforeLinks, noLinks, ties, wiring, rest), cmp.Or(errEquivalent, errLines)
}
