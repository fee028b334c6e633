package agent

import (
	"encoding/binary"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/vault"
)

// A bid may have changes that the replicas have not confirmed yet. If the agent sealed it and was then lost, its standby
// could never show what the saved dispatch rests on. So an agent that has a standby seals only once they are confirmed.
//
// A speaker that is cut off may go on sealing after its follower has claimed, and a lying leader may save either bid. So it
// also writes its intent to bid each interval, and seals only once that is confirmed. Its successor finds the intent, and
// confirms no input for that interval. Whichever bid is saved then has every input that was confirmed: see model/speaking.
//
// The write begins just after the opening report, and so runs beside the rounds. No liar can draw it out: see model/waiting.

// A record is the write that has all the changes in an interval's bid.
type record struct {
	of     *interval
	intent uint64
	write  vault.Ref
}

// intentKey is in the vault's map, beside the Book's keys.
const intentKey = "agent/intent"

// mayBeSucceeded reports whether a standby could claim in the open interval. One that an amendment has removed
// still can, at replicas that have not heard of that. Most have, once an outcome has been made without it.
func (a *Agent) mayBeSucceeded() bool {
	if a.pool.Current().IsSecondRun() {
		return false // an outlook keeps no inputs
	}
	before, err := a.pool.Version(max(a.latest().Version(a.pool), 1))
	return a.isPaired() || err == nil && before.HasStandby(a.self.ID)
}

// readIntent takes the intent out of the map that a new run has read.
func (a *Agent) readIntent(all map[string][]byte) {
	found, _ := binary.Uvarint(all[intentKey])
	delete(all, intentKey)
	a.vault.intent = 0 // an earlier run's may never have been confirmed
	a.vault.foundIntent = found
	if a.cfg.Intended != nil {
		a.cfg.Intended(found)
	}
}

// writeIntent does so a little before the opening, or at once if the interval is open.
func (a *Agent) writeIntent() {
	v, number, settings := &a.vault, a.inbox.number, a.pool.Current().Settings
	if !v.writing || !a.mayBeSucceeded() || v.intent >= number {
		return
	}
	near := !settings.OnDemand() && !a.clock.Wall.Before(settings.Opening(number).Add(-limits.IntentLead))
	if near || a.interval != nil {
		v.intent = number
		_, _ = v.writer.Write(a.clock.Wall, vault.Change{Key: intentKey, Value: binary.AppendUvarint(nil, max(number, v.foundIntent))})
	}
}

// recordBid follows the first writeBook of an interval.
func (a *Agent) recordBid() {
	v := &a.vault
	if v.writing && a.mayBeSucceeded() && !a.isRecorded() {
		v.record = record{a.interval, v.intent, v.writer.OwnTip(a.clock.Wall)}
	}
}

// isRecorded reports whether the record is of the open interval. It may lack the intent, if a standby has been enrolled since.
func (a *Agent) isRecorded() bool {
	r := &a.vault.record
	return r.of == a.interval && r.intent >= a.interval.number
}

// awaitsRecord reports whether the seal of the open interval must wait for the vault.
func (a *Agent) awaitsRecord() bool {
	v := &a.vault
	if a.interval == nil || !a.mayBeSucceeded() {
		return false
	}
	return !a.isRecorded() || !v.writer.Confirmed().Includes(v.record.write.Stamp)
}

// recordIsUnderWay reports whether later changes must wait. A replica answers only for the newest write that it has been offered,
// so if those came faster than it syncs, it would never answer for the record.
func (a *Agent) recordIsUnderWay() bool { return a.awaitsRecord() && a.isRecorded() }
