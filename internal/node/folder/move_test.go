package folder

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAReplicaWhoseMoveIsScheduledListensWhereItIsUntilTheDate(t *testing.T) {
	for wait, want := range map[time.Duration]string{time.Hour: ":1", -time.Hour: ":2"} {
		p, self := pooltest.New(4, 2), pool.Replica(3)
		listed := p.Pool.Current().Member(self)
		moved := *listed
		moved.Address = "elsewhere.example:7410"
		p.ScheduleEnrolment(moved, p.Pool.Current().Settings.IntervalAt(time.Now().Add(wait)))
		party := &Party{Dir: t.TempDir(), Config: Config{Party: self, Pool: PoolFile, Fingerprint: p.Pool.Fingerprint(), Listen: ":2"}}
		party.Config.NoteMove(Config{Listen: ":1"}, listed, &moved)
		must(0, SavePool(party.PoolPath(), p.Pool))
		if err := party.StayWhereListed(); err != nil || party.Config.Listen != want || party.NextListen != ":2" {
			t.Errorf("%v before its move it listens at %q and %q: %v", wait, party.Config.Listen, party.NextListen, err)
		}
	}
}
