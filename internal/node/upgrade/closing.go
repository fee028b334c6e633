package upgrade

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The switch from format 3 or 4 lists only the convicted keys. Agents confirmed every outcome of those formats, so it
// takes effect as any other amendment does, and the pool may run while it is agreed.
//
// The switch from format 1 or 2 also closes the old ledger, and no old outcome counts afterwards unless it agrees with that closing.
// This file sees that no saved dispatch is lost that way, whoever drafts the switch and whichever ledgers it is shown.
//
// A dispatch was saved only if a quorum of agents had locked on it. One of those is correct and must consent, and it
// still holds that lock, or a later lock or outcome. It consents only if the closing reaches that far, and if the
// ledgers lead up to its own outcome, whose digest covers every earlier dispatch. It is stopped by then, and the old
// program cannot start it again. So nothing more is saved in the old format once enough have consented.

// errUnsettled is the way forward from every stop that leaves the ledger's end in doubt.
var errUnsettled = errors.New("give the other replicas' ledgers too. If that does not help, the old program must " +
	`commit one more interval: see "If the switch is declined" in docs/procedures.md`)

const maxReasonBytes = 190

// Draft fills in a switch from the summaries of a majority of the replicas, or more.
func Draft(p *pool.Pool, a *pool.Amendment, ledgers []*Summary) error {
	closing, err := closingOf(p, ledgers)
	if err != nil {
		return err
	}
	if len(a.Reason) > maxReasonBytes {
		return fmt.Errorf("--reason must have at most %d bytes, since the ledger's digest is added to it",
			maxReasonBytes)
	}
	a.Closing = *closing
	a.Reason += closing.Tag()
	return nil
}

// closingOf ends the ledger at the last interval that a majority hold. One of them is correct, and will serve it.
func closingOf(p *pool.Pool, ledgers []*Summary) (*pool.Closing, error) {
	if err := checkLedgers(p, ledgers); err != nil {
		return nil, err
	}
	if !p.Newest().IsFormat1or2() {
		convicted, err := convictedBy(p.Newest(), ledgers)
		return &pool.Closing{Convicted: convicted}, err
	}
	longestFirst := slices.SortedFunc(slices.Values(ledgers),
		func(a, b *Summary) int { return cmp.Compare(b.Last(), a.Last()) })
	longest, agreed := longestFirst[0], longestFirst[p.Newest().Majority()-1]
	for _, s := range longestFirst[1:] {
		for i := range min(len(s.Outcomes), len(longest.Outcomes)) {
			if first, _ := s.Outcomes[i].Span(); s.Outcomes[i].Digest() != longest.Outcomes[i].Digest() {
				return nil, fmt.Errorf("replicas %d and %d differ on interval %d: give only the ledgers of a "+
					"majority that agree",
					longest.Replica, s.Replica, first)
			}
		}
	}
	closing := &pool.Closing{Closes: agreed.Last()}
	for i := range agreed.Outcomes {
		if f := agreed.Outcomes[i].Refusal; f != nil {
			closing.Refused = append(closing.Refused, pool.Refused{First: f.First, Last: f.Last, Digest: f.Digest()})
		}
	}
	var err error
	closing.Convicted, err = convictedBy(p.Newest(), ledgers)
	return closing, cmp.Or(checkEnds(p, closing, ledgers), err)
}

// convictedBy lists the keys that a majority hold a proof against, since one of those replicas is correct and has
// checked it.
func convictedBy(roster *pool.Roster, ledgers []*Summary) (convicted []pool.Key, err error) {
	holders := map[pool.Hash]map[int]bool{}
	for _, s := range ledgers {
		for _, key := range s.Convicted {
			if holders[key] == nil {
				holders[key] = map[int]bool{}
			}
			holders[key][s.Replica] = true
		}
	}
	unheard := len(roster.Replicas) - len(ledgers)
	for _, key := range slices.SortedFunc(maps.Keys(holders),
		func(a, b pool.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		if count := len(holders[key]); count >= roster.Majority() {
			convicted = append(convicted, pool.Key(key))
		} else if count+unheard >= roster.Majority() {
			return nil, fmt.Errorf("only some of those replicas hold a proof against key %s: %w", key.Short(),
				errUnsettled)
		}
	}
	return convicted, nil
}

// CheckHoldable sees that the switch would not stop the pool. Format 3 took the ties to an undispatched region for open.
// Today an interval is refused while one is closed to a region that has neither signed nor enrolled a stand-in.
func CheckHoldable(next *pool.Roster, ledgers []*Summary) error {
	for _, m := range next.Agents {
		region, said := m.Party.ID, 0
		for _, s := range ledgers {
			if slices.Contains(s.Undispatched, region) {
				said++
			}
		}
		if said >= next.Majority() && next.Enrolled(region) == nil && !next.DeclaresTiesOpen(region) {
			return fmt.Errorf("%s is undispatched, so after the switch every interval would be refused until it answers: "+
				"--enrol or --remove it in the switch, or have its neighbours give outages for its ties and add --allow-refusals", m.Party)
		}
	}
	return nil
}

func checkLedgers(p *pool.Pool, ledgers []*Summary) error {
	roster, given := p.Newest(), map[int]bool{}
	for _, s := range ledgers {
		if given[s.Replica] || roster.Member(pool.Replica(s.Replica)) == nil {
			return fmt.Errorf("the ledger of replica %d is given twice, or the pool has no such replica", s.Replica)
		}
		given[s.Replica] = true
		if err := s.verify(p); err != nil {
			return fmt.Errorf("the ledger of replica %d does not verify: %w", s.Replica, err)
		}
	}
	if len(given) < roster.Majority() {
		return fmt.Errorf("the switch rests on the replicas' ledgers, so give --ledger for each of at least %d replicas: "+
			`see "Upgrading to format 5" in docs/procedures.md`, roster.Majority())
	}
	return nil
}

// checkEnds sees that nothing beyond the closing may have been committed, but what the pool will commit again.
func checkEnds(p *pool.Pool, closing *pool.Closing, ledgers []*Summary) error {
	for _, s := range ledgers {
		self := pool.Replica(s.Replica)
		if s.Last() > closing.Closes && !s.Outcomes[len(s.Outcomes)-1].AgreesWith(closing) {
			return fmt.Errorf("%s holds interval %d, and a majority only %d: %w", self, s.Last(), closing.Closes,
				errUnsettled)
		}
		if err := checkLock(p, closing, ledgers, s.Lock); err != nil {
			return fmt.Errorf("%s %w: %w", self, err, errUnsettled)
		}
	}
	return nil
}

// checkLock sees that the pool can honour a party's lock after the switch, or may forget it.
func checkLock(p *pool.Pool, closing *pool.Closing, ledgers []*Summary, lock *signed.Lock) error {
	if lock == nil || lock.Certificate.Header.Interval <= closing.Closes {
		return nil
	}
	holds := func(s *Summary) bool { return slices.Contains(s.Holds, lock.Digest()) || s.Last() > closing.Closes }
	switch interval := lock.Certificate.Header.Interval; {
	case lock.Certificate.Agents == nil && len(ledgers) < len(p.Newest().Replicas):
		return fmt.Errorf("was refusing interval %d without the agents, which another replica may have committed",
			interval)
	case lock.Certificate.Agents == nil:
		return nil
	case interval > closing.Closes+1:
		return fmt.Errorf("has voted in interval %d, and a majority of those ledgers end at %d", interval,
			closing.Closes)
	case lock.Head != nil && !slices.ContainsFunc(ledgers, holds):
		return fmt.Errorf("is locked on a dispatch of interval %d that none of those replicas holds", interval)
	}
	return nil
}

// Consent checks the switch against the summaries, and then has sign make its consent.
//
// For format 1 or 2 it also checks the switch against what the stopped agent holds. Before the consent leaves, it marks
// the agent's folder so that the old program refuses it. If sign refuses, the folder stays as it was.
func Consent(party *folder.Party, p *pool.Pool, a *pool.Amendment, ledgers []*Summary,
	sign func() (*folder.Consent, error)) (*folder.Consent, error) {
	if err := checkDraft(party, p, a, ledgers); err != nil {
		return nil, err
	}
	if !p.Newest().IsFormat1or2() {
		return sign()
	}
	if err := checkAgent(party, p, &a.Closing, ledgers, func(disk.FS) error { return nil }); err != nil {
		return nil, err
	}
	consent, err := sign()
	if err != nil {
		return nil, err
	}
	// sign may need the folder's lock, so the agent could have run meanwhile.
	shutOut := func(data disk.FS) error { return disk.MarkFormat(data, pool.OldestLiveFormat) }
	if err := checkAgent(party, p, &a.Closing, ledgers, shutOut); err != nil {
		return nil, err
	}
	return consent, nil
}

func checkDraft(party *folder.Party, p *pool.Pool, a *pool.Amendment, ledgers []*Summary) error {
	if party.Config.Party.IsReplica() {
		return fmt.Errorf("%s is a replica's folder, and only the regions' operators consent", party.Dir)
	}
	closing, err := closingOf(p, ledgers)
	if err != nil {
		return err
	}
	if closing.Tag() != a.Tag() {
		return fmt.Errorf("the switch is not what those ledgers give, which is %d refusals and %d convicted keys "+
			"up to interval %d: "+
			"give the ledgers that it was drafted from, or have it drafted again", len(closing.Refused),
			len(closing.Convicted), closing.Closes)
	}
	return nil
}

// checkAgent holds the closing to what a stopped agent has stored. If that passes, it calls then before the agent can
// start.
func checkAgent(party *folder.Party, p *pool.Pool, closing *pool.Closing, ledgers []*Summary,
	then func(disk.FS) error) error {
	data, err := party.OpenStopped()
	if err != nil {
		return err
	}
	defer data.Close()
	store, err := disk.OpenStore(data)
	if err != nil {
		return err
	}
	own := store.All()
	if err := cmp.Or(checkDecided(p, closing, ledgers, decided(own)), checkLock(p, closing, ledgers,
		lockIn(own))); err != nil {
		return fmt.Errorf("%s %w: %w", party.Config.Party, err, errUnsettled)
	}
	return then(data)
}

// checkDecided sees that an agent's newest outcome is in the ledgers, or comes straight after the closing.
func checkDecided(p *pool.Pool, closing *pool.Closing, ledgers []*Summary, own *signed.Outcome) error {
	if own == nil {
		return nil
	}
	longest := slices.MaxFunc(ledgers, func(a, b *Summary) int { return cmp.Compare(a.Last(), b.Last()) }).Outcomes
	first, _ := own.Span()
	at := sort.Search(len(longest), func(i int) bool { return longest[i].Last() >= first })
	var before *signed.Outcome
	if at > 0 {
		before = &longest[at-1]
	}
	rivalled := at < len(longest) && longest[at].Digest() != own.Digest()
	if rivalled || !own.Follows(p, before) || !own.AgreesWith(closing) {
		return fmt.Errorf("holds an outcome of interval %d that those ledgers do not lead to", own.Last())
	}
	return nil
}
