package pool

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/crypto/bls"
)

// WholeVote is what one region's vote counts for. Votes are counted in halves: see journal/decisions/standbys.md.
const WholeVote = 2

// A Voter is a party that has some of a region's vote.
type Voter struct {
	Party  Party
	Key    int // its place in the RoundGroup, and so in each bitmap of signers
	Halves int
}

// Voters are the agents that vote, and how much of their vote is enough. Whatever rests on two quorums
// sharing a correct voter is counted here. Who has reported or sealed is counted in regions: see [Roster.Quorum].
type Voters struct {
	All    []Voter // must not be modified
	Needed int     // halves
}

// Voters are those of the roster.
func (r *Roster) Voters() Voters {
	return Derive(r, func(r *Roster) Voters {
		v := Voters{Needed: r.HalvesNeeded()}
		for index, m := range r.Agents {
			v.All = append(v.All, Voter{m.Party, index, WholeVote})
		}
		return v
	})
}

// HalvesNeeded is the quorum, in halves.
func (r *Roster) HalvesNeeded() int { return WholeVote * r.Quorum() }

// RoundKeys is how many keys the RoundGroup has.
func (r *Roster) RoundKeys() int { return len(r.Agents) }

// HalvesOf is what a signature by one key of the RoundGroup counts for.
func (r *Roster) HalvesOf(key int) int {
	if key < 0 || key >= r.RoundKeys() {
		return 0
	}
	return WholeVote
}

// HalvesIn is what the signatures of a bitmap count for.
func (r *Roster) HalvesIn(signers bls.Bitmap) (halves int) {
	for key := range 8 * len(signers) {
		if signers.Has(key) {
			halves += r.HalvesOf(key)
		}
	}
	return halves
}

// Enough reports whether the voters that pass a test are enough.
func (v Voters) Enough(passes func(Party) bool) bool { return v.count(passes) >= v.Needed }

func (v Voters) count(passes func(Party) bool) (halves int) {
	for _, voter := range v.All {
		if passes(voter.Party) {
			halves += voter.Halves
		}
	}
	return halves
}

// Reached is the highest number that enough of the voters have reached, or 0.
func (v Voters) Reached(number func(Party) uint64) uint64 {
	type vote struct {
		number uint64
		halves int
	}
	var votes []vote
	for _, voter := range v.All {
		if n := number(voter.Party); n > 0 {
			votes = append(votes, vote{n, voter.Halves})
		}
	}
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(b.number, a.number) })
	lacking := v.Needed
	for _, vote := range votes {
		lacking -= vote.halves
		if lacking <= 0 {
			return vote.number
		}
	}
	return 0
}

// InEveryQuorum returns the same voters, of which enough are so many that every quorum has one of them.
func (v Voters) InEveryQuorum() Voters {
	v.Needed = v.count(func(Party) bool { return true }) - v.Needed + 1
	return v
}

// Without returns the voters less some, whose halves are then not needed either.
func (v Voters) Without(gone func(Party) bool) Voters {
	v.Needed -= v.count(gone)
	v.All = slices.DeleteFunc(slices.Clone(v.All), func(voter Voter) bool { return gone(voter.Party) })
	return v
}
