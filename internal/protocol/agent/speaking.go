package agent

import (
	"errors"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/timer"
)

// In a region with a standby both copies vote, but only the one with the newest claim on the vault takes inputs, reports
// and seals. That is the speaker, and the other is the follower. This file says when a follower claims. A claim at the wrong
// time costs only time, since no vote moves with it: see record.go. model/moving searches these rules.

// speaking is what a copy holds to decide that.
type speaking struct {
	silences [pool.MaxReplicas + 1]silence
	plea     message.Plea  // the newest that has been verified
	ordered  bool          // see TakeOver
	fitIn    uint64        // the last interval in which it seemed fit as it claimed
	failedIn uint64        // the last interval in which it seemed fit and had links, and yet had to plead
	heardAt  time.Duration // when any replica last sent anything
	freeAt   time.Time     // when its last long step, sync or interval ended
	plead    timer.Timer

	sealWaited bool // for the vault, in this step
}

// A silence is a replica's word that it does not hear a run. The replica repeats it for as long as it is true.
type silence struct {
	run   uint64
	until time.Duration
}

// isPaired reports whether the roster lists a standby for the region.
func (a *Agent) isPaired() bool { return a.pool.Current().HasStandby(a.self.ID) }

// isSeated reports whether this copy votes. A first copy always does.
func (a *Agent) isSeated() bool { return a.signer.Voter(a.signer.Party()).Halves > 0 }

func (a *Agent) isSeatedStandby() bool { return a.signer.Party().IsStandby() && a.isSeated() }

func (a *Agent) follows() bool { return a.isPaired() && a.vault.writer.Phase() == vault.Idle }

// TakeOver has a follower claim as soon as no interval is open, and again until it speaks.
func (a *Agent) TakeOver() { a.speaking.ordered = true }

func (a *Agent) onWatch(replica int, m *message.Watch) error {
	s, run := &a.speaking, a.vault.writer.Compare(replica, m.Claim)
	s.silences[replica] = silence{}
	if m.Silent {
		s.silences[replica] = silence{m.Claim.Run, a.clock.Running + 2*limits.Retry + limits.InFlight}
	}
	p, own := m.Plea, a.pool.Current().Member(a.self)
	if p == nil || own == nil || p.Run != run || !p.Covers(a.inbox.number) || *p == s.plea {
		return nil
	}
	if !own.Keys.Message.Verify(p.Digest(a.pool.Fingerprint()), p.Signature) {
		return errors.New("the plea that it passes on is not the region's")
	}
	s.plea = *p
	return nil
}

// mayClaim is for a copy whose writer is Idle. It gives the reason, if the region has a standby.
func (a *Agent) mayClaim() (why string, may bool) {
	s := &a.speaking
	switch {
	case a.signer.Party().IsStandby() && !a.isSeated():
		return "", false
	case !a.isPaired():
		return "", true
	case a.speakerIsSilent():
		return "most replicas do not hear the speaker", true
	case s.ordered && a.isBetweenIntervals():
		return "it was told to", true
	}
	pleads := s.plea.Run != 0 && s.plea.Run == a.vault.writer.Newest() && s.plea.Covers(a.inbox.number)
	return "the speaker cannot bid", pleads && a.isFit() && s.failedIn != a.inbox.number
}

func (a *Agent) speakerIsSilent() bool {
	roster, silent := a.pool.Current(), 0
	for _, s := range a.speaking.silences {
		if s.run == a.vault.writer.Newest() && a.clock.Running < s.until {
			silent++
		}
	}
	return silent >= roster.Majority()
}

func (a *Agent) isBetweenIntervals() bool {
	settings := a.pool.Current().Settings
	due := !settings.OnDemand() && !a.clock.Wall.Before(settings.Opening(a.inbox.number))
	return a.signer.Rejoined() && !due && a.inbox.lastShown.IsZero() && a.inbox.lock == nil
}

// isFit reports whether the copy has a feed, and a clock by which it would open the interval in time.
// Two copies that share a wrong source of time are both unfit, so the role stays where it is.
func (a *Agent) isFit() bool {
	isFed := a.cfg.Fed == nil || a.cfg.Fed(a.inbox.number)
	return isFed && !a.clockIsBehind()
}

// clockIsBehind goes by a majority of the replicas, so no liar decides it. A message that is late only makes the gap seem smaller.
// A replica whose own clock has been mended never takes its word back. So no time counts that is beyond the next interval's opening.
func (a *Agent) clockIsBehind() bool {
	roster := a.pool.Current()
	if roster.Settings.OnDemand() {
		return false
	}
	end := roster.Settings.Opening(a.inbox.number + 1)
	return a.replicasTimeUpTo(end.UnixMilli()).Sub(a.clock.Wall) >= limits.TimingOf(roster).Takeover()
}

// followVault keeps a follower's disk level with the vault, when no round waits for it.
func (a *Agent) followVault() {
	if !a.follows() || !a.isBetweenIntervals() {
		return
	}
	if all := a.vault.writer.Follow(a.clock.Wall); all != nil && a.cfg.Followed != nil {
		a.cfg.Followed(all)
	}
}

// claim begins a new run, if it is time to.
func (a *Agent) claim() {
	why, may := a.mayClaim()
	if !may || !a.vault.claim.Due(a.clock.Running, limits.Retry) {
		return
	}
	a.vault.writer.Claim(a.clock.Wall)
	if a.isPaired() {
		if a.isFit() {
			a.speaking.fitIn = a.inbox.number
		}
		a.event(machine.Event{Kind: machine.Claimed, Interval: a.inbox.number, Detail: why})
	}
}

// plead has a speaker that cannot bid say so.
func (a *Agent) plead() {
	s := &a.speaking
	s.ordered = s.ordered && !a.vault.writing
	if !a.isPaired() || a.follows() || !a.cannotBid() || !s.plead.Due(a.clock.Running, limits.Retry) {
		return
	}
	hears := a.clock.Since(s.heardAt) < limits.TimingOf(a.pool.Current()).Takeover()
	seemedFit := s.fitIn == a.inbox.number || a.isFit() // a follower cannot tell that its files lack the interval
	if hears && seemedFit {
		s.failedIn = a.inbox.number
	}
	a.line.broadcast(a.signer.Plead(a.vault.writer.Run(), a.inbox.number))
}

// noteGap is for each reading of the clock.
func (s *speaking) noteGap(last, now time.Time) {
	switch gap := now.Sub(last); {
	case gap > 2*limits.Retry:
		s.freeAt = now
	case gap < 0: // the clock has been put back, which must not keep the speaker from pleading
		s.freeAt = s.freeAt.Add(gap)
	}
}

// Busy is what the node may tell the replicas while the agent is kept from speaking: see limits.Timing.Excuses.
// It reports false unless the agent is the speaker of a region with a standby.
func (a *Agent) Busy() (message.Busy, bool) {
	return message.Busy{Run: a.vault.writer.Run()}, a.isPaired() && !a.follows()
}

// Succeeds reports whether the last write that this run found in the vault was the other copy's.
func (a *Agent) Succeeds() bool {
	return a.isPaired() && a.vault.writer.Predecessor() != a.signer.Party()
}

// cannotBid reports whether the speaker reaches too few replicas to confirm a write, hears none in an open
// interval, has a clock that is behind, or has not opened an interval that is due.
func (a *Agent) cannotBid() bool {
	roster := a.pool.Current()
	wait := limits.TimingOf(roster).Takeover()
	if a.clock.Wall.Sub(a.speaking.freeAt) < wait { // the answers may be to what has only just left
		return false
	}
	// In an open interval a write may be behind a large report, and only the seal waits for it.
	if (a.interval == nil || a.speaking.sealWaited) && a.vault.writer.Stalled(a.clock.Wall, wait) {
		return true
	}
	if a.interval != nil {
		return a.clock.Since(max(a.speaking.heardAt, a.interval.begun)) >= wait
	}
	if !a.vault.writing || roster.Settings.OnDemand() {
		return false
	}
	if a.clockIsBehind() {
		return true
	}
	age := a.clock.Wall.Sub(roster.Settings.Opening(a.inbox.number))
	return wait <= age && age < roster.Settings.Deadline() && a.clock.Since(a.vault.heldSince) >= wait
}

// onOutline keeps a round for a follower to vote on. A speaker takes none, or a liar could have it sign a round
// in outline and so not with its own share.
func (a *Agent) onOutline(from int, m *message.Outline) error {
	roster, _, err := a.inspect(&m.Header)
	if roster == nil || !a.follows() {
		return err
	}
	if err := m.Check(); err != nil {
		return err
	}
	for _, known := range a.inbox.outlines {
		if known != nil && known.header == m.Header {
			a.repeatAnswer(from, known)
			a.inbox.outlines[from] = known
			return nil
		}
	}
	a.inbox.outlines[from] = &delivery{header: m.Header, digest: m.Header.Digest(), first: true, outline: m}
	return nil
}
