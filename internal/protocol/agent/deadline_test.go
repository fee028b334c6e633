package agent

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/message"
)

func TestAnAgentThatIsPausedWhileItSealsGivesNoShareAfterTheDeadline(t *testing.T) {
	for pause, inTime := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		b := ready(t).close()
		f := b.final()
		b.Receive(b.now, 1, f)
		out := b.Step(b.now)
		b.WithholdLateSeal(b.now.Add(pause), &out)
		given := slices.ContainsFunc(out.Send, func(e message.Envelope) bool {
			share, ok := e.Message.(*message.Share)
			return ok && share.Sealed
		})
		b.now = b.now.Add(time.Second)
		b.send(1, f)
		if repeated := sent[message.Share](b).Sealed; given != inTime || repeated != inTime {
			t.Errorf("after a pause of %v the share is sent: %t, and repeated: %t", pause, given, repeated)
		}
	}
}

func TestAnAgentThatMayHaveBeenSuspendedSealsNoEarlierResult(t *testing.T) {
	b := ready(t).close()
	f := b.final()
	if b.SetLeap(time.Hour); b.seals(f) {
		t.Error("it has sealed what may be an hour late")
	}
	if b.Status().Open != 1 || b.pastDeadline() {
		t.Error("it has not opened the interval afresh")
	}
	b.SetLeap(0)
	if b.SetLeap(time.Minute); !b.pastDeadline() {
		t.Error("a leap that was mended hides a suspension")
	}
}

func TestAnAgentInDoubtSignsNoUpdate(t *testing.T) {
	for leap, signs := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		b := ready(t)
		if b.SetLeap(leap); b.signs(b.update()) != signs {
			t.Errorf("after a leap of %v it signs: %t", leap, !signs)
		}
	}
}
