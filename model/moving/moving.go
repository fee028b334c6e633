// Package moving is a model of when a follower claims the right to speak for its region. Safety does not rest on that:
// model/speaking lets any copy claim at any moment. At stake is whether the region bids, and whether a liar can move it.
//
// It has one interval, two copies, and three replicas of which one lies. Every message that can arrive does so well
// within the silence that is waited for. So a correct replica finds a run silent only if that has ended, or is cut off.
//
//   - The silence. A follower claims if a majority of the replicas have not heard the run with the newest claim that it
//     knows. They listen for that run, and not for its copy, which may have restarted or have begun to follow.
//   - The plea. A speaker that cannot bid signs so, for its run and the interval, and any replica may carry that.
//     A speaker that reaches too few replicas to confirm a write cannot bid.
//   - The limit. A follower heeds no plea unless it is fit to bid. If it has seemed fit as a speaker, and yet could
//     not bid, it heeds none for the rest of the interval. Silence has no limit.
package moving

import (
	"errors"
	"fmt"

	"tieline.dev/tieline/model/search"
)

// Variants each take one rule away. README.md says what they do.
var Variants = []string{
	"ONE_REPLICA_IS_BELIEVED", "UNSIGNED_PLEA", "OLD_PLEA_COUNTS", "LISTENS_FOR_THE_COPY", "NO_PLEA",
	"ONE_CLAIM_AN_INTERVAL", "ONE_PLEA_AN_INTERVAL", "EVERY_PLEA_IS_HEEDED",
}

const maxClaims = 13

type config struct {
	faults   int // how often a copy may stop, lose its feed, or lose a link
	flapping int // 1 if the first copy's links come and go without end
	poisoned int // 1 if each copy finds, once it speaks, that it cannot bid
	claims   int // the most that is right
	variant  string
}

func (c *config) is(variant string) bool { return c.variant == variant }

// Check searches one setting for runs that break the named properties.
func Check(setting, names []string) (search.Result, error) {
	c := new(config)
	var err error
	c.variant, err = search.ReadSetting(setting, map[string][]any{
		"faults": {&c.faults}, "flapping": {&c.flapping}, "poisoned": {&c.poisoned}, "claims": {&c.claims},
	}, Variants)
	if err != nil {
		return search.Result{}, err
	}
	if c.claims >= maxClaims {
		return search.Result{}, errors.New("the case is too large for a state")
	}
	chosen, err := search.Select(c, properties, names)
	if err != nil {
		return search.Result{}, err
	}
	return search.All(c, chosen), nil
}

// A run's number is even if the first copy claimed it, and odd if the second did.
type run uint8

func (r run) owner() int { return int(r % 2) }

type agent struct {
	off, unfed bool
	cut        [2]bool // from each correct replica
	run        run     // 0 while it follows
	known      run     // the newest claim that it has been shown
	pleaded    run     // the last run in which it has signed a plea
	spent      bool    // it heeds no more
}

type state struct {
	copies         [2]agent
	replicas       [2]run // the newest claim of each correct one
	signed         uint64 // has a bit for each claim, all of which the liar has
	faults, claims uint8
	usurped        bool
}

// isFit reports whether a copy could bid with no help from the liar.
func (a *agent) isFit() bool { return !a.off && !a.unfed && a.cut == [2]bool{} }

var properties = map[string]func(*config, *state) bool{
	// There are no more claims than the case allows. So the correct parties come to rest.
	"few": func(c *config, s *state) bool { return int(s.claims) <= c.claims },
	// Whenever they are at rest, a copy that is fit speaks, if there is one.
	"served": func(c *config, s *state) bool {
		rests := true
		c.correctMoves(s, false, func(*state, move) { rests = false })
		fit, speaks := false, false
		for _, a := range s.copies {
			fit, speaks = fit || a.isFit(), speaks || a.isFit() && a.run != 0
		}
		return !rests || !fit || speaks
	},
	// No follower claims against a run that is fit, and has never pleaded. So no liar causes a move.
	"deserved": func(_ *config, s *state) bool { return !s.usurped },
	// Nobody claims. This must break wherever there is a fault.
	"still": func(_ *config, s *state) bool { return s.claims == 0 },
}

// Start has the first copy speak.
func (c *config) Start() state {
	const first = 2
	return state{copies: [2]agent{{run: first, known: first}, {known: first}}, replicas: [2]run{first, first}, signed: 1 << first}
}

// Next implements search.Model.
func (c *config) Next(s *state, f func(*state, move)) {
	if int(s.claims) > c.claims {
		return
	}
	c.correctMoves(s, true, f)
	c.faultsAndRepairs(s, f)
	for r := range run(64) {
		if s.signed>>r&1 == 0 {
			continue
		}
		for i := range 2 {
			s.try(move{i, "is shown by the liar the claim of run", int(r)}, f, func(_ *state, a *agent) { a.learn(r) })
			if t := *s; r > s.replicas[i] {
				t.replicas[i] = r
				f(&t, move{r.owner(), "has a claim passed by the liar to replica", i + 1})
			}
		}
	}
}

// try makes a copy's move, if that changes anything.
func (s *state) try(m move, f func(*state, move), change func(*state, *agent)) {
	t := *s
	if change(&t, &t.copies[m.copy]); t != *s {
		f(&t, m)
	}
}

// learn has a copy follow, if it is shown a later claim.
func (a *agent) learn(r run) {
	if !a.off && r > a.known {
		a.known, a.run = r, 0
	}
}

// correctMoves are those of the copies and the correct replicas, with the liar's help or without.
func (c *config) correctMoves(s *state, helped bool, f func(*state, move)) {
	for i, a := range s.copies {
		if a.off {
			continue
		}
		for j := range s.replicas {
			if !a.cut[j] {
				s.try(move{i, "compares claims with replica", j + 1}, f, func(t *state, a *agent) {
					t.replicas[j] = max(t.replicas[j], a.known)
					a.learn(t.replicas[j])
				})
			}
		}
		if a.run != 0 && (!a.isFit() || c.poisoned != 0) && !c.is("NO_PLEA") {
			s.try(move{i, "pleads that it cannot bid in run", int(a.run)}, f, func(_ *state, a *agent) {
				a.pleaded = a.run
				a.spent = a.spent || a.isFit() && !c.is("EVERY_PLEA_IS_HEEDED")
			})
		}
		if a.run != 0 {
			continue
		}
		if c.findsSilence(s, &a, helped) && !(a.spent && c.is("ONE_CLAIM_AN_INTERVAL")) {
			c.claim(s, i, false, f)
		}
		if c.hearsPlea(s, &a, helped) && a.isFit() && !a.spent {
			c.claim(s, i, true, f)
		}
	}
}

// claim draws a later number than the copy knows. Its clock may be ahead.
func (c *config) claim(s *state, i int, onPlea bool, f func(*state, move)) {
	does := "finds silence, and claims run"
	if onPlea {
		does = "heeds a plea, and claims run"
	}
	spends := c.is("ONE_CLAIM_AN_INTERVAL") || onPlea && c.is("ONE_PLEA_AN_INTERVAL")
	known := s.copies[i].known
	speaker := &s.copies[known.owner()]
	usurps := speaker.run == known && speaker.isFit() && speaker.pleaded != known
	for ahead := range run(2) {
		r := (known/2+1+ahead)*2 + run(i)
		s.try(move{i, does, int(r)}, f, func(t *state, a *agent) {
			a.run, a.known, a.spent = r, r, a.spent || spends
			t.signed, t.claims, t.usurped = t.signed|1<<r, t.claims+1, t.usurped || usurps
		})
	}
}

func (c *config) findsSilence(s *state, follower *agent, helped bool) bool {
	speaker, silent := &s.copies[follower.known.owner()], 0
	if helped {
		silent++
	}
	for j, newest := range s.replicas {
		heard := !speaker.off && !speaker.cut[j] && (speaker.run == newest || c.is("LISTENS_FOR_THE_COPY"))
		if !follower.cut[j] && newest == follower.known && !heard {
			silent++
		}
	}
	return silent >= 2 || silent == 1 && c.is("ONE_REPLICA_IS_BELIEVED")
}

func (c *config) hearsPlea(s *state, follower *agent, helped bool) bool {
	speaker := &s.copies[follower.known.owner()]
	switch {
	case helped && c.is("UNSIGNED_PLEA"):
		return true
	case helped && c.is("OLD_PLEA_COUNTS") && speaker.pleaded != 0:
		return true
	}
	carried := !speaker.cut[0] && !follower.cut[0] || !speaker.cut[1] && !follower.cut[1]
	return speaker.pleaded == follower.known && (carried || helped)
}

func (c *config) faultsAndRepairs(s *state, f func(*state, move)) {
	for i, a := range s.copies {
		fault := func(does string, n int, isFree bool, change func(*agent)) {
			if isFree || int(s.faults) < c.faults {
				s.try(move{i, does, n}, f, func(t *state, a *agent) {
					if change(a); !isFree {
						t.faults++
					}
				})
			}
		}
		fault("stops in run", int(a.run), false, func(a *agent) { *a = agent{off: true, unfed: a.unfed, cut: a.cut, pleaded: a.pleaded} })
		fault("loses its feed in run", int(a.run), false, func(a *agent) { a.unfed = true })
		fault("gets its feed back in run", int(a.run), true, func(a *agent) { a.unfed = false })
		for j := range a.cut {
			fault("loses its link to replica", j+1, i == 0 && c.flapping != 0, func(a *agent) { a.cut[j] = true })
			fault("gets back its link to replica", j+1, true, func(a *agent) { a.cut[j] = false })
		}
		if a.off {
			first := c.Start().replicas[0]
			fault("starts, and follows run", int(first), true, func(a *agent) { a.off, a.known = false, first })
		}
	}
}

// Pack implements search.Model.
func (c *config) Pack(s *state) state { return *s }

// Unpack implements search.Model.
func (c *config) Unpack(k *state) state { return *k }

type move struct {
	copy int
	does string
	n    int
}

func (m move) String() string { return fmt.Sprintf("copy %c %s %d", 'A'+m.copy, m.does, m.n) }
