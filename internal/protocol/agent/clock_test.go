package agent

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// at sets the agent's clock to some time after the opening of interval 1, and reports whether
// the agent then has that interval open.
func (b *bench) at(age time.Duration) bool {
	b.now = b.p.Pool.Current().Settings.Opening(1).Add(age)
	b.send(1)
	return b.Status().Open == 1
}

func TestAnIntervalIsOpenOnlyWhileTheAgentsClockSaysSo(t *testing.T) {
	b := ready(t)
	first := b.run.Reports[0]
	if b.at(-time.Minute) || !b.says("put back") || b.at(-time.Second) {
		t.Error("the agent kept an interval that it had opened too early")
	}
	if !b.at(0) || sent[signed.Report](b).BornMs <= first.BornMs {
		t.Error("the agent did not begin a later incarnation at the true opening")
	}
	if deadline := b.p.Pool.Current().Settings.Deadline(); b.at(deadline) || b.at(deadline+time.Second) {
		t.Error("the agent has the interval open past its deadline")
	}
}

func TestAClockThatIsPutBackDoesNotEndAnIntervalThatHasRounds(t *testing.T) {
	b := ready(t)
	b.play()
	if !b.at(-time.Minute) {
		t.Error("the agent left an interval in which it had acted")
	}
}

// A replica that could date the agent's incarnation by itself could void every round, or use up the dates.
func TestOnlyAMajorityCanMakeAnAgentStartOver(t *testing.T) {
	b := ready(t)
	first := b.run.Reports[0]
	later := &message.StatusToAgent{Incarnation: first.Incarnation + 1, BornMs: first.BornMs + 1000}
	if b.send(1, later); b.interval.report.Incarnation != first.Incarnation {
		t.Fatal("the agent started over on one replica's word")
	}
	if b.send(2, later); b.interval.report.BornMs <= later.BornMs {
		t.Error("the agent did not outlive an incarnation that a majority hold")
	}
}
