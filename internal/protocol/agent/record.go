package agent

import "tieline.dev/tieline/internal/protocol/vault"

// A bid may have changes that the replicas have not confirmed yet. If the agent sealed it and was then lost, its standby
// could never show what the saved dispatch rests on. So an agent that has a standby seals only once they are confirmed.
//
// The write begins just after the opening report, and so runs beside the rounds. No liar can draw it out: see model/waiting.

// A record is the write that has all the changes in an interval's bid.
type record struct {
	of    *interval
	write vault.Ref
}

// recordBid follows the first writeBook of an interval.
func (a *Agent) recordBid() {
	v := &a.vault
	if v.writing && v.record.of != a.interval && v.writer.Copy().HasStandby() {
		v.record = record{a.interval, v.writer.OwnTip(a.clock.Wall)}
	}
}

// awaitsRecord reports whether the seal of the open interval must wait for the vault.
func (a *Agent) awaitsRecord() bool {
	v := &a.vault
	if !v.writer.Copy().HasStandby() {
		return false
	}
	return v.record.of != a.interval || !v.writer.Confirmed().Includes(v.record.write.Stamp)
}
