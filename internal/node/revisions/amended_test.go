package revisions

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// This is S12.
func TestOneReplicaCannotSaveADraftThatAnAmendmentHasEnded(t *testing.T) {
	if openbug.Expect(t, `an honest replica keeps it`) {
		return
	}
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.NewSaved()
		ended := p.Revise(1)
		p.Rotate(pool.Agent(1))
		p.Save()
		c := &trio{t: t, p: p, liar: func(*message.GetRevisions) *message.Revisions {
			return &message.Revisions{Keys: []Key{ended.Key(p.Pool)}, Encoding: wire.Encode(ended)}
		}}
		first, _ := c.start(1, disktest.New())
		c.start(2, disktest.New())
		time.Sleep(fetchTimeout + settle)
		if keys, _ := first.Keys(); len(keys) > 0 {
			t.Error("an honest replica keeps it")
		}
	})
}
