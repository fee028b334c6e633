package client

import (
	"errors"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/statement"
)

func TestAClientWithTheFoundingFileDeniesNothingThatCameLater(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Refuse(1, "late")
		c := newCluster(t, p)
		p.Rotate(pool.Agent(1), func(m *pool.Member) { m.Party, m.Territory = pool.Agent(5), pool.Territory{Buses: []int{99}} })
		c.show(p)
		if _, err := c.client().Statement(c.ctx, 5, 1, 1); err != nil {
			t.Errorf("a newcomer's statement: %v", err)
		}
		if _, err := c.client().Statement(c.ctx, 6, 1, 1); !errors.Is(err, statement.ErrNoRegion) {
			t.Errorf("a stranger's statement: %v", err)
		}
		if _, err := c.client().Recipients(c.ctx, must(document.WriteProof(p.Pool, p.Equivocation()))); err != nil {
			t.Errorf("the recipients of a later lie: %v", err)
		}
	})
}
