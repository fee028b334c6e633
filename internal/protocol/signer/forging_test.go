package signer_test

import (
	"slices"
	"sync"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
)

// The caller of caller_test.go now also changes the replicas' keys. A lying replica then has all the old ones, and makes
// any lock on a refusal that it likes.
func TestNoCallerGetsTwoOutcomesOrAVoucherByForgingLocksWithRetiredKeys(t *testing.T) {
	search(t, longtest.Choose(500, 5000), func(c *caller) {
		if c.tolerated && c.replicas[2] == lying {
			c.forged = map[pool.Hash]bool{}
			c.moves = append(c.moves, c.runBallot, c.runBallot, c.forge, c.forge)
		}
	}, "forged lock that is doubted", "forged lock on what was signed", "outcome under a later roster")
}

var nextSecrets sync.Map

// nextKeys are those that a party has ready for a rotation.
func nextKeys(p pool.Party) *pool.Secret {
	secret, ok := nextSecrets.Load(p)
	if !ok {
		secret, _ = nextSecrets.LoadOrStore(p, pool.SecretFromSeed(pool.Digest("next keys", &p)))
	}
	return secret.(*pool.Secret)
}

// rekey gives every replica its next keys, and tells every party. One that had not been told could doubt nothing.
func (c *caller) rekey() {
	if len(c.pool.Amendments) == 0 {
		a := &pool.Amendment{Version: 2, Parent: c.roster.Hash}
		for _, m := range c.roster.Replicas {
			a.Enrol = append(a.Enrol, pool.Enrol("Example", *m, nextKeys(m.Party)))
		}
		draft := must(signer.Review(c.pool, a))
		for _, m := range c.roster.Agents {
			a.Add(must(draft.Consent(m.Party.ID, pool.Keyring{c.keys.Secret(m.Party)})))
		}
		c.pool = must(c.pool.Amend(a))
	}
	for _, p := range c.honest {
		c.brief(p, 2)
		c.finishStep(p)
	}
}

// forge makes a lock with the retired keys, on a new refusal or on one that was put to the voters. It shows that to
// those that would take it from one sender, and to those whose own lock must then protect them. The rest doubt it
// before their signers see it.
func (c *caller) forge() {
	if len(c.rounds) == 0 {
		return
	}
	c.rekey()
	after := pick(c, c.honest).latest
	rd := c.newRound(c.roster, c.random.Uint64N(c.turn+2), after, refusal)
	if old := recent(c, c.rounds); old.header.Refuses && old.header.Interval == rd.header.Interval && c.careful() {
		rd.outcome, rd.header.Update = old.outcome, old.header.Update
	}
	lock := &signed.Lock{Certificate: signed.Certificate{Header: rd.header}, Refusal: rd.outcome.Refusal}
	c.forged[lock.Digest()] = true
	shown := slices.DeleteFunc(c.some(1), func(p *party) bool { return !c.vouches(p, lock) && p.Lock() == nil })
	if p := pick(c, shown); p != nil && c.random.IntN(2) == 0 {
		c.start(p)
		c.hear(p, c.some(1))
		if p.IsReplica() {
			p.replica.Rejoin(lock, &p.out)
		} else {
			p.agent.Rejoin(lock, &p.out)
		}
	}
	for c.turn <= lock.Ballot().Turn || signed.LeaderOf(c.roster, c.turn) != 3 {
		c.turn++
	}
	anew := c.newRound(c.pool.Current(), c.turn, after, refusal)
	anew.outcome, anew.earlier, anew.header.Update = rd.outcome, lock, lock.Digest()
	c.issued(nil, anew)
	c.put(anew, c.some(1))
	c.ask(anew.lock, c.group())
}

// vouches reports whether a party's signer would let a lock move it, which it may only if it has had a part in some refusal of that interval.
func (c *caller) vouches(p *party, l *signed.Lock) bool {
	if !p.MayHaveSigned(l) {
		c.reached["forged lock that is doubted"]++
		return false
	}
	c.reached["forged lock on what was signed"]++
	hasSigned := slices.ContainsFunc(c.rounds, func(rd *round) bool {
		return rd.header.Refuses && rd.header.Interval == l.Certificate.Header.Interval && !rd.header.Ballot().Before(l.Ballot()) &&
			(rd.signed[p.Party] || slices.Contains(rd.granted, p.Party))
	})
	if !hasSigned && (p.Lock() == nil || p.Lock().Digest() != l.Digest()) {
		c.breaks("%s vouches for a forged lock from after every refusal that it has signed", p.Party)
	}
	return true
}
