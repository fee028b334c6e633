package apitest

import (
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/node/revisions"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A Corrector is a Replica with a real docket and a real shelf of revisions. It solves nothing: a test finishes its cases.
// Unless it is Alone, its peers say that they have just what it has.
type Corrector struct {
	*Replica
	Docket corrections.Docket
	Disk   *disktest.FS
	keeper *revisions.Keeper
}

// Correcting gives a replica those until the test ends.
func (r *Replica) Correcting(t testing.TB) *Corrector {
	c := &Corrector{Replica: r, Disk: disktest.New()}
	shelf, _ := revisions.Open(c.Disk, r.Pool) // an empty disk in memory
	c.keeper = revisions.NewKeeper(shelf, 1, func(peer int, m message.Message) bool {
		return !r.now().Alone && c.keeper.Receive(pool.Replica(peer), &message.Revisions{Nonce: m.(*message.GetRevisions).Nonce, Same: true})
	})
	var running sync.WaitGroup
	running.Go(func() { c.keeper.Run(t.Context(), func(int, error) {}) })
	t.Cleanup(running.Wait)
	for !r.now().Alone && !c.keeper.Complete() {
		time.Sleep(time.Millisecond)
	}
	return c
}

func (c *Corrector) Corrections() []corrections.Case { return c.Docket.Cases() }
func (c *Corrector) Revisions() *revisions.Keeper    { return c.keeper }

func (c *Corrector) Correct(correction *signed.Correction) error {
	if err := correction.Verify(c.Pool()); err != nil {
		return err
	}
	return c.Docket.Add(correction)
}
