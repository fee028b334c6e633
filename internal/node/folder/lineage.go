package folder

import (
	"math/rand/v2"
	"slices"
)

// An agent's vault has one version of each of its files, which a generation names. A folder's file may replace that
// only if the folder has had it. Otherwise the file is an old copy, or an edit of one.
//
// Generations rise along the vault's history. But a folder's own may never have reached the vault, and may be above
// those that another folder has confirmed since. So those count only by equality.

// A Lineage says which versions of a file a folder has had.
type Lineage struct {
	// Held is the newest that the vault is known to have held. A vault with an earlier one has lost writes.
	Held uint64 `json:"held"`
	// Made are those that the folder has made since, oldest first.
	Made []Span `json:"made,omitempty"`
	// FirstRun names the start of the vault that those are of. It is nil if that is not known.
	FirstRun *uint64 `json:"first_run,omitempty"`
}

// A Span is some generations in a row.
type Span struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// Has reports whether the folder's file builds on a version.
func (l Lineage) Has(generation uint64) bool {
	within := func(s Span) bool { return s.First <= generation && generation <= s.Last }
	return generation <= l.Held || slices.ContainsFunc(l.Made, within)
}

// Holding returns the lineage of a folder that has had a version which the vault holds.
func (l Lineage) Holding(generation uint64) Lineage {
	held := max(l.Held, generation)
	return Lineage{held, slices.DeleteFunc(slices.Clone(l.Made), func(s Span) bool { return s.Last <= held }), l.FirstRun}
}

// Making returns the lineage of a folder that has made a version.
func (l Lineage) Making(generation uint64) Lineage {
	made := slices.Clone(l.Made)
	switch last := len(made) - 1; {
	case l.Has(generation):
	case last >= 0 && made[last].Last+1 == generation:
		made[last].Last++
	default:
		made = append(made, Span{generation, generation})
	}
	return Lineage{l.Held, made, l.FirstRun}
}

// NewGeneration returns one that is above another, and that no other folder will have made. It is a reading of the
// clock if that will do, so that what follows a loss is also above what was lost.
func NewGeneration(above uint64, clock int64) uint64 {
	if clock > int64(above) {
		return uint64(clock)
	}
	return above + 1 + rand.Uint64N(1<<32)
}
