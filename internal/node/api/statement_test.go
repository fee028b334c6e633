package api

import (
	"net/http"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
)

func TestAStatementIsOfItsWholeRangeOrNothing(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 3)
		p.Save()
		p.Refuse(2, "late")
		p.Save(2)
		_, _, c := staged(t, p)
		c.expect(http.StatusOK, "/v1/statement?from=2026-01-01T00:05:00Z&to=2026-01-01T01:20:00%2B01:00", `"from":2,"to":4`, `"carried_over":2`)
		c.expect(http.StatusOK, "/v1/statement?from=1&to=4&region=2&view=csv", "Region,Kind,", "\n2,rent,")
		c.expect(http.StatusNotFound, "/v1/statement?from=1&to=5", `"unknown"`)
		c.expect(http.StatusNotFound, "/v1/statement?from=1&to=4&region=9", "never had")
		for _, query := range []string{"from=1", "from=2&to=1", "from=1&to=9217", "from=1&to=2&region=0", "from=1&to=2&view=pdf", "from=2026-01-01T00:01:00Z&to=4"} {
			c.expect(http.StatusBadRequest, "/v1/statement?"+query)
		}
		c.expect(http.StatusOK, "/v1/intervals/2026-01-01T00:17:00Z", `"interval":4,`)
	})
}
