package coordinator

import "tieline.dev/tieline/internal/musig"

// noteHoldouts marks the signers that the seal is waiting for. A session counts
// once more than a third have joined it, and so an honest agent; before there
// is one, only a missing nonce can be in the way. A share that comes after the
// replica has agreed to refuse clears nobody.
func (r *Replica) noteHoldouts() {
	it := r.interval
	if it.proposal == nil || it.refusal != nil {
		return
	}
	third, dispatch := len(it.seats)-it.roster.Quorum(), it.proposal.header.Update
	sessions, asked := map[musig.PublicNonce]int{}, false
	it.eachSigner(func(_ int, s *seat) bool {
		if m := s.sealShare; m != nil && m.Dispatch == dispatch {
			sessions[m.Sum]++
			asked = asked || sessions[m.Sum] > third
		}
		return true
	})
	it.eachSigner(func(_ int, s *seat) bool {
		joined := s.sealShare != nil && s.sealShare.Dispatch == dispatch && sessions[s.sealShare.Sum] > third
		s.holdsOut = !joined && (s.holdsOut || asked || s.nonce == nil)
		return true
	})
}

// noteSpoilers is called when an interval is refused although its dispatch was
// committed. An agent that dies in that last round trip costs one interval. One
// that does it again is left out for a while, twice as long each time, or it
// could answer every round and still veto every interval.
func (r *Replica) noteSpoilers() {
	it := r.interval
	var spoilers []int
	it.eachSigner(func(_ int, s *seat) bool {
		if s.holdsOut || s.spoiled {
			spoilers = append(spoilers, s.region)
		}
		return true
	})
	if len(spoilers) > it.roster.MaxAbsent() {
		return
	}
	const longestDoubling, forgiveAfter = 8, 1024 // intervals
	for _, region := range spoilers {
		link := r.link(region)
		if it.number > link.spoiledAt+forgiveAfter {
			link.spoiled = 0
		}
		if link.spoiled, link.spoiledAt = link.spoiled+1, it.number; link.spoiled > 1 {
			link.suspended = it.number + 1<<min(link.spoiled-1, longestDoubling)
		}
	}
}
