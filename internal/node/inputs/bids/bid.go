// Package bids has the record of what a region has bid. It has no lock and no state: package inputs decides what is bid.
//
//	bid.go        a bid, and its encodings
//	commitment.go how a dispatch binds the region to that, and vouch.go: what the commitment tells later runs
//	history.go    where an agent's disk has the bids of an interval long past
package bids

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Bid is every change to the region's file with which an interval opened.
type Bid struct {
	Interval uint64
	Mark
	lists.Packed
	Salting    Salting
	commitment pool.Hash // zero until it is first asked for; only for use under the store's lock
}

// A Mark is what the vault has of a bid. Most of its lists are those of the last bid, or were given for its interval.
type Mark struct {
	Dated      uint64    // the interval that its loads date from
	RegionFile pool.Hash // zero if it was made before format 3, and so has no commitment
	Tags       [lists.Count]Tag
	// Doubted says that the interval opened before the run began. The dispatch may have an earlier run's bid.
	Doubted bool
	// Lost says that the dispatch has a bid whose lists nobody has.
	Lost bool
}

// A Tag is the start of a list's digest, or empty for no list.
// It need only tell the lists of one operator apart, who gains nothing by making two of them collide.
type Tag string

const tagBytes = 12

// TagOf returns that of an encoded list, or of nil.
func TagOf(encoded []byte) Tag {
	if encoded == nil {
		return ""
	}
	digest := sha256.Sum256(encoded)
	return Tag(digest[:tagBytes])
}

// Code implements wire.Value.
func (m *Mark) Code(c *wire.Coder) {
	wire.Uint(c, &m.Dated)
	m.RegionFile.Code(c)
	codeTags := func(tags []Tag) {
		for i := range tags {
			c.String((*string)(&tags[i]), tagBytes)
		}
	}
	codeTags(m.Tags[:lists.CountBeforeStores])
	if m.listCount() == lists.Count || bytes.HasPrefix(c.Peek(), []byte{moreLists}) {
		c.Fixed([]byte{moreLists})
		codeTags(m.Tags[lists.CountBeforeStores:])
	}
	c.Bool(&m.Doubted)
	c.Bool(&m.Lost)
}

// moreLists is no bool, so a mark with no store reads as one that an older vault has.
const moreLists = 2

// listCount is how many of the lists are encoded.
func (m *Mark) listCount() int {
	if slices.ContainsFunc(m.Tags[lists.CountBeforeStores:], func(t Tag) bool { return t != "" }) {
		return lists.Count
	}
	return lists.CountBeforeStores
}

// New holds its lists as the vault will give them back, in which -0 is 0. Its text is then the same for ever.
func New(interval uint64, m Mark, in grid.Inputs) *Bid {
	b := &Bid{Interval: interval, Mark: m}
	for i, encoded := range lists.Pack(in).Encoded {
		b.Tags[i] = TagOf(encoded)
		if encoded != nil {
			_ = b.Add(i, encoded) // it was encoded just now
		}
	}
	return b
}

// CodeWhole is for a bid that is stored with its lists. After decoding one, call DecodeLists.
func (b *Bid) CodeWhole(c *wire.Coder) {
	wire.Uint(c, &b.Interval)
	b.Mark.Code(c)
	for i := range b.listCount() {
		c.Bytes(&b.Encoded[i])
	}
}

// DecodeLists completes a bid that CodeWhole has read.
func (b *Bid) DecodeLists() error {
	for i, encoded := range b.Encoded {
		if b.Tags[i] == "" {
			b.Encoded[i] = nil
		} else if err := b.Add(i, encoded); err != nil {
			return err
		}
	}
	return nil
}

// SameAs reports whether two bids of an interval offer the same.
func (b *Bid) SameAs(other *Bid) bool {
	return b.Dated == other.Dated && b.RegionFile == other.RegionFile && b.Tags == other.Tags
}

// Rivals are several bids of one interval.
type Rivals []*Bid

// Code implements wire.Value.
func (r *Rivals) Code(c *wire.Coder) {
	wire.Each(c, (*[]*Bid)(r), math.MaxInt16, func(c *wire.Coder, b **Bid) {
		if *b == nil {
			*b = new(Bid)
		}
		(*b).CodeWhole(c)
		wire.Uint(c, &(*b).Salting.Count)
		wire.Uint(c, &(*b).Salting.Try)
	})
}

// Disclosed is a bid that has been shown to the replicas, as the agent's disk keeps it.
type Disclosed struct {
	Bid
	Run uint64 // the vault's number for the run that made it
}

// Code implements wire.Value.
func (d *Disclosed) Code(c *wire.Coder) {
	d.CodeWhole(c)
	wire.Uint(c, &d.Run)
	if c.Unread() > 0 || d.Salting != (Salting{}) { // format 3 has none
		wire.Uint(c, &d.Salting.Count)
		wire.Uint(c, &d.Salting.Try)
	}
}
