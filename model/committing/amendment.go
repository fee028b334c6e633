package committing

// An amendment reaches some parties before others, so the ballots of one interval can be of two rosters, in any
// order. A real voter never goes back to the first once it has the second. Here it may, which only allows more runs.
//
// The first agents of a state are those who leave, and the next are those who join. The faulty are in both
// rosters, since that is where they can do most harm. Promises and locks outlast the amendment, as they do in a signer.

// acrossRosters are the properties that take an amendment into account.
var acrossRosters = []string{"one_outcome", "one_dispatch", "kept"}

func (c *config) isAmended(ballot uint8) bool { return c.rosters != "" && c.rosters[ballot-1] == '2' }

// outsiders are the agents that a ballot's roster does not list.
func (c *config) outsiders(ballot uint8) set {
	if c.isAmended(ballot) {
		return first(c.leavers)
	}
	return first(c.joiners) << c.leavers
}

// enoughIn is enough, by the quorum of a ballot's roster.
func (c *config) enoughIn(ballot uint8, agents, replicas int, o outcome) bool {
	if c.isAmended(ballot) {
		agents += c.quorum - c.secondQuorum
	}
	return c.enough(agents, replicas, o)
}
