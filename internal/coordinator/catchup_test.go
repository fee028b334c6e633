package coordinator_test

import (
	"crypto/rand"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/coordinator"
	"tieline.dev/tieline/internal/folder"
	"tieline.dev/tieline/internal/ledger"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/synth"
)

type noHistory struct{}

func (noHistory) Last() uint64                      { return 0 }
func (noHistory) Get(uint64) (ledger.Record, error) { return ledger.Record{}, ledger.ErrNotFound }

// The jobs that check a batch end in any order, and each sees only some of it.
func TestNothingFromAForgedRecordOnIsAppended(t *testing.T) {
	const count = 50
	p, secrets := foundPool(t)
	for _, forged := range [][]int{{0}, {17}, {40, 21}, {count - 1}, {}} {
		batch, good := &protocol.Records{}, slices.Min(append(forged, count))
		for i := range count {
			o := protocol.Outcome{Refusal: &protocol.Refusal{Roster: p.Current().Hash, First: uint64(i + 1), Last: uint64(i + 1)}}
			for id, secret := range secrets {
				o.AddReceipt(protocol.NewReceipt(&o, p.Current(), id+1, secret))
			}
			if slices.Contains(forged, i) {
				o.Refusal.Reason = "nobody signed this"
			}
			batch.Records = append(batch.Records, &protocol.Record{Outcome: o})
		}
		r, err := coordinator.New(coordinator.Config{ID: 1, Pool: p, Keys: secrets[:1], Random: rand.Reader, History: noHistory{}})
		if err != nil {
			t.Fatal(err)
		}
		now, appended := time.Now(), 0
		r.Receive(now, pool.Replica(2), &protocol.Status{Settled: count})
		r.Step(now)
		// Were the unasked batch checked, it would keep the other out.
		r.Receive(now, pool.Replica(3), &protocol.Records{Records: batch.Records[count-1:]})
		r.Receive(now, pool.Replica(2), batch)
		for _, job := range slices.Backward(r.Step(now).Jobs) {
			job()()
			appended += len(r.Step(now).Append)
		}
		if appended != good {
			t.Errorf("with records %v forged, %d were appended, want %d", forged, appended, good)
		}
	}
}

// foundPool returns a small pool and its replicas' keys.
func foundPool(t *testing.T) (*pool.Pool, []*pool.Secret) {
	dir := filepath.Join(t.TempDir(), "pool")
	w, err := synth.Generate(synth.Options{Buses: 40, Regions: 4, Intervals: 1})
	if err != nil {
		t.Fatal(err)
	}
	p, err := folder.Init(dir, folder.InitOptions{Name: "test", Regions: w.Base(), Replicas: 3, Settings: pool.Settings{DeadlineMs: 60_000}})
	if err != nil {
		t.Fatal(err)
	}
	var secrets []*pool.Secret
	for _, m := range p.Current().Replicas {
		party, err := folder.Open(folder.Dir(dir, m.Party))
		if err != nil {
			t.Fatal(err)
		}
		secrets = append(secrets, party.Keys...)
	}
	return p, secrets
}
