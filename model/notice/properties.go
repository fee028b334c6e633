package notice

import "slices"

var properties = map[string]func(*config, *state) bool{
	"one_outcome": func(c *config, s *state) bool { return !c.committed(s, refusal) || !c.committed(s, dispatch) },
	// No dispatch is ever saved for an interval of which every replica has given notice.
	"true": func(c *config, s *state) bool {
		suffice := func(signers uint8) bool { return signers == all || signers != 0 && c.is("MAJORITY_NOTICE") }
		return !slices.ContainsFunc(s.notices[:], suffice) || !c.committed(s, dispatch)
	},
	// No correct agent confirms a void lock. So liars alone cannot have a notice withdrawn: see notifier.overrule.
	"stands": func(c *config, s *state) bool {
		confirmed := false
		for turn := uint8(1); int(turn) <= c.turns; turn++ {
			confirmed = confirmed || s.tally(vote{turn, dispatch}).confirmations > 0
			if confirmed && c.pledgedByAll(s, turn) {
				return false
			}
		}
		return true
	},
	"goes_on": (*config).goesOn,
	// No notice is whole once a dispatch has a lock. This must break.
	"mute": func(c *config, s *state) bool {
		return !c.certified(s, vote{1, dispatch}) || s.notices[c.turns-1] != all
	},
}

func (c *config) committed(s *state, outcome uint8) bool {
	return slices.ContainsFunc(s.tallies[:], func(t [outcomes]tally) bool { return t[outcome].confirmations == quorum })
}

// goesOn reports whether the correct voters can commit by themselves in a further turn. Its leader knows the latest
// lock that any of them holds, and the pledges on which any has given notice. It may know of later ones too.
func (c *config) goesOn(s *state) bool {
	var held, noticed uint8
	for _, v := range s.voters {
		held, noticed = max(held, v.lock.turn), max(noticed, v.noticed)
	}
	if !c.pledgedByAll(s, noticed) {
		noticed = 0
	}
	for _, lock := range append(c.locks(s), vote{}) {
		for pledged := noticed; int(pledged) <= c.turns; pledged++ {
			known := pledged == 0 || c.pledgedByAll(s, pledged)
			if known && lock.turn >= held && !c.allSign(s, lock, pledged) {
				return false
			}
		}
	}
	return true
}

func (c *config) allSign(s *state, lock vote, pledged uint8) bool {
	p, earlier := vote{maxTurns + 1, lock.outcome}, lock.turn
	if lock.turn == 0 || voids(pledged, lock) {
		p.outcome, earlier = newRefusal, 0
	}
	for _, v := range s.voters[:c.voters()] {
		if voids(pledged, lock) {
			c.release(&v, lock, pledged)
		}
		if !c.maySign(&v, p, earlier) {
			return false
		}
	}
	return true
}
