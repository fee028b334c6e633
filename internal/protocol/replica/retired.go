package replica

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// What the replicas' old keys signed must still be honoured after those keys have changed, but whoever has come by them
// all can forge a refusal and its lock. So such a thing is only its sender's word. Every replica has had a part in a
// genuine one, and so has this one, which therefore goes by what it remembers. If its disk was lost, it goes by so many
// others that one is honest. History has the same rule, in package history. hearsay.go has the rules for locks.

// mayBeForged reports whether a message holds such a refusal or lock that nobody trustworthy has vouched for.
func (r *Replica) mayBeForged(from pool.Party, m message.Message) bool {
	switch m := m.(type) {
	case *signed.Lock:
		return r.doubtsLock(from, m)
	case *signed.Outcome:
		return r.doubtsOutcome(m) && !r.agentsVouch(from, m)
	}
	return false
}

// doubtsOutcome reports whether a new outcome rests on retired keys, and the replica did not see all its receipts before they were retired.
func (r *Replica) doubtsOutcome(o *signed.Outcome) bool {
	return o.Last() >= r.it.number && o.RestsOnRetiredKeys(r.self.pool()) && r.committer.receipted.digest != o.Digest()
}

const receiptedKey = "receipted"

// receipted is the newest refusal for which the replica has seen every replica's receipt, by keys that were then in force.
// No other outcome can ever replace it. Having confirmed a refusal shows less, since the others may not have.
type receipted struct {
	first  uint64 // interval
	digest pool.Hash
}

func (f *receipted) Code(c *wire.Coder) {
	wire.Uint(c, &f.first)
	f.digest.Code(c)
}

// allHaveSeen takes a refusal that has every replica's receipt, and reports whether every peer says that it has seen as much.
// Until then the replica must not commit it without the agents. It would vote no more in that interval, and if the keys then
// changed, the peers could neither take its word nor, with one of them away, make a majority without it.
func (s *committer) allHaveSeen(o *signed.Outcome) bool {
	if seen := (receipted{s.it.number, o.Digest()}); s.receipted != seen {
		s.receipted = seen
		s.out.Put(receiptedKey, &s.receipted)
	}
	return !slices.ContainsFunc(s.peers.all, func(p *peer) bool {
		open := p.committed + 1
		return open < s.it.number || open == s.it.number && !p.status.Receipted
	})
}

// agentsVouch notes who has sent an outcome, and reports whether more agents have than can be dishonest.
// If every replica's disk is old, they alone can show that the interval has one.
func (r *Replica) agentsVouch(from pool.Party, o *signed.Outcome) bool {
	digest, senders := o.Digest(), 0
	r.sentOutcome[from] = digest
	for _, agent := range r.it.roster.Agents {
		if r.sentOutcome[agent.Party] == digest {
			senders++
		}
	}
	return senders > (len(r.it.roster.Agents)-1)/3
}
