package api

import (
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
)

func TestWaitsAreServedOnlyForACommittedInterval(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		replica, _, c := staged(t, p)
		c.expect(200, "/v1/intervals/1/waits", `"missing"`)
		replica.Change(func(s *apitest.State) { s.Account = apitest.Stalled(3) })
		c.expect(200, "/v1/intervals/1/waits", `"agent-3"`)
		c.expect(404, "/v1/intervals/2/waits", "not committed yet")
		c.expect(400, "/v1/intervals/0/waits", "from 1")
	})
}
