package replica

import (
	"testing"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestACentralSolveThatKeepsItsWattsIsReported(t *testing.T) {
	for _, back := range []*model.TakeBack{nil, {}} {
		b := ready(t)
		rd := b.changed(b.run.Round(), func(rd *signed.Round) {
			s := &rd.Update.Slices[0]
			s.Disclose, s.Closing, s.Back = true, true, back
		})
		b.deliver(leader1, rd)
		b.send(leader1, b.run.Certify(rd.Header))
		if b.says(machine.Trouble, "no take-back") != (back == nil) {
			t.Errorf("with the take-back %v: %v", back, b.events)
		}
	}
}
