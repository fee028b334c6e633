package replica

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A region may have two copies, of which the one with the newest claim on the vault is its speaker, and the other its
// follower. Only the speaker reports, seals and is held to account, so most of the replica need not know that there are two.
// It addresses roles: pool.Agent is a region's speaker, and pool.Standby its follower. This file turns those into copies.
// Votes, probes, the vault and detours do go by copies, since each has its own key, disk and link.

// swap turns a role into the copy that has it, or a copy into its role.
func (it *interval) swap(p pool.Party) pool.Party {
	switch {
	case p.IsReplica() || !it.standbySpeaks[p.ID]:
		return p
	case p.IsStandby():
		return pool.Agent(p.ID)
	}
	return pool.Standby(p.ID)
}

// speaker is the copy that speaks for the region at an index.
func (it *interval) speaker(index int) pool.Party { return it.swap(it.agent(index)) }

// voter is a copy's vote.
func (it *interval) voter(p pool.Party) pool.Voter { return it.roster.Voter(p, it.seatedBy) }

// speakersKey is the one with which the speaker of the region at an index votes.
func (it *interval) speakersKey(index int) int { return it.voter(it.speaker(index)).Key }

// hearsVoters reports whether enough agents have been heard lately to commit an outcome. Every region
// may have a speaker, and yet too many followers be away.
func (it *interval) hearsVoters(now time.Duration) bool {
	if !it.register.HearsQuorum(now) {
		return false
	}
	return it.roster.VotersAfter(it.seatedBy).Enough(func(voter pool.Party) bool {
		if it.swap(voter).IsStandby() {
			return now-it.copyHeardAt[voter] < limits.IdleHeartbeat+it.timing.Silence
		}
		index, _ := it.roster.Index(voter.ID)
		return it.register.Hears(index, now)
	})
}

// roles lists every speaker, and then every follower.
func (it *interval) roles() []*pool.Member {
	if len(it.roster.Standbys) == 0 {
		return it.roster.Agents
	}
	return slices.Concat(it.roster.Agents, it.roster.Standbys)
}

// address gives each envelope the copy that has its receiver's role, or the other way round. A detour names a copy already.
func (it *interval) address(envelopes []message.Envelope) {
	for i := 0; i < len(envelopes) && len(it.standbySpeaks) > 0; i++ {
		if _, isDetour := envelopes[i].Message.(*message.Detour); !isDetour {
			envelopes[i].To = it.swap(envelopes[i].To)
		}
	}
}

// changeSpeakers follows the claims. It comes once all that was posted has been addressed.
func (r *Replica) changeSpeakers() {
	it := r.it
	for region := range it.standbySpeaks {
		if !it.roster.HasStandby(region) {
			delete(it.standbySpeaks, region)
		}
	}
	for _, standby := range it.roster.Standbys {
		region := standby.Party.ID
		speaks := r.keeper.Claim(region).Copy().IsStandby()
		if speaks == it.standbySpeaks[region] {
			continue
		}
		delete(it.standbySpeaks, region)
		if speaks {
			it.standbySpeaks[region] = true
		}
		index, _ := it.roster.Index(region)
		it.register.Heard(index, r.clock.Running)
		it.register.Starting(index, r.clock.Running)
		r.library.surveys.Lost(region)
	}
}

// fromFollower takes what a follower may send. That can be anything, if it has spoken until a moment ago.
func (r *Replica) fromFollower(from pool.Party, m message.Message) error {
	switch m := m.(type) {
	case *message.Share:
		rd, err := r.receiver.observe(&m.Header)
		r.receiver.tally(rd, from, m)
		return err
	case *message.AgentStatus:
		r.retransmitter.onStatus(from, m)
	}
	return nil
}
