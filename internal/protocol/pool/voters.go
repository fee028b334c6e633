package pool

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/crypto/bls"
)

// This file says who votes, and for how much. model/seating searches its rules.
//
// An amendment reaches some parties before others, so two rosters may vote on one interval. If a new standby voted at once,
// a quorum of standbys need share no correct voter with a quorum of first copies. So a standby is seated only once the
// outcome before was made under a roster that lists it. Whoever votes on an interval holds that outcome, and so all agree.
// Each function here that takes a version takes that of the roster which made the outcome before, or 0 if there is none.

// WholeVote is what one region's vote counts for. Votes are counted in halves: see journal/decisions/standbys.md.
const WholeVote = 2

// MaxRoundKeys is the most keys that a RoundGroup can have.
const MaxRoundKeys = 3 * MaxAgents

// A Voter is one copy of a region's agent.
type Voter struct {
	Party  Party
	Key    int // its place in the RoundGroup, and so in each bitmap of signers
	Halves int // 0 if it has no vote, and so no key
	// Doubtful is a standby that counts only together with its first copy: see [Roster.ProbeVoters].
	Doubtful bool
}

// Voters are the agents that vote, and how much of their vote is enough. Whatever rests on two quorums
// sharing a correct voter is counted here. Who has reported or sealed is counted in regions: see [Roster.Quorum].
type Voters struct {
	All    []Voter // must not be modified
	Needed int     // halves
}

// Voter is a party's vote in the interval after an outcome.
func (r *Roster) Voter(p Party, version int) Voter {
	index, member := r.index[p.ID]
	s, hasStandby := r.standbys[p.ID]
	seated := hasStandby && s.since <= max(version, 1)
	switch {
	case !member || p.IsReplica() || p.IsStandby() && !seated:
		return Voter{Party: p, Key: -1}
	case p.IsStandby():
		return Voter{Party: p, Key: s.key + 1, Halves: 1}
	case seated:
		return Voter{Party: p, Key: s.key, Halves: 1}
	}
	return Voter{Party: p, Key: index, Halves: WholeVote}
}

// VotersAfter are those of the interval after an outcome.
func (r *Roster) VotersAfter(version int) Voters {
	if len(r.Standbys) == 0 || version >= r.Version {
		return r.Voters()
	}
	return r.listVoters(version)
}

// Voters are those of the roster, once every standby is seated.
func (r *Roster) Voters() Voters {
	return Derive(r, func(r *Roster) Voters { return r.listVoters(r.Version) })
}

func (r *Roster) listVoters(version int) Voters {
	v := Voters{Needed: r.HalvesNeeded()}
	for _, m := range slices.Concat(r.Agents, r.Standbys) {
		if voter := r.Voter(m.Party, version); voter.Halves > 0 {
			v.All = append(v.All, voter)
		}
	}
	return v
}

// ProbeVoters are for a replica that holds an outcome, and asks whether there are later ones. A standby may have been
// seated since, or not. So its region counts for the lesser of the two: a half for the first copy, and the whole for both.
func (r *Roster) ProbeVoters(version int) Voters {
	v := r.Voters()
	if len(r.Standbys) == 0 || version >= r.Version {
		return v
	}
	v.All = slices.Clone(v.All)
	for i, voter := range v.All {
		v.All[i].Doubtful = r.Voter(voter.Party, version).Halves == 0
	}
	return v
}

// HalvesNeeded is the quorum, in halves. With standbys it is one half short of Quorum regions, if two quorums then still
// share more than the halves of under a third of the regions. So a pool of three outlasts the loss of one copy.
func (r *Roster) HalvesNeeded() int {
	n, whole := len(r.Agents), WholeVote*r.Quorum()
	if len(r.Standbys) == 0 {
		return whole
	}
	return min(whole, max(whole-1, n+(n-1)/3+1))
}

// SpareHalves is how many copies can be away while the pool goes on. A region with no standby counts as two.
func (r *Roster) SpareHalves() int { return WholeVote*len(r.Agents) - r.HalvesNeeded() }

// RoundKeys is how many keys the RoundGroup has.
func (r *Roster) RoundKeys() int { return len(r.Agents) + 2*len(r.Standbys) }

// KeyHolder is the copy that has a key of the RoundGroup.
func (r *Roster) KeyHolder(key int) Party {
	half := key - len(r.Agents)
	switch {
	case half < 0:
		return r.Agents[key].Party
	case half%2 == 0:
		return r.Standbys[half/2].Party.Member()
	}
	return r.Standbys[half/2].Party
}

// HalvesOf is what a signature by one key of the RoundGroup counts for.
func (r *Roster) HalvesOf(key int) int {
	switch {
	case key < 0 || key >= r.RoundKeys():
		return 0
	case key < len(r.Agents):
		return WholeVote
	}
	return 1
}

// HalvesIn is what the signatures of a bitmap count for. A region that signs with its whole key gains nothing by its halves.
func (r *Roster) HalvesIn(signers bls.Bitmap) (halves int) {
	for key := range r.RoundKeys() {
		isHalf := key >= len(r.Agents)
		if signers.Has(key) && !(isHalf && signers.Has(r.index[r.KeyHolder(key).ID])) {
			halves += r.HalvesOf(key)
		}
	}
	return halves
}

// Enough reports whether the voters that pass a test are enough.
func (v Voters) Enough(passes func(Party) bool) bool { return v.count(passes) >= v.Needed }

func (v Voters) count(passes func(Party) bool) (halves int) {
	for _, voter := range v.All {
		if passes(voter.Party) && (!voter.Doubtful || passes(voter.Party.Member())) {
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
		n := number(voter.Party)
		if voter.Doubtful {
			n = min(n, number(voter.Party.Member()))
		}
		if n > 0 {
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
