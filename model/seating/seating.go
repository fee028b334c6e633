// Package seating is a model of who votes, over several intervals, while amendments enrol, remove and replace standbys.
//
// Of four regions one lies, with both of its halves, and so may every replica. An amendment reaches each voter at any
// time, or never. An interval has one outcome if any two quorums that vote on it share a correct voter: model/committing
// shows that. So here a quorum commits in one step, and a voter confirms one outcome of each interval. The rules are:
//
//   - The seat. A standby votes in an interval only if the roster that the outcome before was made under lists it too.
//     Until then the first copy has both halves. The roster that confirmed that outcome has no say, since one outcome
//     can be confirmed under several.
//   - The consent. Of the standbys that are listed by any roster that can still commit, an amendment lacks one at most.
//     Those rosters go back to the one that the newest outcome was made under. A standby that has been removed
//     comes back only with a new key.
//   - The probe. A replica that is behind cannot know whether a standby has been seated since. So it counts each
//     region for the lesser of what its echoes would weigh either way.
package seating

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tieline.dev/tieline/model/search"
)

const (
	regions      = 3 // the honest ones
	copies       = 3 // of each: the first, and the standbys B and C
	whole        = 2 // halves of a region's vote
	quorum       = 4 // correct halves, with the liar's two
	maxIntervals = 3
	maxRosters   = 5
)

// Variants each take one rule away. README.md says what they do.
var Variants = []string{
	"SEATED_AT_ONCE", "SEATED_BY_CONFIRMERS",
	"ANY_REMOVAL", "REMOVALS_IN_A_ROW", "OLDEST_BY_CONFIRMERS", "RETIRED_KEY_RETURNS",
	"PROBE_BY_OWN_SEATS", "PROBE_BY_NEW_SEATS",
}

// A roster has each region's standby, or 0.
type roster [regions]int

type config struct {
	rosters   []roster // by version, from 0
	intervals int
	variant   string
}

func (c *config) is(variant string) bool { return c.variant == variant }

// Check searches one setting for runs that break the named properties.
func Check(setting, names []string) (search.Result, error) {
	c, rosters := &config{intervals: maxIntervals}, "---,BBB"
	var err error
	c.variant, err = search.ReadSetting(setting, map[string][]any{"rosters": {&rosters}, "intervals": {&c.intervals}}, Variants)
	if err != nil {
		return search.Result{}, err
	}
	for letters := range strings.SplitSeq(rosters, ",") {
		if len(letters) != regions || strings.Trim(letters, "-BC") != "" {
			return search.Result{}, errors.New("a roster has -, B or C for the standby of each of three regions")
		}
		var r roster
		for region, letter := range letters {
			r[region] = strings.IndexRune("-BC", letter)
		}
		c.rosters = append(c.rosters, r)
	}
	if c.intervals > maxIntervals || len(c.rosters) > maxRosters {
		return search.Result{}, errors.New("the case is too large for a state")
	}
	chosen, err := search.Select(c, properties, names)
	if err != nil {
		return search.Result{}, err
	}
	return search.All(c, chosen), nil
}

// A voter is one copy. It moves only when it must, which is the worst for each property.
type voter struct {
	version   uint8 // the newest that it knows
	confirmed uint8 // the last interval in which it has confirmed; it holds the outcomes before
}

// An outcome is an interval's first.
type outcome struct {
	version    uint8 // of the roster that it was made under
	confirmers uint8 // has a bit for each version that it has been confirmed under
}

type state struct {
	voters    [regions * copies]voter
	outcomes  [maxIntervals + 1]outcome // the first stands for the founding
	committed uint8
	newest    uint8 // version
	forked    bool
}

// weights are the halves of each voter.
type weights [regions * copies]int

// seats are the weights under a roster, after an outcome that was made under another.
func (c *config) seats(version, before uint8) (w weights) {
	for region, standby := range c.rosters[version] {
		w[region*copies] = whole
		if standby != 0 && (standby == c.rosters[before][region] || c.is("SEATED_AT_ONCE")) {
			w[region*copies], w[region*copies+standby] = 1, 1
		}
	}
	return w
}

// of adds up the weights of the voters that pass a test.
func (w *weights) of(passes func(voter int) bool) (halves int) {
	for i, weight := range w {
		if passes(i) {
			halves += weight
		}
	}
	return halves
}

// quorums lists the sets of voters, as bits, that are only just enough with the liar.
func (w *weights) quorums() (sets []int) {
	for set := range 1 << len(w) {
		halves, spare := w.of(func(i int) bool { return set>>i&1 == 1 }), false
		for i, weight := range w {
			spare = spare || set>>i&1 == 1 && halves-weight >= quorum
		}
		if halves >= quorum && !spare {
			sets = append(sets, set)
		}
	}
	return sets
}

var properties = map[string]func(*config, *state) bool{
	"one_outcome": func(_ *config, s *state) bool { return !s.forked },
	// A probe that passes shows its replica the newest outcome, or a lock on that.
	"fresh": (*config).probesAreFresh,
	// The last roster never makes the last outcome. This must break, to show that the rules let each amendment through.
	"stuck": func(c *config, s *state) bool {
		return int(s.committed) < c.intervals || int(s.outcomes[s.committed].version) < len(c.rosters)-1
	},
}

// probesAreFresh tries each replica that is behind. It counts only the voters that it has caught up with.
func (c *config) probesAreFresh(s *state) bool {
	for holds := range s.committed {
		// It may have a lock on the next outcome, and that will do if there is none after.
		mayShow := min(holds+1, s.committed-1)
		for version := s.outcomes[holds].version; version <= s.newest; version++ {
			echoes := func(i int) bool { return s.voters[i].version <= version && s.voters[i].confirmed <= mayShow }
			if c.probeCounts(version, s.outcomes[holds].version, echoes) >= quorum {
				return false
			}
		}
	}
	return true
}

func (c *config) probeCounts(version, before uint8, echoes func(voter int) bool) (halves int) {
	own, later := c.seats(version, before), c.seats(version, version)
	switch {
	case c.is("PROBE_BY_OWN_SEATS"):
		later = own
	case c.is("PROBE_BY_NEW_SEATS"):
		own = later
	}
	for region := range regions {
		ofRegion := func(i int) bool { return i/copies == region && echoes(i) }
		halves += min(own.of(ofRegion), later.of(ofRegion))
	}
	return halves
}

// Start implements search.Model.
func (c *config) Start() state { return state{outcomes: [maxIntervals + 1]outcome{{confirmers: 1}}} }

// Next implements search.Model.
func (c *config) Next(s *state, f func(*state, move)) {
	if s.forked {
		return
	}
	if t := *s; int(s.newest)+1 < len(c.rosters) && c.consents(s) {
		t.newest++
		f(&t, move{version: t.newest})
	}
	for interval := uint8(1); interval <= s.committed+1 && int(interval) <= c.intervals; interval++ {
		before := s.outcomes[interval-1]
		for version := range s.newest + 1 {
			for _, by := range c.seaters(before) {
				w := c.seats(version, by)
				for _, set := range w.quorums() {
					c.commit(s, move{interval: interval, version: version, voters: set}, f)
				}
			}
		}
	}
}

// seaters lists the rosters that a voter may take an outcome to name.
func (c *config) seaters(o outcome) (versions []uint8) {
	if !c.is("SEATED_BY_CONFIRMERS") {
		return []uint8{o.version}
	}
	return o.confirmedUnder()
}

func (o outcome) confirmedUnder() (versions []uint8) {
	for version := range uint8(maxRosters) {
		if o.confirmers>>version&1 == 1 {
			versions = append(versions, version)
		}
	}
	return versions
}

// consents is signer.Review, for an agent that is shown the newest outcome. An older one only makes it stricter.
func (c *config) consents(s *state) bool {
	newest := s.outcomes[s.committed]
	oldest := newest.version
	switch {
	case c.bringsBackAKey(s.newest+1) && !c.is("RETIRED_KEY_RETURNS"):
		return false
	case c.is("ANY_REMOVAL"):
		return true
	case c.is("REMOVALS_IN_A_ROW"):
		oldest = s.newest
	case c.is("OLDEST_BY_CONFIRMERS"):
		oldest = slices.Max(newest.confirmedUnder())
	}
	for _, older := range c.rosters[oldest : s.newest+1] {
		removed := 0
		for region, standby := range older {
			if standby != 0 && standby != c.rosters[s.newest+1][region] {
				removed++
			}
		}
		if removed > 1 {
			return false
		}
	}
	return true
}

func (c *config) bringsBackAKey(version uint8) bool {
	for region, standby := range c.rosters[version] {
		listed := func(r roster) bool { return r[region] == standby }
		if standby != 0 && !listed(c.rosters[version-1]) && slices.ContainsFunc(c.rosters[:version], listed) {
			return true
		}
	}
	return false
}

// commit has a quorum confirm an outcome, if they may. It may have been made under an older roster than theirs.
func (c *config) commit(s *state, m move, f func(*state, move)) {
	t, bound := *s, false
	for i, v := range s.voters {
		if m.voters>>i&1 == 0 {
			continue
		}
		if v.version > m.version || v.confirmed > m.interval {
			return
		}
		bound = bound || v.confirmed == m.interval
		t.voters[i] = voter{m.version, m.interval}
	}
	o := &t.outcomes[m.interval]
	if m.interval <= s.committed {
		if m.made = o.version; m.made <= m.version {
			o.confirmers |= 1 << m.version
			f(&t, m)
		}
		if t.forked, m.rival = true, true; !bound {
			f(&t, m)
		}
		return
	}
	t.committed++
	for m.made = min(s.outcomes[m.interval-1].version, m.version); m.made <= m.version; m.made++ {
		*o = outcome{m.made, 1 << m.version}
		f(&t, m)
	}
}

// Pack implements search.Model.
func (c *config) Pack(s *state) state { return *s }

// Unpack implements search.Model.
func (c *config) Unpack(k *state) state { return *k }

// A move is an amendment, or the commit of an interval.
type move struct {
	interval, version, made uint8
	voters                  int
	rival                   bool
}

func (m move) String() string {
	if m.interval == 0 {
		return fmt.Sprint("the agents consent to roster ", m.version+1)
	}
	var names []string
	for i := range regions * copies {
		if m.voters>>i&1 == 1 {
			names = append(names, fmt.Sprintf("%d%c", i/copies+1, 'A'+i%copies))
		}
	}
	what := fmt.Sprint("an outcome of roster ", m.made+1)
	if m.rival {
		what = "a second outcome"
	}
	return fmt.Sprintf("in interval %d, %v and the liar confirm %s, under roster %d", m.interval, names, what, m.version+1)
}
