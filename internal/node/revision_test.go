package node

import (
	"os"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
)

func TestARevisionOutlastsALostDiskAndThenAllOfThem(t *testing.T) {
	longtest.Medium(t)
	fakeclock.Test(t, func(t *testing.T) {
		p := rerunPool(t, 1)
		p.await(1)
		check(p.replicas[1].Correct(p.correction(1, 1, 2, 3)))
		v, known := &signed.Revision{Rerun: *p.draft(1)}, p.replicas[1].Pool()
		for region := 1; region <= 3; region++ {
			pooltest.WantError(t, p.replicas[1].Revisions().Add(v), "needs 3")
			v.Add(must(signer.AgreeTo(v, known, region, p.party(pool.Agent(region)).Keys)))
		}
		check(p.replicas[1].Revisions().Add(v))
		everywhere := func() bool {
			for _, r := range p.replicas[1:] {
				if _, err := r.Revisions().Get(v.Key(known)); err != nil || !r.Revisions().Complete() {
					return false
				}
			}
			return true
		}
		p.until("every replica had it", everywhere)

		p.stop(pool.Replica(1))
		p.wipe(pool.Replica(1))
		p.start(pool.Replica(1))
		p.until("a new disk got it back", everywhere)

		backup := filepath.Join(t.TempDir(), "backup")
		must(Backup(p.party(pool.Replica(2)), backup))
		for id := 1; id <= testReplicas; id++ {
			p.stop(pool.Replica(id))
			p.wipe(pool.Replica(id))
		}
		must(Restore(p.party(pool.Replica(2)), backup))
		for id := 1; id <= testReplicas; id++ {
			p.start(pool.Replica(id))
		}
		p.until("one backup gave it back to all", everywhere)

		check(os.Remove(must(filepath.Glob(filepath.Join(backup, "revision-*")))[0]))
		if _, damage, err := CheckFolder(known, backup); err != nil || len(damage) != 1 {
			t.Errorf("a backup that has lost its revision has the damage %v: %v", damage, err)
		}
	})
}
